package namespace

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// releaseEpochs suffices to release a removed snapshot if every lease renews in each epoch.
const releaseEpochs = 3

func (c *client) listSnapshotNames(request *protocol.ListSnapshotsRequest) (names []string) {
	for _, listed := range c.listSnapshots(request) {
		names = append(names, listed.Path+"@"+listed.Name)
	}
	return names
}

func (c *client) listViewPaths(view *protocol.View, directory string) []string {
	return slices.Sorted(maps.Keys(c.readView(c.ctx, view, directory, treeCopy{})))
}

func (c *client) lookUpInView(view *protocol.View, path string) error {
	_, err := c.Lookup(c.ctx, &protocol.LookupRequest{Path: path, View: view})
	return err
}

func (c *client) getCurrentView() *protocol.View {
	return &protocol.View{Revision: query(c.fixture, state.Reader.Revision)}
}

func (c *client) rollBack(view *protocol.View, path string) error {
	return c.cloneDirectory(&protocol.CloneDirectoryRequest{
		Attempt: c.newAttempt(), SourcePath: path, Path: path, View: view, ReplacesDirectory: true,
	}).Refusal.Decode()
}

// newRestrictedClient returns a client who may only read readablePath.
func (f *fixture) newRestrictedClient(user, readablePath string) *client {
	restricted := f.newClient(user)
	f.setGrant(user, protocol.Grant_NONE, "/")
	f.setGrant(user, readLevel, readablePath)
	return restricted
}

// countReadRows returns the number of rows that read decodes.
func (f *fixture) countReadRows(read func(state.Reader)) (rowCount int) {
	f.readLocal(func(reader state.Reader) {
		state.RunMetered(reader, func(any, int) bool {
			rowCount++
			return true
		}, func() { read(reader) })
	})
	return rowCount
}

func TestSnapshotsNeedFeatureLevel3(t *testing.T) {
	alice := newFixtureAtLevel(t, feature.Level2).newClient("alice")
	old := alice.requireCommit(newCreate("/d/a", 1))
	superseded := alice.requireCommit(newCreate("/d/b", 1))
	alice.requireCommit(withForce(newCreate("/d/b", 2)))
	_, err := alice.tryCreateSnapshot("/d", "s", 0)
	require.ErrorContains(t, err, "requires feature level 3")
	_, err = alice.OpenView(alice.ctx, &protocol.OpenViewRequest{Time: time.Now().UnixNano()})
	require.ErrorContains(t, err, "requires feature level 3")

	require.NoError(t, alice.options.Database.RaiseLevel(alice.ctx, feature.Level3))
	_, err = alice.OpenView(alice.ctx, &protocol.OpenViewRequest{Time: old.CommitTime})
	require.ErrorContains(t, err, "upgrade finalize")
	view := alice.createSnapshot("/d", "s")
	alice.requireCommit(newRemove("/d", true))
	alice.advanceEpochs(purgeEpochs+1, alice)
	require.Equal(t, []string{"/d/a", "/d/b"}, alice.listViewPaths(view, "/d"))
	require.False(t, alice.isPurged(old))
	require.True(t, alice.isPurged(superseded))
}

func TestSnapshotNamesFollowRenamesAndOutlastTheirDirectory(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/show/shot/d/a", 1))
	alice.createSnapshot("/show", "s")
	first := alice.createSnapshot("/show/shot", "s")
	alice.requireCommit(newRename("/show/shot", "/archive/shot"), newRename("/archive", "/old"))
	require.Equal(t, []string{"/show/shot/d", "/show/shot/d/a"}, alice.listViewPaths(first, "/show/shot"))
	require.NoError(t, alice.rollBack(&protocol.View{Snapshot: first.Snapshot, Path: "/old/shot"}, "/old/shot"))
	_, err := alice.tryCreateSnapshot("/old/shot", "s", 0)
	require.ErrorIs(t, err, errcode.Conflict)
	alice.createSnapshot("/old/shot", "t")
	alice.requireCommit(newRemove("/old", true))
	alice.advanceEpochs(purgeEpochs+1, alice)

	_, err = alice.tryCreateSnapshot("/old/shot", "u", 0)
	require.ErrorIs(t, err, errcode.NotFound)
	require.Equal(t, []string{"/old/shot@s", "/old/shot@t", "/show@s"},
		alice.listSnapshotNames(&protocol.ListSnapshotsRequest{Path: "/"}))
	require.Equal(t, []string{"/show@s"},
		alice.listSnapshotNames(&protocol.ListSnapshotsRequest{Path: "/show/absent", SelectsAncestors: true}))
	view, err := alice.openSnapshot("/old/shot/d/a", "s")
	require.NoError(t, err)
	require.Equal(t, first.Snapshot, view.Snapshot)
	require.ErrorIs(t, alice.lookUpInView(view, "/old"), errcode.NotFound)
	require.ErrorIs(t, alice.removeSnapshot("/old/shot/d", "s"), errcode.NotFound)
	for _, listed := range alice.listSnapshots(&protocol.ListSnapshotsRequest{Path: "/"}) {
		require.NoError(t, alice.removeSnapshot(listed.Path, listed.Name))
	}
	alice.requireNoLeak()
}

func TestRepeatedCreationOfASnapshotHasOneEffect(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	request := &protocol.CreateSnapshotRequest{Attempt: alice.newAttempt(), Path: "/", Name: "s"}
	first, err := alice.CreateSnapshot(alice.ctx, request)
	require.NoError(t, err)
	require.NoError(t, alice.removeSnapshot("/", "s"))
	repeated, err := alice.CreateSnapshot(alice.ctx, request)
	require.NoError(t, err)
	requireEqualMessages(t, first, repeated)
	require.Empty(t, alice.listSnapshots(&protocol.ListSnapshotsRequest{Path: "/"}))
}

func TestListingsOfSnapshotsSpanPages(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	const count = pageEntryCount + 10
	alice.createFiles("/d/e", count)
	view := alice.createSnapshot("/d", "first")
	alice.createFiles("/d/later", maxExaminedChangeCount+1)
	expected := []string{"/d@first"}
	for index := range count {
		path := []string{"/d", "/d/e", "/d/later"}[index*3/count]
		_, err := alice.tryCreateSnapshot(path, fmt.Sprint(index), 0)
		require.NoError(t, err)
		expected = append(expected, fmt.Sprint(path, "@", index))
	}
	require.Equal(t, expected, alice.listSnapshotNames(&protocol.ListSnapshotsRequest{Path: "/"}))
	require.Len(t, alice.listViewPaths(view, "/d"), count+1)
}

func TestRemovedSnapshotWaitsForEveryLeaseAndPin(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	reader := alice.newClient("reader")
	file := alice.requireCommit(newCreate("/d/a", 1))
	view := alice.createSnapshot("/d", "s")
	alice.requireCommit(newRemove("/d", true))
	alice.advanceEpochs(purgeEpochs+1, alice, reader)
	require.NoError(t, alice.removeSnapshot("/d", "s"))
	alice.advanceEpochs(purgeEpochs, alice)
	require.False(t, alice.isPurged(file), "a lease that may have opened the snapshot has not renewed")

	reader.pinnedVersions = []uint64{view.Snapshot}
	alice.advanceEpochs(purgeEpochs, alice, reader)
	require.Equal(t, []string{"/d/a"}, reader.listViewPaths(view, "/d"))
	reader.pinnedVersions = nil
	alice.advanceEpochs(releaseEpochs+1, alice, reader)
	require.ErrorIs(t, reader.lookUpInView(view, "/d"), errcode.Stale)
	alice.requireEmptyNamespace()
}

// Promise 4 counts from the removal, and includes no second retention period.
func TestSnapshotExpiresAfterItsLifetimeAndReleasesItsDataAtOnce(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newCreate("/d/a", 1))
	_, err := alice.tryCreateSnapshot("/d", "s", 10*time.Minute)
	require.NoError(t, err)
	alice.requireCommit(newRemove("/d", true))
	alice.advanceEpochs(10, alice)
	_, err = alice.openSnapshot("/d", "s")
	require.NoError(t, err)
	alice.advanceEpochs(1, alice)
	_, err = alice.openSnapshot("/d", "s")
	require.ErrorIs(t, err, errcode.NotFound)
	alice.advanceEpochs(releaseEpochs, alice)
	require.True(t, alice.isPurged(file))
}

func TestSearchForAHolderContinuesInLaterTasks(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	held := alice.requireCommit(newCreate("/held/d/a", 1))
	unheld := alice.requireCommit(newCreate("/0/b", 1))
	view := alice.createSnapshot("/held", "s")
	alice.requireCommit(newRename("/held/d", "/0/d"))
	const renameCount = 3 * maxWalkCount
	for index := range renameCount {
		alice.requireCommit(newRename(fmt.Sprint("/", index), fmt.Sprint("/", index+1)))
	}
	alice.requireCommit(newRemove(fmt.Sprint("/", renameCount), true))
	require.Equal(t, 2, alice.purgePath("/"))
	alice.advanceEpochs(releaseEpochs, alice)
	require.False(t, alice.isPurged(unheld), "one task has examined every chain of ancestors")
	alice.advanceEpochs(renameCount, alice)
	require.True(t, alice.isPurged(unheld))
	require.False(t, alice.isPurged(held))
	require.Equal(t, []string{"/held/d", "/held/d/a"}, alice.listViewPaths(view, "/held"))
	require.NoError(t, alice.removeSnapshot("/held", "s"))
	alice.advanceEpochs(renameCount, alice)
	alice.requireNoLeak()
}

func TestReadsOfThePastNeedGrantsThenAndNow(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newRestrictedClient("bob", "/show/public")
	alice.requireCommit(newCreate("/show/public/hidden-later", 1), newCreate("/show/public/kept", 1),
		newCreate("/show/secret/published-later", 1), newCreate("/show/secret/d/deleted", 1))
	snapshot, past := alice.createSnapshot("/show", "s"), alice.getCurrentView()
	moved := alice.createSnapshot("/show/secret/d", "moved")
	alice.requireCommit(newRename("/show/public/hidden-later", "/show/secret/a"),
		newRemove("/show/secret/d/deleted", false),
		newRename("/show/secret/published-later", "/show/public/b"), newRename("/show/secret/d", "/show/public/d"))

	require.Equal(t, []string{"/show/public", "/show/public/hidden-later", "/show/public/kept"},
		bob.listViewPaths(snapshot, "/show"))
	require.Equal(t, []string{"/show/public", "/show/public/kept"}, bob.listViewPaths(past, "/show"))
	for _, path := range []string{"/show/secret/published-later", "/show/secret/absent"} {
		require.ErrorIs(t, bob.lookUpInView(snapshot, path), errcode.PermissionDenied)
		require.ErrorIs(t, bob.lookUpInView(past, path), errcode.PermissionDenied)
	}
	require.ErrorIs(t, bob.lookUpInView(past, "/show/public/hidden-later"), errcode.PermissionDenied)
	require.Equal(t, []string{"ADDED /show/public/b", "ADDED /show/public/d", "REMOVED /show/public/hidden-later"},
		formatDifferences(bob.readDiff(snapshot, "/show", nil, defaultDiffBounds)))

	// A move publishes no snapshot, and the path in a view is only a name.
	require.Equal(t, []string{"/show@s"}, bob.listSnapshotNames(&protocol.ListSnapshotsRequest{Path: "/"}))
	renamed := &protocol.View{Snapshot: moved.Snapshot, Path: "/show/public/d"}
	require.ErrorIs(t, bob.lookUpInView(renamed, "/show/public/d/deleted"), errcode.PermissionDenied)
	bob.pinnedVersions = []uint64{snapshot.Snapshot, moved.Snapshot}
	require.Equal(t, []uint64{moved.Snapshot}, bob.renewLease(&protocol.RenewLeaseRequest{}).RejectedPins)

	require.ErrorIs(t, bob.rollBack(snapshot, "/show/public"), errcode.PermissionDenied)
	alice.setGrant("bob", writeLevel, "/show/public")
	require.ErrorIs(t, bob.rollBack(past, "/show/public"), errcode.PermissionDenied)
	require.NoError(t, bob.rollBack(snapshot, "/show/public"))
	require.ErrorIs(t, bob.removeSnapshot("/show", "s"), errcode.PermissionDenied)
}

func TestReadersSnapshotsMustExpireAndAreLimited(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.setSettings("reader_snapshot_limit=100")
	bob := alice.newRestrictedClient("bob", "/d")
	createAsReader := func(path, name string, lifetime time.Duration) error {
		_, err := bob.tryCreateSnapshot(path, name, lifetime)
		return err
	}
	alice.requireCommit(newCreate("/d/a", 101))
	require.ErrorIs(t, createAsReader("/", "s", time.Hour), errcode.PermissionDenied)
	require.ErrorIs(t, createAsReader("/d", "s", 0), errcode.PermissionDenied)
	require.ErrorIs(t, createAsReader("/d", "s", maxReaderSnapshotLifetime+1), errcode.PermissionDenied)
	alice.createSnapshot("/", "by-writer")
	require.NoError(t, createAsReader("/d", "s", maxReaderSnapshotLifetime))
	alice.requireCommit(newRemove("/d/a", false))
	alice.advanceEpochs(purgeEpochs, alice, bob)
	require.NoError(t, createAsReader("/d", "t", time.Hour), "a writer's snapshot holds the data too")

	require.NoError(t, alice.removeSnapshot("/", "by-writer"))
	alice.advanceEpochs(releaseEpochs, alice, bob)
	require.ErrorContains(t, createAsReader("/d", "u", time.Hour), "reader_snapshot_limit")
	require.ErrorIs(t, alice.removeSnapshot("/d", "s"), errcode.PermissionDenied)
	administrator := alice.newAdministrator()
	require.NoError(t, administrator.removeSnapshot("/d", "s"))
	alice.advanceEpochs(releaseEpochs, alice, bob, administrator)
	require.NoError(t, createAsReader("/d", "u", time.Hour))
}

func (f *fixture) newAdministrator() *client {
	return f.openClient(rpc.WithPeer(f.t.Context(), rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}))
}

func TestHeldBytesCountWhatWasDisplacedAndBoundAQuota(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	file := alice.requireCommit(newCreate("/home/a", 500))
	patchFile := func(uploadedBytes uint64) {
		file = alice.requireCommit(withUploadedBytes(uploadedBytes, newPatch(file.Path, file, 500)))
		alice.advanceEpochs(purgeEpochs, alice)
	}
	requireHeldBytes := func(expected uint64) {
		t.Helper()
		require.Equal(t, expected, query(alice.fixture, GetSnapshotBytes))
		require.EqualValues(t, expected, alice.getRetainedBytes())
	}
	alice.createSnapshot("/", "first")
	patchFile(3)
	requireHeldBytes(3)
	patchFile(4)
	requireHeldBytes(7)
	alice.createSnapshot("/home", "second")
	patchFile(10)
	requireHeldBytes(17)
	require.NoError(t, alice.removeSnapshot("/home", "second"))
	alice.advanceEpochs(releaseEpochs, alice)
	requireHeldBytes(17)
	patchFile(500)
	requireHeldBytes(500)

	for index := range 10 {
		alice.createSnapshot("/home", fmt.Sprint(index))
		patchFile(500)
	}
	require.Zero(t, alice.purgePath("/home"))
	refusal := alice.requireRefusal(errcode.QuotaExceeded, newPatch(file.Path, file, 500)).Refusal
	require.ErrorContains(t, refusal.Decode(), "Snapshots hold")
	require.NoError(t, alice.removeSnapshot("/", "first"))
	alice.advanceEpochs(releaseEpochs, alice)
	patchFile(1)
}

func TestScheduleRotatesOnlyItsOwnSnapshots(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	schedule := func(user *client, interval time.Duration, keepCount uint32) error {
		result, err := user.ScheduleSnapshots(user.ctx, &protocol.ScheduleSnapshotsRequest{
			Attempt:  user.newAttempt(),
			Schedule: &protocol.SnapshotSchedule{Path: "/d", Interval: int64(interval), KeepCount: keepCount},
		})
		require.NoError(t, err)
		return result.Refusal.Decode()
	}
	now := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)
	passTime := func(elapsed time.Duration, epochCount int) []string {
		now = now.Add(elapsed)
		alice.advanceEpochs(epochCount, alice)
		require.NoError(t, alice.runDueSchedules(alice.ctx, func() time.Time { return now }))
		return alice.listSnapshotNames(&protocol.ListSnapshotsRequest{Path: "/"})
	}
	require.ErrorIs(t, schedule(alice, 10*time.Minute, 2), errcode.NotFound)
	alice.requireCommit(newMakeDirectory("/d"))
	require.ErrorIs(t, schedule(alice.newRestrictedClient("bob", "/d"), time.Hour, 1), errcode.PermissionDenied)
	manual := alice.createSnapshot("/d", "manual")
	require.NoError(t, schedule(alice, 10*time.Minute, 2))
	require.ErrorIs(t, schedule(alice.newClient("carol"), time.Hour, 1), errcode.PermissionDenied)

	first := []string{"/d@manual", "/d@auto-2026-03-01T00.00.00Z"}
	require.Equal(t, first, passTime(0, 0))
	require.Equal(t, first, passTime(10*time.Minute, 4), "the clock has jumped")
	require.Len(t, passTime(0, 1), 3)
	require.Len(t, passTime(9*time.Minute, 9), 3)
	require.NoError(t, alice.rollBack(manual, "/d"))
	last := []string{"/d@manual", "/d@auto-2026-03-01T00.10.00Z", "/d@auto-2026-03-01T00.20.00Z"}
	require.Equal(t, last, passTime(time.Minute, 1))

	alice.requireCommit(newRemove("/d", true))
	require.Equal(t, last, passTime(10*time.Minute, 10), "rotation has continued without a directory")
	page, err := alice.ListSnapshotSchedules(alice.ctx, &protocol.ListSnapshotsRequest{Path: "/d"})
	require.NoError(t, err)
	require.Contains(t, page.Schedules[0].LastError, "does not exist")
	require.NoError(t, schedule(alice, 0, 0))
	require.ErrorIs(t, schedule(alice, 0, 0), errcode.NotFound)
}

func TestRollbackRespectsQuotasAndPurges(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	alice.requireCommit(newCreate("/home/d/a", 900))
	snapshot, past := alice.createSnapshot("/home", "s"), alice.getCurrentView()
	require.NoError(t, alice.rollBack(snapshot, "/home"), "the replaced directory still counts")
	alice.requireCommit(newRemove("/home/d/a", false), newCreate("/home/b", 200))
	require.ErrorIs(t, alice.rollBack(snapshot, "/home/d"), errcode.QuotaExceeded)
	require.Equal(t, 2, alice.purgePath("/home"))
	require.ErrorContains(t, alice.rollBack(past, "/home"), "purged")
	require.NoError(t, alice.rollBack(snapshot, "/home"))
	alice.requireRefusal(errcode.QuotaExceeded, newCreate("/home/b", 101))
	alice.requireCommit(newCreate("/home/b", 100))
	require.NoError(t, alice.removeSnapshot("/home", "s"))
	alice.requireNoLeak()
}

func TestPastIsReadInProportionToTheChanges(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	for index := range 10 {
		alice.createFiles(fmt.Sprint("/d/", index), 200)
	}
	hot := alice.requireCommit(newCreate("/hot/a", 1))
	for index := range 200 {
		if hot = alice.requireCommit(newPatch(hot.Path, hot, 1)); index == 100 {
			alice.createSnapshot("/hot", "s")
		}
	}
	view, _ := alice.openSnapshot("/hot", "s")
	require.Less(t, alice.countReadRows(func(reader state.Reader) {
		page, err := listViewDirectory(reader, loadAdminPermissions(reader), &protocol.ListRequest{Path: "/hot", View: view})
		require.NoError(t, err)
		require.Len(t, page.Files, 1)
	}), 20, "the listing has read each past entry of a name")

	view = alice.createSnapshot("/d", "s")
	alice.requireCommit(newCreate("/d/3/added", 1), newRename("/d/5", "/d/renamed"))
	countDiffRows := func() int {
		return alice.countReadRows(func(reader state.Reader) {
			request := &protocol.DiffTreesRequest{View: view, OldPath: "/d", Path: "/d"}
			page, err := readDiffPage(reader, loadAdminPermissions(reader), request, defaultDiffBounds)
			require.NoError(t, err)
			require.Equal(t, []string{"ADDED /d/3/added", "RENAMED /d/renamed /d/5"}, formatDifferences(page.Differences))
		})
	}
	require.Less(t, countDiffRows(), 50)
	alice.advanceEpochs(purgeEpochs, alice)
	require.Less(t, countDiffRows(), 2*200+50, "beyond the log, only the two changed directories are read")
}

func TestRowThatStartsAndEndsInOneCommitIsNotKept(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newMakeDirectory("/d"))
	view := alice.createSnapshot("/d", "s")
	pastEntryCount := countRows(alice.fixture, pastEntries)
	alice.requireCommit(newCreate("/d/a", 1), newRename("/d/a", "/d/b"), newRemove("/d/b", false))
	require.Empty(t, alice.listViewPaths(view, "/d"))
	require.Zero(t, countRows(alice.fixture, pastLocations))
	require.Equal(t, pastEntryCount+1, countRows(alice.fixture, pastEntries), "only the entry of /d has ended")
}

func TestVersionThatASnapshotReleasesWaitsForItsPinAndForTheMark(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newCreate("/d/a", 1))
	alice.createSnapshot("/d", "s")
	alice.requireCommit(newRemove("/d/a", false))
	alice.advanceEpochs(purgeEpochs, alice)
	alice.pinnedVersions = []uint64{file.Version}
	require.NoError(t, alice.removeSnapshot("/d", "s"))
	alice.advanceEpochs(purgeEpochs, alice)
	require.False(t, alice.isPurged(file))

	var markRevision, cycle uint64
	beginCycle := state.NewCommand[protocol.Empty, protocol.Empty](251, "BeginCycle")
	beginCycle.Register(alice.machine, func(tx *state.Tx, empty *protocol.Empty) (*protocol.Empty, error) {
		markRevision, cycle = tx.Revision(), FreezeDirty(tx)
		SetMarkingRevision(tx, markRevision)
		return empty, nil
	})
	_, err := beginCycle.Propose(alice.ctx, alice.options.Database, &protocol.Empty{})
	require.NoError(t, err)
	alice.pinnedVersions = nil
	alice.advanceEpochs(1, alice)
	require.True(t, alice.isPurged(file))
	alice.readLocal(func(reader state.Reader) {
		roots := slices.Collect(ScanVersions(reader, VersionKey{}))
		require.True(t, len(roots) == 1 && roots[0].IsRootAt(markRevision), "R8")
		require.Len(t, slices.Collect(ScanDirty(reader, cycle+1, 0)), 1)
	})
}

func TestSnapshotHoldsWhatChangesAfterItsDirectoryHasMovedOut(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newMakeDirectory("/out"), newCreate("/held/d/a", 1))
	view := alice.createSnapshot("/held", "s")
	alice.requireCommit(newRename("/held/d", "/out/d"))
	alice.requireCommit(withForce(newCreate("/out/d/a", 2)))
	alice.advanceEpochs(purgeEpochs, alice)
	require.Equal(t, []string{"/held/d", "/held/d/a"}, alice.listViewPaths(view, "/held"))
	require.False(t, alice.isPurged(file))
}

func TestDiffFindsAnOldChangeInADirectoryThatWasRestored(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/shot/d/a", 1))
	view := alice.createSnapshot("/shot", "s")
	alice.requireCommit(withForce(newCreate("/shot/d/a", 2)))
	alice.advanceEpochs(purgeEpochs, alice)
	// Merging moves /shot/d without changing its times.
	alice.requireCommit(newRemove("/shot", true))
	alice.requireCommit(newMakeDirectory("/shot"), newRestore("/shot", 0))
	alice.advanceEpochs(purgeEpochs+1, alice)
	require.Equal(t, []string{"MODIFIED /shot/d/a"},
		formatDifferences(alice.readDiff(view, "/shot/d", nil, defaultDiffBounds)))
}

// A version has one task that decides on it. A second one would find it purged, or charge it twice.
func TestVersionThatIsBothPurgedAndExpiredIsHeldOnce(t *testing.T) {
	for _, isScanStale := range []bool{false, true} {
		alice := newFixture(t).newClient("alice")
		alice.requireCommit(newCreate("/a", 1))
		alice.createSnapshot("/", "first")
		alice.requireCommit(withForce(newCreate("/a", 2)))
		if isScanStale {
			alice.log.beforePropose = func([]byte) error {
				alice.log.beforePropose = nil
				alice.advanceEpochs(purgeEpochs, alice)
				return nil
			}
		}
		require.Equal(t, !isScanStale, alice.purgePath("/") == 1)
		alice.advanceEpochs(releaseEpochs, alice)
		require.NoError(t, alice.removeSnapshot("/", "first"))
		alice.requireNoLeak()
	}
}
