package namespace

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The oracle is a full copy of the tree after each commit. Under random commits, snapshots, expiries, rollbacks, purges
// and tasks that run a row at a time, each snapshot and each retained revision equals its copy, and nothing that they
// or a slow reader need is purged. Once the tasks have settled, nothing else remains.
func TestSnapshotsMatchCopies(t *testing.T) {
	checkProperty(t, func(t *rapid.T) {
		f := newStagingFixture(t, 3, "lease_ttl=500m")
		m := &snapshotMachine{historyMachine: historyMachine{client: f.newClient("alice")}, reader: f.newClient("bob")}
		f.setGrant("bob", readLevel, "/")
		m.client.setQuota("/a", 1<<40)
		m.client.requireCommit(newCreate("/a/a/a", 1000), newCreate("/a/ab", 1001), newCreate("/ab/a", 1002))
		m.saveCopy()
		commit := func(t *rapid.T) { m.commitOperations(t, 1) }
		actions := []func(*rapid.T){
			commit, commit, commit, commit, commit, func(t *rapid.T) { m.commitOperations(t, 3) },
			m.patchFile, m.moveDirectory, m.moveDirectory, m.createSnapshot, m.createSnapshot, m.createSnapshot,
			m.removeSnapshot, m.rollBack, m.purgeAfterStaleScan, m.openAsReader, m.renewReader,
			m.advanceEpoch, m.advanceEpoch, m.advanceEpoch, m.runTasks, m.runTasks, m.passRetention, m.settleTasks,
		}
		for range 60 {
			// Unlike SampledFrom, this does not prefer the first elements.
			actions[rapid.Uint64().Draw(t, "action")*0x9e3779b97f4a7c15>>32%uint64(len(actions))](t)
			m.checkState(t)
		}
		for m.settleTasks(t); len(m.snapshots) > 0; m.settleTasks(t) {
			m.removeSnapshot(t)
		}
		_, err := m.reader.ReleaseLease(m.reader.ctx, &protocol.ReleaseLeaseRequest{Lease: m.reader.lease})
		require.NoError(t, err)
		m.client.requireNoLeak()
	})
}

type modelSnapshot struct {
	name      string
	owner     *client
	view      *protocol.View
	directory uint64
	// tree has the paths of view.
	tree treeCopy
	// expiryEpoch is the last one in which the snapshot must exist, or 0.
	expiryEpoch uint64
}

type snapshotMachine struct {
	historyMachine
	snapshots []*modelSnapshot
	// reader renews only now and then. It has opened openSnapshot and openVersion, unless they are zero.
	reader       *client
	openSnapshot *modelSnapshot
	openVersion  uint64
	// purgedVersions may have been retired by the purge command.
	purgedVersions map[uint64]bool
}

func selectSubtree(tree treeCopy, root string) treeCopy {
	selected := maps.Clone(tree)
	maps.DeleteFunc(selected, func(path string, _ *protocol.FileInfo) bool {
		return path == root || !limits.ContainsPath(root, path)
	})
	return selected
}

// drawPath returns a current path of fileType, or "/".
func (m *snapshotMachine) drawPath(t *rapid.T, fileType protocol.FileType) string {
	paths := []string{"/"}
	for path, file := range m.getCurrent() {
		if file.Type == fileType {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	slices.Reverse(paths)
	return rapid.SampledFrom(paths).Draw(t, "path")
}

func (m *snapshotMachine) tryCommit(operation *protocol.Operation) {
	if m.client.sendCommit(m.client.newCommit(operation)).Refusal == nil {
		m.saveCopy()
	}
}

func (m *snapshotMachine) patchFile(t *rapid.T) {
	if base := m.client.lookupFile(m.drawPath(t, fileType), 0); base.Root != nil {
		m.lastSize++
		m.tryCommit(withUploadedBytes(1, newPatch(base.Path, base, m.lastSize)))
	}
}

func (m *snapshotMachine) moveDirectory(t *rapid.T) {
	m.tryCommit(newRename(m.drawPath(t, directoryType), pathGenerator.Draw(t, "target")))
}

func (m *snapshotMachine) createSnapshot(t *rapid.T) {
	root := m.drawPath(t, directoryType)
	if rapid.IntRange(0, 5).Draw(t, "may be absent") == 5 {
		root = pathGenerator.Draw(t, "root")
	}
	m.lastSize++
	created, lifetime := &modelSnapshot{name: fmt.Sprint(m.lastSize), owner: m.client}, time.Duration(0)
	if rapid.IntRange(0, 3).Draw(t, "is by reader") == 3 {
		epochCount := rapid.Uint64Range(1, 30).Draw(t, "lifetime")
		created.owner, lifetime = m.reader, time.Duration(epochCount)*time.Minute
		created.expiryEpoch = query(m.client.fixture, GetEpoch) + epochCount
	}
	_, err := created.owner.tryCreateSnapshot(root, created.name, lifetime)
	if directory := m.client.lookupFile(root, 0); directory.GetType() != directoryType {
		require.Error(t, err)
	} else {
		require.NoError(t, err)
		created.directory, created.tree = directory.Inode, selectSubtree(m.getCurrent(), root)
		created.view, err = m.client.openSnapshot(root, created.name)
		require.NoError(t, err)
		m.snapshots = append(m.snapshots, created)
	}
}

// drawSnapshot returns nil if there is none.
func (m *snapshotMachine) drawSnapshot(t *rapid.T) *modelSnapshot {
	if len(m.snapshots) == 0 {
		return nil
	}
	return rapid.SampledFrom(m.snapshots).Draw(t, "snapshot")
}

func (m *snapshotMachine) listSnapshotPaths() map[string]string {
	paths := map[string]string{}
	for _, listed := range m.client.listSnapshots(&protocol.ListSnapshotsRequest{Path: "/"}) {
		paths[listed.Name] = listed.Path
	}
	return paths
}

func (m *snapshotMachine) removeSnapshot(t *rapid.T) {
	if removed := m.drawSnapshot(t); removed != nil {
		require.NoError(t, removed.owner.removeSnapshot(m.listSnapshotPaths()[removed.name], removed.name))
		m.snapshots = slices.DeleteFunc(m.snapshots, func(other *modelSnapshot) bool { return other == removed })
	}
}

// interleave runs action once, before the next proposal of a command with commandID.
func (m *snapshotMachine) interleave(commandID byte, action func()) (cancel func()) {
	log := m.client.log
	log.beforePropose = func(command []byte) error {
		if command[0] == commandID {
			log.beforePropose = nil
			action()
		}
		return nil
	}
	return func() { log.beforePropose = nil }
}

// rollBack sometimes removes the snapshot, and lets the retention pass, while the clone is being prepared.
func (m *snapshotMachine) rollBack(t *rapid.T) {
	source := m.drawSnapshot(t)
	if source == nil || source.view.Path == "/" {
		return
	}
	if rapid.Bool().Draw(t, "is raced") {
		const extendCloneID = 31
		defer m.interleave(extendCloneID, func() {
			require.NoError(t, source.owner.removeSnapshot(m.listSnapshotPaths()[source.name], source.name))
			m.snapshots = slices.DeleteFunc(m.snapshots, func(other *modelSnapshot) bool { return other == source })
			m.passRetention(t)
		})()
	}
	root := source.view.Path
	result := m.client.cloneDirectory(&protocol.CloneDirectoryRequest{
		Attempt: m.client.newAttempt(), SourcePath: root, Path: root, View: source.view, ReplacesDirectory: true,
	})
	if err := result.Refusal.Decode(); err != nil {
		require.Contains(t, []errcode.Code{errcode.Conflict, errcode.NotDirectory}, errcode.Classify(err), "%v", err)
		return
	}
	m.saveCopy()
	require.Equal(t, describeContent(source.tree), describeContent(selectSubtree(m.getCurrent(), root)))
}

func describeContent(tree treeCopy) map[string]string {
	described := map[string]string{}
	for path, file := range tree {
		described[path] = fmt.Sprintf("%s %o %d %x %s",
			file.Type, file.Mode, file.Root.GetSize(), file.Root.GetPointer(), file.SymlinkTarget)
	}
	return described
}

func (m *snapshotMachine) purgeAfterStaleScan(t *rapid.T) {
	c, root := m.client, rapid.OneOf(rapid.Just("/"), pathGenerator).Draw(t, "root")
	m.lastSize++
	request := &protocol.PurgeRequest{Path: root, Run: m.lastSize}
	if m.purgedVersions == nil {
		m.purgedVersions = map[uint64]bool{}
	}
	erased := map[uint64]bool{}
	for _, file := range c.listPages(c.ListVersions, root) {
		if m.getCurrent()[file.Path].GetVersion() != file.Version {
			erased[file.Version], m.purgedVersions[file.Version] = true, true
		}
	}
	const retireVersionsID = 201
	race := rapid.IntRange(0, 3).Draw(t, "race")
	defer m.interleave(retireVersionsID, func() {
		switch race {
		case 1:
			m.tryCommit(newRestore(pathGenerator.Draw(t, "restored"), 0))
		case 2:
			_, _ = c.Purge(c.ctx, request)
		case 3:
			m.passRetention(t)
		}
	})()
	response, err := c.Purge(c.ctx, request)
	if err != nil || race%2 == 1 {
		return
	}
	require.EqualValues(t, len(erased), response.VersionCount)
	var expected, actual []string
	for _, snapshot := range m.snapshots {
		holdsErased := func(file *protocol.FileInfo) bool { return erased[file.Version] }
		if slices.ContainsFunc(slices.Collect(maps.Values(snapshot.tree)), holdsErased) {
			expected = append(expected, snapshot.name)
		}
	}
	for _, holder := range response.Holders {
		actual = append(actual, holder.Name)
	}
	require.Equal(t, expected, actual)
}

// openAsReader sends no pin. Until the next renewal, only the reader's observed epoch protects what it has opened.
func (m *snapshotMachine) openAsReader(t *rapid.T) {
	m.openSnapshot, m.openVersion = nil, 0
	m.renewReader(t)
	if rapid.Bool().Draw(t, "opens snapshot") {
		m.openSnapshot = m.drawSnapshot(t)
		return
	}
	files := m.client.listPages(m.client.ListVersions, "/")
	if source := m.drawSnapshot(t); source != nil {
		for _, path := range slices.Sorted(maps.Keys(source.tree)) {
			files = append(files, source.tree[path])
		}
	}
	if files = slices.DeleteFunc(files, func(file *protocol.FileInfo) bool { return file.Root == nil }); len(files) > 0 {
		m.openVersion = files[rapid.IntRange(0, len(files)-1).Draw(t, "file")].Version
	}
}

func (m *snapshotMachine) renewReader(t *rapid.T) {
	m.reader.pinnedVersions = nil
	if m.openVersion != 0 {
		m.reader.pinnedVersions = []uint64{m.openVersion}
	} else if m.openSnapshot != nil {
		m.reader.pinnedVersions = []uint64{m.openSnapshot.view.Snapshot}
	}
	require.Empty(t, m.reader.renewLease(&protocol.RenewLeaseRequest{}).RejectedPins)
}

func (m *snapshotMachine) advanceEpoch(t *rapid.T) {
	c := m.client
	c.renewLease(&protocol.RenewLeaseRequest{})
	require.NoError(t, c.advanceEpoch(c.ctx, query(c.fixture, GetEpoch)))
}

func (m *snapshotMachine) runTasks(t *rapid.T) {
	rowLimit := rapid.SampledFrom([]uint32{1, 2, 5, taskBatchRowCount}).Draw(t, "row limit")
	_, err := runTasksCommand.Propose(t.Context(), m.client.options.Database, &catalogpb.RunTasks{RowLimit: rowLimit})
	require.NoError(t, err)
	m.dropExpiredSnapshots(t)
}

func (m *snapshotMachine) dropExpiredSnapshots(t *rapid.T) {
	paths, epoch := m.listSnapshotPaths(), query(m.client.fixture, GetEpoch)
	m.snapshots = slices.DeleteFunc(m.snapshots, func(snapshot *modelSnapshot) bool {
		return paths[snapshot.name] == "" && snapshot.expiryEpoch != 0 && snapshot.expiryEpoch < epoch
	})
}

// passRetention makes the current changes due, and runs only some of their tasks.
func (m *snapshotMachine) passRetention(t *rapid.T) {
	for range purgeEpochs {
		m.renewReader(t)
		m.advanceEpoch(t)
	}
	m.runTasks(t)
}

// settleTasks closes the reader, and runs the tasks until only snapshots keep anything. Then exactly their rows remain.
func (m *snapshotMachine) settleTasks(t *rapid.T) {
	f := m.client.fixture
	m.openSnapshot, m.openVersion = nil, 0
	m.renewReader(t)
	f.advanceEpochs(purgeEpochs+1, m.client, m.reader)
	for attemptCount := 0; countRows(f, releaseQueue.tasks) > 0; attemptCount++ {
		require.Less(t, attemptCount, 100, "the release queue does not empty")
		f.advanceEpochs(1, m.client, m.reader)
	}
	m.dropExpiredSnapshots(t)
	expectedVersions, expectedPastRows := map[uint64]bool{}, map[[2]uint64]bool{}
	trees := []treeCopy{m.getCurrent()}
	for _, snapshot := range m.snapshots {
		require.True(t, snapshot.expiryEpoch == 0 || snapshot.expiryEpoch >= query(f, GetEpoch), "expiry is late")
		trees = append(trees, snapshot.tree)
	}
	for _, tree := range trees {
		for _, file := range tree {
			if expectedPastRows[[2]uint64{file.Inode, file.StartRevision}] = true; file.Type == fileType {
				expectedVersions[file.Version] = true
			}
		}
	}
	require.Equal(t, len(expectedVersions), countRows(f, versions))
	require.Equal(t, len(expectedPastRows)-len(m.getCurrent()), countRows(f, pastEntries))
	m.checkHeldBytes(t, expectedVersions)
}

// checkHeldBytes requires that each sum equals that of its versions, and that a file which is gone counts whole.
func (m *snapshotMachine) checkHeldBytes(t *rapid.T, heldOrCurrent map[uint64]bool) {
	liveInodes := map[uint64]bool{}
	for _, file := range m.getCurrent() {
		liveInodes[file.Inode] = true
		delete(heldOrCurrent, file.Version)
	}
	m.client.readLocal(func(reader state.Reader) {
		var totalBytes, readerBytes, quotaBytes uint64
		bytesBySnapshot := map[uint64]uint64{}
		for version := range heldOrCurrent {
			inode := versions.Get(reader, state.NewKey(version)).Inode
			held := heldVersions.Get(reader, newHeldVersionKey(inode, version))
			require.NotNil(t, held, "version %d", version)
			require.LessOrEqual(t, held.Bytes, held.Size)
			totalBytes, bytesBySnapshot[held.Snapshot] = totalBytes+held.Bytes, bytesBySnapshot[held.Snapshot]+held.Bytes
			if held.Reader != "" {
				readerBytes += held.Bytes
				m.requireNoWriterHolds(t, version)
			}
			quotaBytes += held.Bytes * uint64(len(held.QuotaPaths))
		}
		require.Equal(t, totalBytes, GetSnapshotBytes(reader))
		require.Equal(t, readerBytes, getUserUsage(reader, "bob").SnapshotBytes)
		require.Equal(t, quotaBytes, estimateRetainedBytes(reader, &protocol.Quota{Path: "/a"}))
		for key, row := range snapshots.Scan(reader, nil, nil) {
			require.Equal(t, bytesBySnapshot[key.Uint64(0)], row.HeldBytes)
		}
	})
}

func (m *snapshotMachine) requireNoWriterHolds(t *rapid.T, version uint64) {
	for _, snapshot := range m.snapshots {
		for _, file := range snapshot.tree {
			require.False(t, snapshot.owner == m.client && file.Version == version, "version %d", version)
		}
	}
}

func (m *snapshotMachine) checkState(t *rapid.T) {
	c, paths := m.client, m.listSnapshotPaths()
	require.Len(t, paths, len(m.snapshots))
	for path, file := range m.getCurrent() {
		require.Equal(t, file.Version, c.lookupFile(path, 0).GetVersion())
		require.False(t, file.Type == fileType && !query(c.fixture, func(reader state.Reader) bool {
			return isVersionRetained(reader, file.Version)
		}), "%s is retired", path)
		for _, snapshot := range m.snapshots {
			require.True(t, snapshot.directory != file.Inode || paths[snapshot.name] == path, "snapshot of %s", path)
		}
	}
	verified := listVersionIDs(slices.Concat(c.listPages(c.ListVersions, "/"), c.listPages(c.listHeldVersions, "/")))
	for _, snapshot := range m.snapshots {
		m.checkSnapshot(t, snapshot)
		for path, file := range snapshot.tree {
			require.True(t, file.Type != fileType || slices.Contains(verified, file.Version),
				"verify omits %s of snapshot %s", path, snapshot.name)
		}
	}
	if m.openSnapshot != nil {
		m.checkSnapshot(t, m.openSnapshot)
	}
	require.False(t, m.openVersion != 0 && c.isPurged(&protocol.FileInfo{Version: m.openVersion}))
	if snapshot := m.drawSnapshot(t); snapshot != nil {
		view, err := c.openSnapshot(path.Join(paths[snapshot.name], "below"), snapshot.name)
		require.NoError(t, err)
		require.Equal(t, snapshot.view.Snapshot, view.Snapshot)
		m.checkDiff(t, view, moveTree(snapshot.tree, snapshot.view.Path, view.Path))
	}
	m.checkTime(t, len(m.copies)-1-rapid.IntRange(0, min(len(m.copies)-1, 8)).Draw(t, "age"))
}

func moveTree(tree treeCopy, oldRoot, root string) treeCopy {
	moved := treeCopy{}
	for oldPath, file := range tree {
		moved[path.Join(root, strings.TrimPrefix(oldPath, oldRoot))] = file
	}
	return moved
}

func (m *snapshotMachine) checkSnapshot(t *rapid.T, snapshot *modelSnapshot) {
	c := m.client
	actual := c.readView(c.ctx, snapshot.view, snapshot.view.Path, treeCopy{})
	require.Len(t, actual, len(snapshot.tree), "snapshot %s", snapshot.name)
	for path, file := range snapshot.tree {
		require.NotNil(t, actual[path], path)
		actual[path].Path, actual[path].StartRevision = "", file.StartRevision
		requireEqualMessages(t, file, actual[path])
		require.False(t, file.Type == fileType && c.isPurged(file), "%s in snapshot %s", path, snapshot.name)
	}
}

func (m *snapshotMachine) checkTime(t *rapid.T, index int) {
	c, saved := m.client, m.copies[index]
	view := &protocol.View{Revision: saved.revision, Path: "/"}
	if _, err := c.Lookup(c.ctx, &protocol.LookupRequest{Path: "/", View: view}); err != nil {
		require.ErrorIs(t, err, errcode.Conflict)
		require.Less(t, saved.epoch, query(c.fixture, retiredBefore.Get), "%v", err)
		return
	}
	require.Len(t, c.readView(c.ctx, view, "/", treeCopy{}), len(saved.tree))
	for path, file := range saved.tree {
		response, err := c.Lookup(c.ctx, &protocol.LookupRequest{Path: path, View: view})
		row := query(c.fixture, func(reader state.Reader) *catalogpb.Version {
			return versions.Get(reader, state.NewKey(file.Version))
		})
		if file.Type == fileType && (row == nil || row.IsRetiredEarly) {
			require.True(t, m.purgedVersions[file.Version], path)
			require.ErrorIs(t, err, errcode.Conflict)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, describeContent(treeCopy{path: file}), describeContent(treeCopy{path: response.File}))
	}
	if view.Path = m.drawPath(t, directoryType); view.Path == "/" || saved.tree[view.Path].GetType() == directoryType {
		m.checkDiff(t, view, selectSubtree(saved.tree, view.Path))
	}
}

// checkDiff requires that the differences explain each path of both trees, and that reading only what has changed, in
// small pages, gives the result of reading everything.
func (m *snapshotMachine) checkDiff(t *rapid.T, view *protocol.View, old treeCopy) {
	root := view.Path
	differences := m.client.readDiff(view, root, encodeWalkToken(nil, 1), defaultDiffBounds)
	bounds := diffBounds{rapid.SampledFrom([]int{1000, 2}).Draw(t, "change count"), rapid.IntRange(1, 9).Draw(t, "names")}
	require.Equal(t, formatDifferences(differences), formatDifferences(m.client.readDiff(view, root, nil, bounds)))
	byKind := map[protocol.Difference_Kind]map[string]*protocol.Difference{}
	for kind := range protocol.Difference_Kind_name {
		byKind[protocol.Difference_Kind(kind)] = map[string]*protocol.Difference{}
	}
	for _, difference := range differences {
		require.NotContains(t, byKind[difference.Kind], difference.Path)
		byKind[difference.Kind][difference.Path] = difference
	}
	oldContent, content := describeContent(old), describeContent(selectSubtree(m.getCurrent(), root))
	sources := map[string]string{root: root}
	for _, current := range slices.Sorted(maps.Keys(content)) {
		if byKind[protocol.Difference_ADDED][current] != nil {
			continue
		}
		source := path.Join(sources[path.Dir(current)], path.Base(current))
		if renamed := byKind[protocol.Difference_RENAMED][current]; renamed != nil {
			source = renamed.OldPath
			require.Equal(t, old[source].GetInode(), m.getCurrent()[current].Inode)
		}
		require.Contains(t, oldContent, source, "source of %s in %v", current, differences)
		require.NotContains(t, byKind[protocol.Difference_REMOVED], source)
		require.Equal(t, oldContent[source] != content[current], byKind[protocol.Difference_MODIFIED][current] != nil)
		sources[current] = source
		delete(oldContent, source)
	}
	for unused := range oldContent {
		for byKind[protocol.Difference_REMOVED][unused] == nil {
			require.NotEqual(t, root, unused, "a removal is missing in %v", differences)
			unused = path.Dir(unused)
		}
	}
}
