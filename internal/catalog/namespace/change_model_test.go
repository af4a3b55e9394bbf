package namespace

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The oracle is a full copy of the tree after each commit. For random commits, merges, directory clones, restores,
// index ranges and epochs, the past rows must give each retained copy, and any reader who applies the log to their view
// of a retained copy must get their view of the current tree.
func TestChangeLogAndPastRowsMatchCopies(t *testing.T) {
	checkProperty(t, func(t *rapid.T) {
		m := &historyMachine{client: newStagingFixture(t, 3).newClient("alice")}
		m.readers = []context.Context{m.client.ctx, m.addReader(t, "bob"), m.addReader(t, "carol")}
		m.saveCopy()
		t.Repeat(map[string]func(*rapid.T){
			"commit one operation":     func(t *rapid.T) { m.commitOperations(t, 1) },
			"commit another operation": func(t *rapid.T) { m.commitOperations(t, 1) },
			"commit two operations":    func(t *rapid.T) { m.commitOperations(t, 2) },
			"commit four operations":   func(t *rapid.T) { m.commitOperations(t, 4) },
			"clone directory":          m.cloneDirectory,
			"merge patch":              m.mergePatch,
			"purge path":               m.purgePath,
			"extend index":             m.extendIndex,
			"advance epoch":            func(*rapid.T) { m.client.advanceEpochs(1, m.client) },
			"":                         m.checkHistory,
		})
		m.client.requireNoLeak()
	})
}

// treeCopy maps each path to its entry.
type treeCopy map[string]*protocol.FileInfo

type savedCopy struct {
	tree            treeCopy
	revision, epoch uint64
}

type historyMachine struct {
	client   *client
	readers  []context.Context
	copies   []savedCopy
	lastSize uint64
}

func (m *historyMachine) addReader(t *rapid.T, name string) context.Context {
	grants := []*protocol.Grant{{Path: "/a", Level: readLevel}}
	for range rapid.IntRange(0, 3).Draw(t, "grant count") {
		level := rapid.SampledFrom([]protocol.Grant_Level{protocol.Grant_NONE, readLevel}).Draw(t, "level")
		grants = append(grants, &protocol.Grant{Path: pathGenerator.Draw(t, "grant"), Level: level})
	}
	return m.client.newReader(name, grants...)
}

// copyTree reads the tree below directory through getEntry.
func copyTree(tree treeCopy, prefix string, directory uint64, getEntry func(state.Key) *protocol.FileInfo) treeCopy {
	for _, name := range modelNames {
		if file := getEntry(newEntryKey(directory, name)); file != nil {
			tree[prefix+"/"+name] = file
			copyTree(tree, prefix+"/"+name, file.Inode, getEntry)
		}
	}
	return tree
}

func (m *historyMachine) saveCopy() {
	m.client.readLocal(func(reader state.Reader) {
		getEntry := func(key state.Key) *protocol.FileInfo { return entries.Get(reader, key) }
		tree := copyTree(treeCopy{}, "", rootInode, getEntry)
		m.copies = append(m.copies, savedCopy{tree, reader.Revision(), GetEpoch(reader)})
	})
}

func (m *historyMachine) getCurrent() treeCopy { return m.copies[len(m.copies)-1].tree }

// drawSource prefers a path that exists.
func (m *historyMachine) drawSource(t *rapid.T) string {
	if paths := slices.Sorted(maps.Keys(m.getCurrent())); len(paths) > 0 && rapid.IntRange(0, 3).Draw(t, "exists") > 0 {
		return rapid.SampledFrom(paths).Draw(t, "source")
	}
	return pathGenerator.Draw(t, "source")
}

func (m *historyMachine) drawOperation(t *rapid.T) *protocol.Operation {
	source, target := m.drawSource(t), pathGenerator.Draw(t, "target")
	m.lastSize++
	return withForce(rapid.SampledFrom([]*protocol.Operation{
		newCreate(target, m.lastSize), newRename(source, target), newRename(source, target), newRemove(source, true),
		newRestore(target, 0), newClone(source, target, 0), newMakeDirectory(target), newMakeSymlink(target, source),
		newSetAttributes(source, &protocol.AttributeChanges{Mode: new(uint32(m.lastSize % 0o777))}),
	}).Draw(t, "operation"))
}

// commitOperations drops each operation that is refused, so that long commits succeed too.
func (m *historyMachine) commitOperations(t *rapid.T, operationCount int) {
	var operations []*protocol.Operation
	for range operationCount {
		operations = append(operations, m.drawOperation(t))
	}
	for len(operations) > 0 {
		for _, operation := range operations {
			if write := operation.GetWrite(); write != nil {
				write.Root.Family = 0
			}
		}
		result := m.client.sendCommit(m.client.newCommit(operations...))
		if result.Refusal == nil {
			m.saveCopy()
			return
		}
		operations = slices.Delete(operations, int(result.FailedOperation), int(result.FailedOperation)+1)
	}
}

func (m *historyMachine) cloneDirectory(t *rapid.T) {
	result := m.client.cloneDirectory(&protocol.CloneDirectoryRequest{
		Attempt: m.client.newAttempt(), SourcePath: m.drawSource(t), Path: pathGenerator.Draw(t, "target"),
	})
	if result.Refusal == nil {
		m.saveCopy()
	}
}

func (m *historyMachine) extendIndex(t *rapid.T) {
	bounds := rangeBounds{minChangeCount: 1, maxPostingCount: rapid.IntRange(1, 20).Draw(t, "posting count")}
	require.NoError(t, m.client.indexChanges(m.client.ctx, bounds))
}

// purgePath changes neither the tree nor its past and its log.
func (m *historyMachine) purgePath(t *rapid.T) {
	c, root := m.client, rapid.OneOf(rapid.Just("/"), pathGenerator).Draw(t, "root")
	isBelowRoot := func(file *protocol.FileInfo) bool { return limits.ContainsPath(root, file.Path) }
	describeVersions := func(isOmitted func(*protocol.FileInfo) bool) (versions []uint64) {
		for _, file := range slices.DeleteFunc(c.listPages(c.ListVersions, "/"), isOmitted) {
			versions = append(versions, file.Version)
		}
		return versions
	}
	expected := describeVersions(func(file *protocol.FileInfo) bool {
		return isBelowRoot(file) && m.getCurrent()[file.Path].GetVersion() != file.Version
	})
	if _, err := c.Purge(c.ctx, &protocol.PurgeRequest{Path: root}); err != nil {
		require.ErrorIs(t, err, errcode.NotFound)
	}
	require.Equal(t, expected, describeVersions(func(*protocol.FileInfo) bool { return false }))
	c.requireExactUserUsage()
}

func (m *historyMachine) mergePatch(t *rapid.T) {
	c, target := m.client, m.drawSource(t)
	if base := c.lookupFile(target, 0); base.GetRoot() != nil {
		m.lastSize++
		result, _, err := c.CommitPatches(c.ctx, c.newCommit(newPatch(target, base, m.lastSize)),
			[]Patch{{Attempt: c.newAttempt(), User: "alice"}, {Attempt: c.newAttempt(), User: "alice"}})
		require.NoError(t, err)
		require.Nil(t, result.Refusal)
		m.saveCopy()
	}
}

func (m *historyMachine) checkHistory(t *rapid.T) {
	firstEpoch := query(m.client.fixture, retiredBefore.Get)
	for index, saved := range m.copies {
		// A copy is retained while the commit that has ended it is.
		if index < len(m.copies)-1 && m.copies[index+1].epoch < firstEpoch {
			continue
		}
		m.client.readLocal(func(reader state.Reader) {
			past := copyTree(treeCopy{}, "", rootInode, func(key state.Key) *protocol.FileInfo {
				return findPastEntry(reader, key, saved.revision)
			})
			require.Len(t, past, len(saved.tree), "revision %d", saved.revision)
			for path, file := range saved.tree {
				if actual := past[path]; file.Type == directoryType && isSameSecond(file.ChangedTime, actual.GetChangedTime()) &&
					isSameSecond(file.ModifiedTime, actual.ModifiedTime) {
					actual.ChangedTime, actual.ModifiedTime = file.ChangedTime, file.ModifiedTime
				}
				requireEqualMessages(t, file, past[path])
				require.Equal(t, path, findPastPath(reader, file.Inode, saved.revision))
			}
		})
	}
	for _, ctx := range m.readers {
		root := rapid.OneOf(rapid.Just("/"), pathGenerator).Draw(t, "root")
		m.checkLog(t, ctx, root, rapid.IntRange(0, len(m.copies)-1).Draw(t, "start"))
	}
}

// findPastPath follows the locations as of revision.
func findPastPath(reader state.Reader, inode, revision uint64) string {
	if inode == rootInode {
		return ""
	}
	location := locations.Get(reader, state.NewKey(inode))
	if location == nil || location.EndRevision != 0 || location.StartRevision > revision {
		location = nil
		for _, past := range pastLocations.Scan(reader, newPastLocationKey(inode, revision), state.NewKey(inode+1)) {
			if revision < past.EndRevision {
				location = past
			}
			break
		}
	}
	if location == nil {
		return "(no location)"
	}
	return findPastPath(reader, location.Parent, revision) + "/" + location.Name
}

func (m *historyMachine) checkLog(t *rapid.T, ctx context.Context, root string, startIndex int) {
	f, start := m.client.fixture, m.copies[startIndex]
	permissions := query(f, func(reader state.Reader) access.Permissions {
		return access.LoadPermissions(reader, rpc.GetPeer(ctx))
	})
	after := protocol.GetRevisionEnd(start.revision)
	changes, err := f.readChanges(ctx, &protocol.ListChangesRequest{Path: root, AfterPosition: &after})
	if !permissions.IsVisible(root) {
		require.ErrorIs(t, err, errcode.PermissionDenied)
		return
	}
	if err != nil {
		require.ErrorIs(t, err, errcode.Conflict)
		require.Less(t, m.copies[min(startIndex+1, len(m.copies)-1)].epoch, query(f, retiredBefore.Get), "%v", err)
		return
	}
	m.requireEqualFeed(t, ctx, root, after, changes)
	view := &replayedView{
		t: t, readsEverything: readsTree(permissions, "/"),
		contains: func(path string) bool { return limits.ContainsPath(root, path) && permissions.Allows(readLevel, path) },
	}
	view.entries = view.selectEntries(start.tree)
	for _, saved := range m.copies[startIndex+1:] {
		for ; len(changes) > 0 && changes[0].Revision == saved.revision; changes = changes[1:] {
			m.requireReadableNow(t, permissions, changes[0])
			view.applyChange(changes[0], root == "/")
		}
		view.listRecursiveAdditions(saved.tree)
		if view.readsEverything {
			require.Equal(t, view.selectEntries(saved.tree), view.entries, "%s at revision %d", root, saved.revision)
		}
	}
	require.Empty(t, changes, "changes out of order, or of no commit")
	require.Equal(t, view.selectEntries(m.getCurrent()), view.entries, root)
}

func (m *historyMachine) requireReadableNow(t *rapid.T, permissions access.Permissions, change *protocol.Change) {
	for path, file := range m.getCurrent() {
		if file.Inode == change.Inode && change.Kind != protocol.Change_REMOVED {
			require.True(t, permissions.Allows(readLevel, path), "%v is now at %s", change, path)
		}
	}
}

// requireEqualFeed compares with the methods for proxies, which do not use the index.
func (m *historyMachine) requireEqualFeed(
	t *rapid.T, ctx context.Context, root string, after uint64, expected []*protocol.Change,
) {
	keys := query(m.client.fixture, func(reader state.Reader) *protocol.ChangeKeys {
		return m.client.readChangeKeys(reader, after)
	})
	hasKey := func(key uint32) bool { return slices.Contains(keys.Keys, key) }
	require.True(t, len(expected) == 0 || slices.ContainsFunc(protocol.ListFeedKeys(root), hasKey))
	peer := rpc.GetPeer(ctx)
	response, err := m.client.ReadChangeFeeds(ctx, &protocol.ReadChangeFeedsRequest{
		AfterPosition: after, EndPosition: keys.Position,
		Feeds: []*protocol.ChangeFeed{{Path: root, User: peer.Name, CredentialId: peer.CredentialID}},
	})
	require.NoError(t, err)
	require.Len(t, response.Pages[0].ChangeIndexes, len(expected))
	for index, changeIndex := range response.Pages[0].ChangeIndexes {
		requireEqualMessages(t, expected[index], response.Changes[changeIndex])
	}
}

// viewEntry is what a change tells of an entry.
type viewEntry struct {
	inode, version, size uint64
	fileType             protocol.FileType
	// isUnlisted means that the entries below are unknown until the end of the commit.
	isUnlisted bool
}

// replayedView is a mirror's copy of the paths that one reader sees.
type replayedView struct {
	t               *rapid.T
	contains        func(path string) bool
	readsEverything bool
	entries         map[string]viewEntry
}

func (v *replayedView) selectEntries(tree treeCopy) map[string]viewEntry {
	selected := map[string]viewEntry{}
	for path, file := range tree {
		if v.contains(path) {
			selected[path] = viewEntry{
				inode: file.Inode, version: file.Version, size: file.Root.GetSize(), fileType: file.Type,
			}
		}
	}
	return selected
}

func (v *replayedView) isBelowUnlisted(entryPath string) bool {
	return entryPath != "/" && (v.entries[path.Dir(entryPath)].isUnlisted || v.isBelowUnlisted(path.Dir(entryPath)))
}

// cutTree removes the entries at and below root, and returns them by their remaining path.
func (v *replayedView) cutTree(root string) map[string]viewEntry {
	removed := map[string]viewEntry{}
	for path, entry := range v.entries {
		if limits.ContainsPath(root, path) {
			removed[strings.TrimPrefix(path, root)] = entry
			delete(v.entries, path)
		}
	}
	return removed
}

// applyChange also requires, for a reader of the whole tree, that no change repeats or skips a step.
func (v *replayedView) applyChange(change *protocol.Change, isWholeTree bool) {
	require.True(v.t, v.contains(change.Path) && (change.OldPath == "" || v.contains(change.OldPath)), "%v", change)
	previous, exists := v.entries[change.Path]
	if isWholeTree && v.readsEverything && !v.isBelowUnlisted(change.Path) {
		replacesFile := change.OldInode != 0
		require.Equal(v.t, change.Kind != protocol.Change_ADDED && change.Kind != protocol.Change_RENAMED || replacesFile,
			exists, "%v", change)
		require.Equal(v.t, change.Kind == protocol.Change_REMOVED || change.Kind == protocol.Change_ATTRIBUTES,
			previous.version == change.Version, "%v", change)
	}
	entry := viewEntry{inode: change.Inode, version: change.Version, size: change.Size, fileType: change.Type}
	switch change.Kind {
	case protocol.Change_REMOVED:
		v.cutTree(change.Path)
		return
	case protocol.Change_ADDED:
		entry.isUnlisted = change.IsRecursive
	case protocol.Change_RENAMED:
		isUnlisted := v.isBelowUnlisted(change.OldPath) || v.entries[change.OldPath].isUnlisted
		entry.isUnlisted = change.IsRecursive && isUnlisted
		for remainder, moved := range v.cutTree(change.OldPath) {
			v.entries[change.Path+remainder] = moved
		}
	default:
		entry.isUnlisted = previous.isUnlisted
	}
	v.entries[change.Path] = entry
}

func (v *replayedView) listRecursiveAdditions(tree treeCopy) {
	for _, root := range slices.Sorted(maps.Keys(v.entries)) {
		if !v.entries[root].isUnlisted {
			continue
		}
		v.cutTree(root)
		for path, entry := range v.selectEntries(tree) {
			if limits.ContainsPath(root, path) {
				v.entries[path] = entry
			}
		}
	}
}
