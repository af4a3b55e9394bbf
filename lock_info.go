package cowstore

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// LockMode says whether a lock admits other holders.
type LockMode string

// The modes of a lock.
const (
	LockShared    LockMode = "shared"
	LockExclusive LockMode = "exclusive"
)

// LockKind is the interface through which a lock was taken.
type LockKind string

// As on Linux, LockKindFlock and LockKindPOSIX ignore each other. LockKindLibrary, the default, conflicts with both.
const (
	LockKindLibrary LockKind = "library"
	LockKindFlock   LockKind = "flock"
	LockKindPOSIX   LockKind = "posix"
	// LockKindName is that of a NameLock.
	LockKindName LockKind = "name"
)

// LockInfo describes one locked range. A Length of 0 extends past the end of the file.
type LockInfo struct {
	Path string   `json:"path"`
	Mode LockMode `json:"mode"`
	Kind LockKind `json:"kind"`
	Range
	Lease     uint64 `json:"lease"`
	User      string `json:"user"`
	Host      string `json:"host"`
	ProcessID int    `json:"process_id,omitempty"`
}

// ListLocks iterates over the locks on the readable files at or below path. An error ends the iteration.
func (c *Client) ListLocks(ctx context.Context, path string) iter.Seq2[LockInfo, error] {
	return func(yield func(LockInfo, error) bool) {
		path, err := c.expandPath(ctx, path)
		request := &protocol.ListRequest{Path: path}
		for hasMore := err == nil; hasMore; hasMore = len(request.PageToken) > 0 {
			var page *protocol.ListLocksResponse
			page, err = catalogclient.Call(ctx, c.catalog, protocol.ListLocks, request)
			for _, lock := range page.GetLocks() {
				if !yield(decodeLockInfo(lock), nil) {
					return
				}
			}
			request.PageToken = page.GetNextPageToken()
		}
		if err != nil {
			yield(LockInfo{}, err)
		}
	}
}

func encodeLockRange(mode LockMode, bytes Range, options LockOptions) (*lockrange.Range, error) {
	kind, isKnown := protocol.LockRange_Kind_value[strings.ToUpper(string(cmp.Or(options.Kind, LockKindLibrary)))]
	switch {
	case !isKnown:
		return nil, errcode.InvalidArgument.Errorf("lock kind %q is unknown", options.Kind)
	case mode != LockShared && mode != LockExclusive:
		return nil, errcode.InvalidArgument.Errorf("lock mode is %q, expected %q or %q", mode, LockShared, LockExclusive)
	case bytes.Offset < 0 || bytes.Length < 0:
		return nil, errcode.InvalidArgument.Errorf("lock offset=%d or length=%d is negative", bytes.Offset, bytes.Length)
	}
	start, end := uint64(bytes.Offset), uint64(lockrange.MaxEnd)
	if bytes.Length > 0 {
		end = min(end, start+uint64(bytes.Length))
	}
	return &lockrange.Range{
		Start: start, End: end, IsExclusive: mode == LockExclusive, Kind: protocol.LockRange_Kind(kind),
		ProcessId: uint32(options.ProcessID), Name: options.name,
	}, nil
}

func decodeLockInfo(lock *protocol.LockInfo) LockInfo {
	held := lock.Range
	info := LockInfo{
		Path: lock.Path, Mode: LockShared, Kind: LockKind(strings.ToLower(held.GetKind().String())),
		Range: Range{Offset: int64(held.GetStart())}, Lease: lock.Lease, User: lock.User, Host: lock.Host,
		ProcessID: int(held.GetProcessId()),
	}
	if held.GetIsExclusive() {
		info.Mode = LockExclusive
	}
	if held.GetEnd() < lockrange.MaxEnd {
		info.Length = int64(held.GetEnd() - held.GetStart())
	}
	return info
}
