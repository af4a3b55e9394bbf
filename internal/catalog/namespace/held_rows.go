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
			heldRows.Put(b.tx, state.NewKey(holder, lastID.Increment(b.tx)), row)
			return holder, true
		}
	}
	return 0, false
}

func newHeldRow(kind catalogpb.HeldRow_Kind, key state.Key, inode, start, end uint64) *catalogpb.HeldRow {
	return &catalogpb.HeldRow{
		Kind: kind, Key: key, Inode: inode, StartRevision: start, EndRevision: end, ExcludedRevision: end,
	}
}

func newHeldVersionRow(reader state.Reader, version uint64, row *catalogpb.Version, end uint64) *catalogpb.HeldRow {
	start := versionRoots.Get(reader, state.NewKey(row.Family, version)).CreatedRevision
	return newHeldRow(catalogpb.HeldRow_VERSION, state.NewKey(version), row.Inode, start, end)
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

// expirePastEntry purges the row that has ended at revision, unless a snapshot holds it.
func (b *taskBatch) expirePastEntry(key state.Key, revision uint64) {
	if b.holders != nil {
		encoded, _ := pastEntries.GetEncoded(b.tx, key)
		start := catalogpb.DecodeStartRevision(encoded)
		if _, isHeld := b.holdRow(newHeldRow(catalogpb.HeldRow_ENTRY, key, key.Uint64(0), start, revision)); isHeld {
			b.markChangedDirectories(key, revision)
			return
		}
	}
	pastEntries.Delete(b.tx, key)
}

// markChangedDirectories lets a comparison with a snapshot find a change that leaves the log. key is that of the past
// entry. An addition ends no entry but that of its directory, whose change time then differs.
func (b *taskBatch) markChangedDirectories(key state.Key, revision uint64) {
	mark := func(inode uint64, directory *searchedDirectory, _ uint64) bool {
		if location := directory.location; location != nil && location.SubtreeChangedRevision < revision {
			location.SubtreeChangedRevision = revision
			locations.Put(b.tx, state.NewKey(inode), location)
		}
		return true
	}
	b.holders.walkAncestors(newHeldRow(catalogpb.HeldRow_ENTRY, key, key.Uint64(0), 0, revision), mark)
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

// keepDeletedEntry copies an entry of a deleted directory to the past, if a snapshot holds it.
func (b *taskBatch) keepDeletedEntry(key state.Key, file *protocol.FileInfo, deletedRevision uint64) {
	pastKey := slices.Clip(newPastEntryKey(key, deletedRevision))
	row := newHeldRow(catalogpb.HeldRow_ENTRY, pastKey, key.Uint64(0), file.StartRevision, deletedRevision)
	if _, isHeld := b.holdRow(row); isHeld {
		pastEntries.Put(b.tx, pastKey, file)
	}
}

// keepDeletedLocation precedes the deletion of inode's location. It copies that to the past, if it has no copy yet and
// a snapshot holds it.
func (b *taskBatch) keepDeletedLocation(inode, deletedRevision uint64) {
	b.holders.forgetInode(inode)
	if location := locations.Get(b.tx, state.NewKey(inode)); deletedRevision != 0 && location.EndRevision == 0 {
		location.EndRevision = deletedRevision
		if key := newPastLocationKey(inode, location.StartRevision); b.holdLocation(key, location) {
			pastLocations.Put(b.tx, key, location)
		}
	}
}

// releaseVersion purges a version whose retirement every lease has observed, unless a snapshot holds it.
func (b *taskBatch) releaseVersion(version uint64, row *catalogpb.Version) {
	var holder uint64
	var isHeld bool
	// Versions and snapshots have their numbers from one sequence.
	if b.holders != nil && version < b.holders.summary.LastId && !row.PurgeDeferred {
		holder, isHeld = b.holdRow(newHeldVersionRow(b.tx, version, row, row.EndRevision))
	}
	b.settleVersion(version, row, holder, isHeld)
}

// settleVersion applies a result of holdRow.
func (b *taskBatch) settleVersion(version uint64, row *catalogpb.Version, holder uint64, isHeld bool) {
	if !isHeld {
		if (b.holders != nil || row.IsHeld) && !row.PurgeDeferred {
			passOnHeldBytes(b.tx, version, row)
		}
		purgeVersion(b.tx, version, row)
		return
	}
	if !row.IsHeld {
		row.IsHeld = true
		versions.Put(b.tx, state.NewKey(version), row)
	}
	if holder != 0 {
		chargeHeldVersion(b.tx, version, row, holder)
	}
}
