package namespace

import (
	"cmp"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// The catalog does not know which blocks versions share, but it knows what each commit has displaced. A held version is
// charged what its successor displaced, plus what the later purged versions' successors did, up to its size. That is an
// upper bound on the bytes that only it uses, and is loose for a clone whose source still exists.

// maxChargedBytes keeps the sums exact for 2^24 versions of that size, where sparse files would overflow them.
const maxChargedBytes = 1 << 39

// GetSnapshotBytes returns an upper bound on the file data that only snapshots hold. It counts one copy.
func GetSnapshotBytes(reader state.Reader) uint64 {
	return snapshotSummary.Get(reader, nil).GetHeldBytes()
}

// newHeldVersionKey orders a file's held versions from newest to oldest. The key of the inode alone counts them.
func newHeldVersionKey(inode, version uint64) state.Key { return state.NewKey(inode, ^version) }

// measureDisplacedBytes returns a version's size, and the part of it that its successor does not use.
func measureDisplacedBytes(reader state.Reader, version uint64, row *catalogpb.Version) (size, displacedBytes uint64) {
	size = getRoot(reader, row.Family, version).Size
	return size, size - min(size, row.SharedBytes)
}

// chargeHeldVersion assigns a version to the snapshot holder, in place of any earlier one.
func chargeHeldVersion(tx *state.Tx, version uint64, row *catalogpb.Version, holder uint64) {
	key := newHeldVersionKey(row.Inode, version)
	held := heldVersions.Get(tx, key)
	if held != nil {
		addHeldBytes(tx, held, -int64(held.Bytes))
	} else {
		size, displacedBytes := measureDisplacedBytes(tx, version, row)
		held = &catalogpb.HeldVersion{Size: min(size, maxChargedBytes), Bytes: min(displacedBytes, maxChargedBytes)}
		addHeldVersionCount(tx, row.Inode, 1)
	}
	held.Snapshot, held.Reader, held.QuotaPaths = holder, "", nil
	if snapshot := snapshots.Get(tx, state.NewKey(holder)); snapshot.IsByReader {
		held.Reader = snapshot.User
	} else {
		held.QuotaPaths = listCoveringQuotaPaths(tx, row.Path)
	}
	addHeldBytes(tx, held, int64(held.Bytes))
	heldVersions.Put(tx, key, held)
}

// listCoveringQuotaPaths takes a canonical path that is not the root, or "".
func listCoveringQuotaPaths(reader state.Reader, path string) (paths []string) {
	if path == "" || quotaCount.Get(reader) == 0 {
		return nil
	}
	for prefix := range scanPathPrefixes(path) {
		if quotas.Has(reader, newQuotaKey(prefix)) {
			paths = append(paths, prefix)
		}
	}
	return paths
}

// passOnHeldBytes precedes the purge of a version. What its successor lacks, the file's previous held version may now
// have alone.
func passOnHeldBytes(tx *state.Tx, version uint64, row *catalogpb.Version) {
	if !heldVersions.Has(tx, state.NewKey(row.Inode)) {
		return
	}
	key := newHeldVersionKey(row.Inode, version)
	_, displacedBytes := measureDisplacedBytes(tx, version, row)
	if held := heldVersions.Get(tx, key); held != nil {
		displacedBytes = held.Bytes
		addHeldBytes(tx, held, -int64(held.Bytes))
		heldVersions.Delete(tx, key)
		addHeldVersionCount(tx, row.Inode, -1)
	}
	for previousKey, previous := range heldVersions.Scan(tx, key, state.NewKey(row.Inode+1)) {
		if addedBytes := min(displacedBytes, previous.Size-previous.Bytes); addedBytes > 0 {
			previous.Bytes += addedBytes
			addHeldBytes(tx, previous, int64(addedBytes))
			heldVersions.Put(tx, previousKey, previous)
		}
		break
	}
}

func addHeldVersionCount(tx *state.Tx, inode uint64, difference int64) {
	key := state.NewKey(inode)
	if count := heldVersions.Get(tx, key).GetCount() + uint64(difference); count > 0 {
		heldVersions.Put(tx, key, &catalogpb.HeldVersion{Count: count})
	} else {
		heldVersions.Delete(tx, key)
	}
}

// addHeldBytes changes each sum that includes held.
func addHeldBytes(tx *state.Tx, held *catalogpb.HeldVersion, difference int64) {
	if difference == 0 {
		return
	}
	addend := uint64(difference)
	if snapshot := snapshots.Get(tx, state.NewKey(held.Snapshot)); snapshot != nil {
		snapshot.HeldBytes += addend
		snapshots.Put(tx, state.NewKey(held.Snapshot), snapshot)
	}
	updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) { summary.HeldBytes += addend })
	if held.Reader != "" {
		updateUserUsage(tx, held.Reader, func(usage *catalogpb.UserUsage) { usage.SnapshotBytes += addend })
	}
	for _, path := range held.QuotaPaths {
		turnover := cmp.Or(quotaTurnover.Get(tx, newQuotaKey(path)), &catalogpb.QuotaTurnover{})
		turnover.SnapshotBytes += addend
		storeTurnover(tx, newQuotaKey(path), turnover)
	}
}
