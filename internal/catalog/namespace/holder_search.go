package namespace

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// holderSearch finds a snapshot that contains a row: one of a directory that was above the row, taken while that was so
// and the row was current. Commits never search. A purge does, and caches the directories for one batch.
type holderSearch struct {
	reader      state.Reader
	summary     *catalogpb.SnapshotSummary
	directories map[uint64]*searchedDirectory
}

// searchedDirectory has a directory's rows, each of which may be nil. snapshots must not be modified.
type searchedDirectory struct {
	location  *catalogpb.Location
	snapshots *catalogpb.SnapshotDirectory
}

// newHolderSearch returns nil if there is no snapshot.
func newHolderSearch(reader state.Reader) *holderSearch {
	summary := snapshotSummary.Get(reader, nil)
	if summary == nil {
		return nil
	}
	return &holderSearch{reader: reader, summary: summary, directories: map[uint64]*searchedDirectory{}}
}

func (s *holderSearch) loadDirectory(inode uint64) *searchedDirectory {
	directory := s.directories[inode]
	if directory == nil {
		key := state.NewKey(inode)
		directory = &searchedDirectory{location: locations.Get(s.reader, key)}
		// A directory has no row of snapshotDirectories unless its last parent's counts it.
		parent := s.directories[directory.location.GetParent()]
		if parent == nil || parent.snapshots.GetChildCount() > 0 || s.summary.HasRelocatedDirectories {
			directory.snapshots = sharedSnapshotDirectories.Get(s.reader, key)
		}
		s.directories[inode] = directory
	}
	return directory
}

// forgetInode accompanies a change of inode's location or snapshots.
func (s *holderSearch) forgetInode(inode uint64) { delete(s.directories, inode) }

// findLocationAt returns inode's location at revision, or nil, and the revision since which that is true. last is its
// row of locations. A past location that was purged reads as nil, which is correct for a search: no snapshot contained
// it, and none is created in the past.
func findLocationAt(
	reader state.Reader, inode uint64, last *catalogpb.Location, revision uint64,
) (_ *catalogpb.Location, since uint64) {
	if inode == rootInode {
		return nil, 0
	}
	if last != nil && last.StartRevision <= revision && (last.EndRevision == 0 || revision < last.EndRevision) {
		return last, last.StartRevision
	}
	for _, past := range pastLocations.Scan(reader, newPastLocationKey(inode, revision), state.NewKey(inode+1)) {
		if revision < past.EndRevision {
			return past, past.StartRevision
		}
		return nil, past.EndRevision
	}
	return nil, 0
}

// walkAncestors visits the directories that were above row at the last revision that is not excluded, until visit
// returns false. visit gets the revision since which the row was below that directory. walkAncestors returns the
// revision since which the whole chain was the same.
func (s *holderSearch) walkAncestors(
	row *catalogpb.HeldRow, visit func(inode uint64, directory *searchedDirectory, start uint64) bool,
) (start uint64) {
	inode, revision, start := row.Directory, row.ExcludedRevision-1, row.StartRevision
	if inode == 0 && row.File != 0 {
		location, since := findLocationAt(s.reader, row.File, locations.Get(s.reader, state.NewKey(row.File)), revision)
		inode, start = location.GetParent(), max(start, since)
	}
	for inode != 0 {
		directory := s.loadDirectory(inode)
		if !visit(inode, directory, start) {
			break
		}
		location, since := findLocationAt(s.reader, inode, directory.location, revision)
		inode, start = location.GetParent(), max(start, since)
	}
	return start
}

// selectSnapshots returns the IDs of list's snapshots in the revisions [start, end), oldest first.
func selectSnapshots(list *catalogpb.SnapshotList, start, end uint64) []uint64 {
	revisions := list.GetRevisions()
	if len(revisions) == 0 || revisions[len(revisions)-1] < start {
		return nil
	}
	first, _ := slices.BinarySearch(revisions, start)
	last, _ := slices.BinarySearch(revisions, end)
	return list.Ids[first:max(first, last)]
}

// mayHold is false if one walk shows that no snapshot contains a row which was in directory during [start, end). It is
// what most purges need, so it allocates nothing. s may be nil.
func (s *holderSearch) mayHold(directory, start, end uint64) bool {
	if s == nil || start >= end || s.summary.LastRevision < start {
		return false
	}
	for inode := directory; inode != 0; {
		loaded := s.loadDirectory(inode)
		if len(selectSnapshots(loaded.snapshots.GetByWriters(), start, end)) > 0 ||
			len(selectSnapshots(loaded.snapshots.GetByReaders(), start, end)) > 0 {
			return true
		}
		location := loaded.location
		if inode != rootInode && (location == nil || location.StartRevision > start || location.EndRevision != 0) {
			return true
		}
		inode = location.GetParent()
	}
	return false
}

// isExcluded reports whether the search for row has ended without a holder.
func (s *holderSearch) isExcluded(row *catalogpb.HeldRow) bool {
	return s == nil || row.ExcludedRevision <= row.StartRevision || s.summary.LastRevision < row.StartRevision
}

// findHolder walks one chain of ancestors, and returns the ID of a snapshot that contains row. Otherwise it returns 0,
// and excludes that chain's revisions. Readers' snapshots come last, so they are assigned only what no writer's holds.
// The newest holder is best, because rotation removes the oldest.
func (s *holderSearch) findHolder(row *catalogpb.HeldRow) (holder uint64) {
	start := s.walkAncestors(row, func(_ uint64, directory *searchedDirectory, start uint64) bool {
		list := directory.snapshots.GetByWriters()
		if row.SearchesReaders {
			list = directory.snapshots.GetByReaders()
		}
		if ids := selectSnapshots(list, start, row.ExcludedRevision); len(ids) > 0 {
			holder = ids[len(ids)-1]
		}
		return holder == 0
	})
	switch {
	case holder != 0:
	case start <= row.StartRevision && !row.SearchesReaders && s.summary.ReaderCount > 0:
		row.ExcludedRevision, row.SearchesReaders = row.EndRevision, true
	default:
		row.ExcludedRevision = start
	}
	return holder
}
