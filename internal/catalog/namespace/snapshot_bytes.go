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

// newHeldVersionKey orders a file's held versions from newest to oldest. The key of the inode alone names the newest.
func newHeldVersionKey(inode, version uint64) state.Key { return state.NewKey(inode, ^version) }

// measureDisplacedBytes returns the part of a version that its successor does not use. row must have its size.
func measureDisplacedBytes(row *catalogpb.Version) uint64 {
	return row.Size - min(row.Size, row.SharedBytes)
}

// chargeHeldVersion assigns a version to the snapshot holder, in place of any earlier one.
func (b *taskBatch) chargeHeldVersion(version uint64, row *catalogpb.Version, holder uint64) {
	key, inodeKey := newHeldVersionKey(row.Inode, version), state.NewKey(row.Inode)
	var held *catalogpb.HeldVersion
	if row.IsHeld {
		held = heldVersions.Get(b.tx, key)
	}
	if held != nil {
		b.heldBytes.addBytes(held, -held.Bytes)
	} else {
		held = &catalogpb.HeldVersion{
			Size: min(row.Size, maxChargedBytes), Bytes: min(measureDisplacedBytes(row), maxChargedBytes),
		}
		if heldVersions.Get(b.tx, inodeKey).GetNewestVersion() < version {
			heldVersions.Put(b.tx, inodeKey, &catalogpb.HeldVersion{NewestVersion: version})
		}
	}
	held.Snapshot, held.Reader, held.QuotaPaths = holder, "", nil
	if snapshot := snapshots.Get(b.tx, state.NewKey(holder)); snapshot.IsByReader {
		held.Reader = snapshot.User
	} else {
		held.QuotaPaths = listCoveringQuotaPaths(b.tx, row.Path)
	}
	b.heldBytes.addBytes(held, held.Bytes)
	heldVersions.Put(b.tx, key, held)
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
func (b *taskBatch) passOnHeldBytes(version uint64, row *catalogpb.Version) {
	tx, inodeKey := b.tx, state.NewKey(row.Inode)
	newestVersion := heldVersions.Get(tx, inodeKey).GetNewestVersion()
	if newestVersion == 0 {
		return
	}
	displacedBytes, key := measureDisplacedBytes(row), newHeldVersionKey(row.Inode, version)
	previousVersion := newestVersion
	if version <= newestVersion {
		if held := heldVersions.Get(tx, key); held != nil {
			displacedBytes = held.Bytes
			b.heldBytes.addBytes(held, -held.Bytes)
			heldVersions.Delete(tx, key)
		}
		previousVersion = 0
		for previousKey := range heldVersions.Scan(tx, key, state.NewKey(row.Inode+1)) {
			previousVersion = ^previousKey.Uint64(1)
			break
		}
	}
	switch {
	case version != newestVersion:
	case previousVersion == 0:
		heldVersions.Delete(tx, inodeKey)
	default:
		heldVersions.Put(tx, inodeKey, &catalogpb.HeldVersion{NewestVersion: previousVersion})
	}
	if previousVersion == 0 {
		return
	}
	key = newHeldVersionKey(row.Inode, previousVersion)
	previous := heldVersions.Get(tx, key)
	if addedBytes := min(displacedBytes, previous.Size-previous.Bytes); addedBytes > 0 {
		previous.Bytes += addedBytes
		b.heldBytes.addBytes(previous, addedBytes)
		heldVersions.Put(tx, key, previous)
	}
}

// heldByteChanges has what one batch adds to each sum, modulo 2^64.
type heldByteChanges struct {
	bySnapshot        map[uint64]uint64
	byReader, byQuota map[string]uint64
}

// addBytes changes each sum that includes held.
func (c *heldByteChanges) addBytes(held *catalogpb.HeldVersion, addend uint64) {
	if c.bySnapshot == nil {
		*c = heldByteChanges{map[uint64]uint64{}, map[string]uint64{}, map[string]uint64{}}
	}
	if c.bySnapshot[held.Snapshot] += addend; held.Reader != "" {
		c.byReader[held.Reader] += addend
	}
	for _, path := range held.QuotaPaths {
		c.byQuota[path] += addend
	}
}

// storeSums writes each row once. The order has no effect on the state.
func (c *heldByteChanges) storeSums(tx *state.Tx) {
	var totalAddend uint64
	for id, addend := range c.bySnapshot {
		totalAddend += addend
		if snapshot := snapshots.Get(tx, state.NewKey(id)); snapshot != nil {
			snapshot.HeldBytes += addend
			snapshots.Put(tx, state.NewKey(id), snapshot)
		}
	}
	if totalAddend != 0 {
		updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) { summary.HeldBytes += totalAddend })
	}
	for user, addend := range c.byReader {
		updateUserUsage(tx, user, func(usage *catalogpb.UserUsage) { usage.SnapshotBytes += addend })
	}
	for path, addend := range c.byQuota {
		turnover := cmp.Or(quotaTurnover.Get(tx, newQuotaKey(path)), &catalogpb.QuotaTurnover{})
		turnover.SnapshotBytes += addend
		storeTurnover(tx, newQuotaKey(path), turnover)
	}
}
