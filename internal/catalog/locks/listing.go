package locks

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// pageLockCount is the number of locks after which a page takes no further set.
const pageLockCount = 2048

// ListLocks returns one page of locks, sorted by the file's identity and the lease, which form the page token.
func (s *Service) ListLocks(ctx context.Context, request *protocol.ListRequest) (*protocol.ListLocksResponse, error) {
	root, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	t, err := s.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	awaitedCount := len(t.listAwaitedNameHolders())
	t.mutex.Unlock()
	if awaitedCount > 0 {
		return nil, errcode.Unavailable.Errorf("%d leases have yet to report their locks", awaitedCount)
	}
	return state.Query(ctx, s.database, func(reader state.Reader) (*protocol.ListLocksResponse, error) {
		permissions, page := access.LoadPermissions(reader, rpc.GetPeer(ctx)), &protocol.ListLocksResponse{}
		for _, set := range t.listSets(request.PageToken) {
			if len(page.Locks) >= pageLockCount {
				page.NextPageToken = encodePageToken(set)
				break
			}
			path, _, err := namespace.FindLockedFile(reader, permissions, set)
			if err == nil && path == "" {
				// The holder's pin authorizes only the holder.
				err = permissions.CheckTree(protocol.Grant_READ, "/")
			}
			if err != nil || namespace.GetLiveLease(reader, set.Lease) == nil ||
				!strings.HasPrefix(path+"/", strings.TrimSuffix(root, "/")+"/") {
				continue
			}
			for _, r := range set.Ranges {
				page.Locks = append(page.Locks, describeLock(reader, path, &protocol.LockInfo{Lease: set.Lease, Range: r}))
			}
		}
		return page, nil
	})
}

func encodePageToken(set *protocol.LockSet) []byte { return state.NewKey(set.Identity, set.Lease) }

// listSets returns the sets from pageToken on, in order.
func (t *term) listSets(pageToken []byte) (sets []*protocol.LockSet) {
	t.mutex.Lock()
	for _, file := range t.files {
		sets = slices.AppendSeq(sets, maps.Values(file.sets))
	}
	t.mutex.Unlock()
	sets = slices.DeleteFunc(sets, func(set *protocol.LockSet) bool {
		return bytes.Compare(encodePageToken(set), pageToken) < 0
	})
	slices.SortFunc(sets, func(a, b *protocol.LockSet) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), cmp.Compare(a.Lease, b.Lease))
	})
	return sets
}

// describeLock adds the path and the holder to lock, which may be nil, and returns it.
func describeLock(reader state.Reader, path string, lock *protocol.LockInfo) *protocol.LockInfo {
	if lock != nil {
		lease := namespace.GetLiveLease(reader, lock.Lease)
		lock.Path, lock.User, lock.Host = path, lease.GetUser(), namespace.GetLeaseHost(reader, lock.Lease)
	}
	return lock
}
