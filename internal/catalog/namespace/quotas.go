package namespace

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A quota belongs to a path and not to an inode, so that deleting and recreating the directory does not remove it.
func newQuotaKey(path string) state.Key { return state.NewKey().AppendText(path) }

// SetQuota sets or removes the quota of a path, which need not exist.
func (s *Service) SetQuota(ctx context.Context, quota *protocol.Quota) (*protocol.Empty, error) {
	path, err := limits.CleanPath(quota.Path)
	if err != nil {
		return nil, err
	}
	return setQuotaCommand.Propose(ctx, s.options.Database, &protocol.Quota{Path: path, LimitBytes: quota.LimitBytes})
}

func applySetQuota(tx *state.Tx, quota *protocol.Quota) (*protocol.Empty, error) {
	key, count := newQuotaKey(quota.Path), quotaCount.Get(tx)
	if quotas.Has(tx, key) {
		quotas.Delete(tx, key)
		count--
	}
	if quota.LimitBytes != nil {
		quotas.Put(tx, key, quota)
		count++
	}
	quotaCount.Set(tx, count)
	return &protocol.Empty{}, limits.Check("number of quotas", count, limits.MaxQuotas)
}

// ListQuotas returns the quotas on the paths that the caller may read, with their usage.
func (s *Service) ListQuotas(ctx context.Context, _ *protocol.Empty) (*protocol.QuotaList, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.QuotaList, error) {
		permissions := access.LoadPermissions(reader, rpc.GetPeer(ctx))
		list := &protocol.QuotaList{}
		for _, quota := range quotas.Scan(reader, nil, nil) {
			if permissions.Allows(readLevel, quota.Path) {
				quota.UsedBytes = measureQuotaUsage(reader, quota)
				list.Quotas = append(list.Quotas, quota)
			}
		}
		return list, nil
	})
}

func measureQuotaUsage(reader state.Reader, quota *protocol.Quota) uint64 {
	resolved, _ := resolvePath(reader, quota.Path) // SetQuota has validated the path.
	return getLogicalSize(reader, resolved.file)
}

// findAffectedQuotas returns each quota to which operations can add bytes, with its usage before they execute.
func findAffectedQuotas(reader state.Reader, operations ...*protocol.Operation) []*protocol.Quota {
	if quotaCount.Get(reader) == 0 {
		return nil
	}
	var affected []*protocol.Quota
	seenPaths := map[string]bool{}
	addQuota := func(quota *protocol.Quota) {
		if quota != nil && !seenPaths[quota.Path] {
			seenPaths[quota.Path], quota.UsedBytes = true, measureQuotaUsage(reader, quota)
			affected = append(affected, quota)
		}
	}
	for _, operation := range operations {
		names, _ := limits.SplitPath(operation.Path) // The request has been validated.
		for depth := range len(names) + 1 {
			addQuota(quotas.Get(reader, newQuotaKey(limits.JoinPath(names[:depth]))))
		}
		// The frequent kinds cannot link a directory, so they skip the scan.
		if operation.GetWrite() == nil && operation.GetClone() == nil && operation.GetRemove() == nil {
			for _, quota := range quotas.ScanPrefix(reader, newQuotaKey(limits.JoinPath(names)+"/")) {
				addQuota(quota)
			}
		}
	}
	return affected
}

// checkQuotas refuses a commit that has both raised a usage and left it above its limit. Only the net change counts,
// so deletes and renames within a directory pass even when it is over its quota.
func checkQuotas(reader state.Reader, affected []*protocol.Quota) error {
	for _, quota := range affected {
		if usedBytes := measureQuotaUsage(reader, quota); usedBytes > max(quota.GetLimitBytes(), quota.UsedBytes) {
			return errcode.QuotaExceeded.Errorf("%q would hold %d bytes, and its quota is %d bytes",
				quota.Path, usedBytes, quota.GetLimitBytes())
		}
	}
	return nil
}
