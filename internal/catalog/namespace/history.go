package namespace

import (
	"cmp"
	"context"
	"iter"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// history reads the current and retained versions that one caller may see. A version that is not current needs a read
// grant for the path at which it last was, so that moving a file or a directory publishes only its current content.
type history struct {
	reader      state.Reader
	permissions access.Permissions
	// Scans end early once budget is exhausted.
	budget *workBudget
	// omitsAttributes makes scanInodes drop extended attributes, for a caller that holds many entries at once.
	omitsAttributes bool
}

// newPeerHistory returns the history that ctx's peer may see.
func newPeerHistory(ctx context.Context, reader state.Reader) history {
	return history{reader: reader, permissions: access.LoadPermissions(reader, rpc.GetPeer(ctx))}
}

// searchQueue holds the entries that a search has yet to visit, by descending priority.
type searchQueue struct {
	items btree.Map[uint64, searchItem]
	// isDepthFirst selects the order of feature level 1, in which everything below a directory precedes everything
	// below an older one.
	isDepthFirst    bool
	omitsAttributes bool
}

type searchItem struct {
	entry *storedEntry
	depth int
}

// pushEntry ignores nil. No two queued entries have the same priority, because an entry is popped before its child or
// its older sibling is pushed.
func (q *searchQueue) pushEntry(entry *storedEntry, depth int) {
	if entry == nil {
		return
	}
	if q.omitsAttributes {
		entry.file.ExtendedAttributes = nil
	}
	priority := entry.deletion
	if q.isDepthFirst {
		priority = uint64(depth)
	}
	q.items.Set(priority, searchItem{entry, depth})
}

// scanInodes yields the inode that is at a path, then those that were at it when they or an ancestor were deleted and
// are still retained, by descending time of deletion. No entry is deleted after its directory, so a best-first search
// finds them in that order.
func (h history) scanInodes(names []string) iter.Seq[*storedEntry] {
	return func(yield func(*storedEntry) bool) {
		queue := searchQueue{isDepthFirst: state.GetLevel(h.reader) < feature.Level2, omitsAttributes: h.omitsAttributes}
		rootKey := newEntryKey(0, "")
		queue.pushEntry(&storedEntry{file: entries.Get(h.reader, rootKey), key: rootKey, deletion: notDeleted}, 0)
		for queue.items.Len() > 0 && h.budget.chargeSteps(1) {
			_, item, _ := queue.items.PopMax()
			entry := item.entry
			h.budget.chargeAttributes(entry.file)
			if entry.trashRow != nil {
				h.budget.chargeSteps(stepsPerDeletedEntry)
			}
			if item.depth < len(names) {
				queue.pushEntry(entry.findChild(h.reader, names[item.depth]), item.depth+1)
			} else if h.budget.chargeSteps(item.depth) && h.isReadable(entry) && !yield(entry) {
				return
			}
			if entry.parent != nil {
				queue.pushEntry(entry.parent.findDeletedChild(h.reader, entry.key), item.depth)
			}
		}
	}
}

// isReadable reports whether the caller may see entry at the path at which it was deleted.
func (h history) isReadable(entry *storedEntry) bool {
	if h.permissions.IsAdmin() || entry.deletion == notDeleted {
		return true
	}
	_, path := entry.findDeletion()
	return path == "" || h.permissions.Allows(readLevel, path)
}

// scanInodeVersions yields newest's inode at firstVersion and at each older version, while they are not retired.
// It yields nothing if firstVersion belongs to another inode, and nil for a version that the caller may not read.
func (h history) scanInodeVersions(newest *protocol.FileInfo, firstVersion uint64) iter.Seq[*protocol.FileInfo] {
	return func(yield func(*protocol.FileInfo) bool) {
		version := firstVersion
		if version == newest.Version {
			if !yield(proto.CloneOf(newest)) {
				return
			}
			version = versions.Get(h.reader, state.NewKey(version)).GetPrevious()
		}
		firstRetainedEpoch := retiredBefore.Get(h.reader)
		for version != 0 && h.budget.chargeSteps(1) {
			row := versions.Get(h.reader, state.NewKey(version))
			if row.GetInode() != newest.Inode || row.SupersededEpoch < firstRetainedEpoch || row.IsRetiredEarly ||
				!yield(h.describeVersion(newest, version, row)) {
				return
			}
			version = row.Previous
		}
	}
}

func (h history) describeVersion(newest *protocol.FileInfo, version uint64, row *catalogpb.Version) *protocol.FileInfo {
	if row.Path != "" && !h.permissions.Allows(readLevel, row.Path) {
		return nil
	}
	return &protocol.FileInfo{
		Inode: newest.Inode, Mode: newest.Mode, Owner: newest.Owner, ExtendedAttributes: newest.ExtendedAttributes,
		Version: version, Root: getRoot(h.reader, row.Family, version), Author: row.Author,
		ModifiedTime: row.ModifiedTime, CommitTime: row.CommitTime, ChangedTime: row.CommitTime, Ownership: newest.Ownership,
	}
}

// scanVersions yields the current and retained versions of inodes, newest first, each with the inode that has it.
// It starts at firstVersion unless that is 0, and yields nothing if firstVersion is not among them.
func (h history) scanVersions(
	inodes iter.Seq[*storedEntry], firstVersion uint64,
) iter.Seq2[*storedEntry, *protocol.FileInfo] {
	return func(yield func(*storedEntry, *protocol.FileInfo) bool) {
		awaitedVersion := firstVersion
		for entry := range inodes {
			for file := range h.scanInodeVersions(entry.file, cmp.Or(awaitedVersion, entry.file.Version)) {
				if file == nil && awaitedVersion != 0 || file != nil && !yield(entry, file) {
					return
				}
				awaitedVersion = 0
			}
		}
	}
}

// scanPath is scanVersions for the inodes of path.
func (h history) scanPath(path *resolvedPath, firstVersion uint64) iter.Seq2[*storedEntry, *protocol.FileInfo] {
	return h.scanVersions(h.scanInodes(path.names), firstVersion)
}

// findVersion returns a current or retained version of path. Version 0 selects the current one.
func (h history) findVersion(path *resolvedPath, version uint64) (*protocol.FileInfo, error) {
	if version == 0 || version == path.file.GetVersion() {
		return path.file, path.checkExists(version)
	}
	for _, file := range h.scanPath(path, version) {
		return file, nil
	}
	return nil, newVersionNotFoundError(path, version)
}

func newVersionNotFoundError(path *resolvedPath, version uint64) error {
	if version == 0 {
		return errcode.NotFound.Errorf("%q does not exist and has no retained version", path)
	}
	return errcode.NotFound.Errorf("%q has no current or retained version %d", path, version)
}
