package namespace

import (
	"iter"
	"math"
	"math/bits"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The catalog does not know which blocks versions share, so it bounds the bytes that only retained versions use below a
// quota in two ways. They are at most the bytes that the retained commits have replaced or deleted there. They are also
// at most what those commits have brought there, plus the quota, which was all that was there before. The first bound
// is loose for clones, and the second for data that moves on. Both sums fall as the commits' records are purged.

// estimateRetainedBytes returns the lower of the two bounds, plus what snapshots hold beyond the retention.
func estimateRetainedBytes(reader state.Reader, quota *protocol.Quota) uint64 {
	row := quotaTurnover.Get(reader, newQuotaKey(quota.Path))
	bound := min(row.GetDisplacedBytes(), addSaturated(row.GetArrivedBytes(), quota.GetLimitBytes()))
	return addSaturated(bound, row.GetSnapshotBytes())
}

func computeRetainedLimit(reader state.Reader, quota *protocol.Quota) uint64 {
	high, low := bits.Mul64(quota.GetLimitBytes(), GetSettings(reader).RetainedQuotaFactor)
	if high != 0 {
		return math.MaxInt64
	}
	return min(low, math.MaxInt64)
}

// addSaturated saturates at math.MaxInt64.
func addSaturated(left, right uint64) uint64 {
	return min(min(left, math.MaxInt64)+min(right, math.MaxInt64), math.MaxInt64)
}

// checkRetainedBytes requires that new data may arrive below quota. It ignores the size of that data, so that a client
// learns the answer before it uploads.
func checkRetainedBytes(reader state.Reader, quota *protocol.Quota) error {
	retainedBytes := estimateRetainedBytes(reader, quota)
	if retainedBytes == 0 || retainedBytes <= computeRetainedLimit(reader, quota) {
		return nil
	}
	current := GetSettings(reader)
	return errcode.QuotaExceeded.Errorf("%q retains %s of replaced and deleted versions, more than "+
		"retained_quota_factor=%d times its quota of %s: it accepts new data again as they pass retention=%s, or "+
		"after an administrator purges them. Snapshots hold %s of them",
		quota.Path, units.FormatSize(int64(retainedBytes)), current.RetainedQuotaFactor,
		units.FormatSize(int64(quota.GetLimitBytes())), units.FormatDuration(current.Retention),
		units.FormatSize(int64(quotaTurnover.Get(reader, newQuotaKey(quota.Path)).GetSnapshotBytes())))
}

// minKeptLimit lets a small quota keep several refused uploads.
const minKeptLimit = 64 << 20

// checkKeptBytes requires that another refused upload may be kept below quota.
func checkKeptBytes(reader state.Reader, quota *protocol.Quota) error {
	keptBytes := quotaTurnover.Get(reader, newQuotaKey(quota.Path)).GetKeptBytes()
	if limit := max(computeRetainedLimit(reader, quota), minKeptLimit); keptBytes > limit {
		return errcode.QuotaExceeded.Errorf("%q already retains %s of refused uploads, and its quota allows %s of them",
			quota.Path, units.FormatSize(int64(keptBytes)), units.FormatSize(int64(limit)))
	}
	return nil
}

// measureSharedBytes returns what write is known to keep of the version that it supersedes.
func measureSharedBytes(write *protocol.WriteFile, previousVersion uint64) uint64 {
	if write.UploadedBytes == nil || write.BaseVersion != previousVersion {
		return 0
	}
	return write.Root.Size - min(write.Root.Size, *write.UploadedBytes)
}

// operationEffect describes an operation that has succeeded.
type operationEffect struct {
	target    *resolvedPath
	operation *protocol.Operation
	// previousVersion and removed describe the entry at target before the operation, and added the one after it.
	previousVersion uint64
	removed, added  usage
}

// chargeTurnover adds effect to each quota that covers its target.
func (e *editor) chargeTurnover(effect operationEffect) {
	isUnchanged := effect.operation.GetRemove() == nil && effect.target.file.Version == effect.previousVersion
	if !e.keepsHistory() || len(e.quotas.quotas) == 0 || isUnchanged {
		return
	}
	displacedBytes, arrivedBytes := effect.removed.getBytes(), uint64(0)
	var keptBytes uint64
	var sourcePath string
	switch kind := effect.operation.Kind.(type) {
	case *protocol.Operation_Write:
		size := effect.added.getBytes()
		if arrivedBytes = size; kind.Write.UploadedBytes != nil {
			arrivedBytes = min(size, *kind.Write.UploadedBytes)
		}
		displacedBytes -= min(displacedBytes, measureSharedBytes(kind.Write, effect.previousVersion))
	case *protocol.Operation_Rename:
		arrivedBytes, sourcePath = effect.added.getBytes(), cleanPath(kind.Rename.SourcePath)
	case *protocol.Operation_Remove:
		// The upload of a refused commit has a sum of its own, so that it blocks no other write.
		if keptBytes = e.computeKeptBytes(effect.target.file, kind.Remove); keptBytes > 0 {
			displacedBytes = 0
		}
	}
	for quotaPath := range scanPathPrefixes(effect.target.String()) {
		if turnover := e.quotas.findTurnover(quotaPath); turnover != nil {
			turnover.DisplacedBytes = addSaturated(turnover.DisplacedBytes, displacedBytes)
			turnover.ArrivedBytes -= min(turnover.ArrivedBytes, keptBytes)
			turnover.KeptBytes = addSaturated(turnover.KeptBytes, keptBytes)
			if sourcePath == "" || !limits.ContainsPath(quotaPath, sourcePath) {
				turnover.ArrivedBytes = addSaturated(turnover.ArrivedBytes, arrivedBytes)
			}
		}
	}
}

// scanPathPrefixes yields each ancestor of a canonical path that is not the root, and then that path.
func scanPathPrefixes(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range len(path) {
			if path[index] == '/' && !yield(path[:max(index, 1)]) {
				return
			}
		}
		yield(path)
	}
}

// findTurnover returns the command's sums for the quota on path, or nil if there is none.
func (a *affectedQuotas) findTurnover(path string) *catalogpb.QuotaTurnover {
	if affected := a.quotasByPath[path]; affected != nil {
		return &affected.turnover
	}
	return nil
}

// settleTurnover refuses new data below a quota that retains too much, and otherwise stores the command's sums.
func (e *editor) settleTurnover() error {
	for _, affected := range e.quotas.quotas {
		charge := &affected.turnover
		var err error
		if charge.ArrivedBytes > 0 {
			err = checkRetainedBytes(e.tx, affected.quota)
		}
		if charge.KeptBytes > 0 && err == nil {
			err = checkKeptBytes(e.tx, affected.quota)
		}
		if err != nil {
			return err
		}
		if charge.SizeVT() == 0 {
			continue
		}
		charge.Path = affected.quota.Path
		addTurnover(e.tx, charge)
		e.prepareRecord(len(charge.Path))
		e.record.Turnover = append(e.record.Turnover, charge)
	}
	return nil
}

func addTurnover(tx *state.Tx, charge *catalogpb.QuotaTurnover) {
	key := newQuotaKey(charge.Path)
	row := quotaTurnover.Get(tx, key)
	quotaTurnover.Put(tx, key, &catalogpb.QuotaTurnover{
		ArrivedBytes:   addSaturated(row.GetArrivedBytes(), charge.ArrivedBytes),
		DisplacedBytes: addSaturated(row.GetDisplacedBytes(), charge.DisplacedBytes),
		KeptBytes:      addSaturated(row.GetKeptBytes(), charge.KeptBytes),
		ResetRevision:  row.GetResetRevision(),
		SnapshotBytes:  row.GetSnapshotBytes(),
	})
}

// refundTurnover undoes the addTurnover of revision.
func refundTurnover(tx *state.Tx, charge *catalogpb.QuotaTurnover, revision uint64) {
	key := newQuotaKey(charge.Path)
	row := quotaTurnover.Get(tx, key)
	if row == nil || revision <= row.ResetRevision {
		return
	}
	row.ArrivedBytes -= min(row.ArrivedBytes, charge.ArrivedBytes)
	row.DisplacedBytes -= min(row.DisplacedBytes, charge.DisplacedBytes)
	row.KeptBytes -= min(row.KeptBytes, charge.KeptBytes)
	storeTurnover(tx, key, row)
}

func storeTurnover(tx *state.Tx, key state.Key, row *catalogpb.QuotaTurnover) {
	if max(row.ArrivedBytes, row.DisplacedBytes, row.KeptBytes, row.SnapshotBytes, row.ResetRevision) > 0 {
		quotaTurnover.Put(tx, key, row)
	} else {
		quotaTurnover.Delete(tx, key)
	}
}
