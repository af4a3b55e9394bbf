package namespace

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// When the retention of a past entry, a past location or a version ends, it is purged unless a snapshot contains it.
// Otherwise a row of heldRows assigns it to one such snapshot, whose release resumes the search.

// maxWalkCount bounds the chains of ancestors that one task examines. It is part of the stored format.
const maxWalkCount = 4

// holdRow continues the search for row. Unless that ends without a holder, it stores row and returns true, with a
// holder of 0 if a later task has to continue.
func (b *taskBatch) holdRow(row *catalogpb.HeldRow) (holder uint64, isHeld bool) {
	for walkCount := 0; !b.holders.isExcluded(row); walkCount++ {
		if walkCount == maxWalkCount {
			b.rowCount += maxWalkCount
			updateSnapshotSummary(b.tx, func(summary *catalogpb.SnapshotSummary) { summary.Count++ })
			releaseQueue.push(b.tx, GetEpoch(b.tx), lastID.Increment(b.tx),
				&catalogpb.Task{Kind: catalogpb.Task_SEARCH_HOLDER, HeldRow: row})
			return 0, true
		}
		if holder = b.holders.findHolder(row); holder != 0 {
			heldRows.Put(b.tx, append(append(state.NewKey(holder), byte(row.Kind)), row.Key...), row)
			return holder, true
		}
	}
	return 0, false
}

func newHeldRow(kind catalogpb.HeldRow_Kind, key state.Key, directory, start, end uint64) *catalogpb.HeldRow {
	return &catalogpb.HeldRow{
		Kind: kind, Key: slices.Clone(key), Directory: directory,
		StartRevision: start, EndRevision: end, ExcludedRevision: end,
	}
}

func newHeldVersionRow(version uint64, row *catalogpb.Version, end uint64) *catalogpb.HeldRow {
	held := newHeldRow(catalogpb.HeldRow_VERSION, state.NewKey(version), row.Directory, row.StartRevision, end)
	held.File = row.Inode
	return held
}

// describeLastEntry completes the row of a version that ends. file is its last entry, which is in directory.
func describeLastEntry(row *catalogpb.Version, directory uint64, file *protocol.FileInfo) {
	if row.Size = file.Root.Size; file.StartRevision == row.StartRevision {
		row.Directory = directory
	}
}

// resumeSearch purges a row that was held, unless a snapshot still holds it.
func (b *taskBatch) resumeSearch(row *catalogpb.HeldRow) {
	holder, isHeld := b.holdRow(row)
	switch {
	case row.Kind == catalogpb.HeldRow_VERSION:
		b.settleVersion(state.Key(row.Key).Uint64(0), versions.Get(b.tx, row.Key), holder, isHeld)
	case isHeld:
	case row.Kind == catalogpb.HeldRow_ENTRY:
		pastEntries.Delete(b.tx, row.Key)
	default:
		pastLocations.Delete(b.tx, row.Key)
	}
}

// holdEntry reports whether the past entry at key, which was current in [start, end), must stay.
func (b *taskBatch) holdEntry(key state.Key, start, end uint64) (isHeld bool) {
	if directory := key.Uint64(0); b.holders.mayHold(directory, start, end) {
		_, isHeld = b.holdRow(newHeldRow(catalogpb.HeldRow_ENTRY, key, directory, start, end))
	}
	return isHeld
}

// markChangedDirectories lets a comparison with a snapshot find a change in directory that leaves the log. An addition
// ends no entry but that of its directory, whose change time then differs.
func (b *taskBatch) markChangedDirectories(directory, revision uint64) {
	b.holders.walkAncestors(&catalogpb.HeldRow{Directory: directory, ExcludedRevision: revision},
		func(inode uint64, ancestor *searchedDirectory, _ uint64) bool {
			// No snapshot is newer than the summary, so a mark beyond that serves each of them.
			location := ancestor.location
			if location != nil && location.SubtreeChangedRevision < min(revision, b.holders.summary.LastRevision+1) {
				location.SubtreeChangedRevision = revision
				locations.Put(b.tx, state.NewKey(inode), location)
			}
			return true
		})
}

// expirePastLocation purges the row, unless a snapshot holds it.
func (b *taskBatch) expirePastLocation(key state.Key) {
	if b.holders == nil || !b.holdLocation(key, pastLocations.Get(b.tx, key)) {
		pastLocations.Delete(b.tx, key)
	}
}

func (b *taskBatch) holdLocation(key state.Key, location *catalogpb.Location) bool {
	_, isHeld := b.holdRow(
		newHeldRow(catalogpb.HeldRow_LOCATION, key, location.Parent, location.StartRevision, location.EndRevision))
	return isHeld
}

// keepDeletedLocation precedes the deletion of file's location. It copies that to the past, if it has no copy yet and a
// snapshot holds it. version is nil unless file is a regular one.
func (b *taskBatch) keepDeletedLocation(file *protocol.FileInfo, version *catalogpb.Version, deleted deletion) {
	b.holders.forgetInode(file.Inode)
	// The location of a file that has not changed since its creation is as old as its entry.
	isUnchanged := version != nil && file.Version == file.Inode && version.StartRevision == file.StartRevision
	if deleted.revision == 0 ||
		isUnchanged && !b.holders.mayHold(deleted.directory, file.StartRevision, deleted.revision) {
		return
	}
	if location := locations.Get(b.tx, state.NewKey(file.Inode)); location.EndRevision == 0 {
		location.EndRevision = deleted.revision
		if key := newPastLocationKey(file.Inode, location.StartRevision); b.holdLocation(key, location) {
			pastLocations.Put(b.tx, key, location)
		}
	}
}

// releaseVersion purges a version whose retirement every lease has observed, unless a snapshot holds it.
func (b *taskBatch) releaseVersion(version uint64, row *catalogpb.Version) {
	var holder uint64
	var isHeld bool
	if b.holders != nil && !row.PurgeDeferred &&
		(row.Directory == 0 || b.holders.mayHold(row.Directory, row.StartRevision, row.EndRevision)) {
		holder, isHeld = b.holdRow(newHeldVersionRow(version, row, row.EndRevision))
	}
	b.settleVersion(version, row, holder, isHeld)
}

// settleVersion applies a result of holdRow.
func (b *taskBatch) settleVersion(version uint64, row *catalogpb.Version, holder uint64, isHeld bool) {
	if !isHeld {
		if b.holders != nil && !row.PurgeDeferred && (row.IsHeld || row.Previous != 0) {
			b.passOnHeldBytes(version, row)
		}
		purgeVersion(b.tx, version, row)
		return
	}
	if holder != 0 {
		b.chargeHeldVersion(version, row, holder)
	}
	if !row.IsHeld {
		row.IsHeld = true
		versions.Put(b.tx, state.NewKey(version), row)
	}
}
