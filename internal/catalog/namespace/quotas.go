package namespace

import (
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A quota allows as many bytes of metadata as of content, within these bounds.
const (
	minMetadataLimit = 16 << 20
	maxMetadataLimit = 64 << 30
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
				quota.UsedBytes = measureQuotaUsage(reader, quota).getBytes()
				quota.RetainedBytes = estimateRetainedBytes(reader, quota)
				quota.RetainedLimitBytes = computeRetainedLimit(reader, quota)
				list.Quotas = append(list.Quotas, quota)
			}
		}
		return list, nil
	})
}

func measureQuotaUsage(reader state.Reader, quota *protocol.Quota) usage {
	resolved, _ := resolvePath(reader, quota.Path) // SetQuota has validated the path.
	return getUsage(reader, resolved.file)
}

// scanCoveringQuotas yields the quotas on a path and on its ancestors.
func scanCoveringQuotas(reader state.Reader, names []string) iter.Seq[*protocol.Quota] {
	return func(yield func(*protocol.Quota) bool) {
		for depth := range len(names) + 1 {
			if quota := quotas.Get(reader, newQuotaKey(limits.JoinPath(names[:depth]))); quota != nil && !yield(quota) {
				return
			}
		}
	}
}

// findWriteAccess returns nil if nothing restricts writes to path.
func findWriteAccess(reader state.Reader, permissions access.Permissions, path *resolvedPath) *protocol.WriteAccess {
	if !permissions.Allows(writeLevel, path.String()) {
		return &protocol.WriteAccess{IsDenied: true}
	}
	if quotaCount.Get(reader) == 0 {
		return nil
	}
	var tightest *protocol.WriteAccess
	for quota := range scanCoveringQuotas(reader, path.names) {
		if err := checkRetainedBytes(reader, quota); err != nil {
			return &protocol.WriteAccess{RemainingBytes: new(uint64), UploadRefusal: err.Error()}
		}
		remainingBytes := quota.GetLimitBytes() - min(quota.GetLimitBytes(), measureQuotaUsage(reader, quota).getBytes())
		if tightest == nil || remainingBytes < tightest.GetRemainingBytes() {
			tightest = &protocol.WriteAccess{RemainingBytes: &remainingBytes}
		}
	}
	return tightest
}

// affectedQuotas are the quotas to which a commit can add bytes.
type affectedQuotas struct {
	quotas       []*affectedQuota
	quotasByPath map[string]*affectedQuota
	budget       *workBudget
	// measuresRemovals is for a commit with inode paths, whose quotas are known only after the earlier operations. Those
	// that a removal or a rename lowers are then measured before it.
	measuresRemovals bool
	// defersMeasurement leaves each initialUsage to the link of a staged commit.
	defersMeasurement bool
}

type affectedQuota struct {
	quota *protocol.Quota
	// initialUsage precedes the commit, and turnover is the commit's own.
	initialUsage usage
	turnover     catalogpb.QuotaTurnover
}

func (a *affectedQuotas) addOperation(reader state.Reader, operation *protocol.Operation) {
	// The frequent kinds cannot link a directory, so they skip the scan.
	a.addPath(reader, operation.Path,
		operation.GetWrite() == nil && operation.GetClone() == nil && (operation.GetRemove() == nil || a.measuresRemovals))
	if rename := operation.GetRename(); rename != nil && a.measuresRemovals {
		a.addPath(reader, rename.SourcePath, true)
	}
}

// addPath ignores an inode path.
func (a *affectedQuotas) addPath(reader state.Reader, path string, includesDescendants bool) {
	if quotaCount.Get(reader) == 0 {
		return
	}
	names, err := limits.SplitPath(path)
	if err != nil || !a.budget.chargeSteps(len(names)) {
		return
	}
	for quota := range scanCoveringQuotas(reader, names) {
		a.addQuota(reader, quota)
	}
	if includesDescendants {
		for _, quota := range quotas.ScanPrefix(reader, newQuotaKey(limits.JoinPath(names)+"/")) {
			a.budget.chargeSteps(1)
			a.addQuota(reader, quota)
		}
	}
}

func (a *affectedQuotas) addQuota(reader state.Reader, quota *protocol.Quota) {
	if a.quotasByPath == nil {
		a.quotasByPath = map[string]*affectedQuota{}
	}
	if a.quotasByPath[quota.Path] == nil {
		affected := &affectedQuota{quota: quota}
		if !a.defersMeasurement {
			affected.initialUsage = measureQuotaUsage(reader, quota)
		}
		a.quotasByPath[quota.Path], a.quotas = affected, append(a.quotas, affected)
	}
}

// checkUsage refuses a commit that has both raised a usage and left it above its limit. Only the net change counts,
// so deletes and renames within a directory pass even when it is over its quota.
func (a *affectedQuotas) checkUsage(reader state.Reader) error {
	for _, affected := range a.quotas {
		quota := affected.quota
		if err := checkQuota(reader, quota, affected.initialUsage, measureQuotaUsage(reader, quota)); err != nil {
			return err
		}
	}
	return nil
}

// checkAddition requires that the quotas which cover a path have room for added.
func checkAddition(reader state.Reader, names []string, added usage) error {
	return checkReplacement(reader, names, usage{}, added)
}

// checkReplacement is checkAddition for a path whose entry has the usage removed.
func checkReplacement(reader state.Reader, names []string, removed, added usage) error {
	for quota := range scanCoveringQuotas(reader, names) {
		initial := measureQuotaUsage(reader, quota)
		if err := checkQuota(reader, quota, initial, initial.replacePart(removed, added)); err != nil {
			return err
		}
	}
	return nil
}

func checkQuota(reader state.Reader, quota *protocol.Quota, initial, used usage) error {
	if used.hasMoreBytes(initial) && used.hasMoreBytes(usage{lowBytes: quota.GetLimitBytes()}) {
		return errcode.QuotaExceeded.Errorf("%q would hold %s bytes, and its quota is %d bytes",
			quota.Path, used.formatBytes(), quota.GetLimitBytes())
	}
	metadataLimit := min(max(quota.GetLimitBytes(), minMetadataLimit), maxMetadataLimit)
	if used.metadataBytes > max(initial.metadataBytes, metadataLimit) && state.GetLevel(reader) >= feature.Level2 {
		return errcode.QuotaExceeded.Errorf("%q would hold %d bytes of metadata, and its quota allows %d: each entry "+
			"counts %d bytes, plus its extended attributes", quota.Path, used.metadataBytes, metadataLimit, entryOverhead)
	}
	return nil
}
