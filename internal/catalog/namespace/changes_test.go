package namespace

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// newReader returns the context of a user who has only grants.
func (f *fixture) newReader(name string, grants ...*protocol.Grant) context.Context {
	peer, err := accesstest.AddWriter(f.options.Database, name)
	require.NoError(f.t, err)
	f.setGrant(name, protocol.Grant_NONE, "/")
	for _, grant := range grants {
		f.setGrant(name, grant.Level, grant.Path)
	}
	return rpc.WithPeer(f.t.Context(), peer)
}

// readChanges returns every page from request on.
func (f *fixture) readChanges(
	ctx context.Context, request *protocol.ListChangesRequest,
) (changes []*protocol.Change, err error) {
	for {
		page, err := f.ListChanges(ctx, request)
		if changes = append(changes, page.GetChanges()...); err != nil || page.Position >= page.EndPosition {
			return changes, err
		}
		request = &protocol.ListChangesRequest{Path: request.Path, AfterPosition: &page.Position}
	}
}

// describeLog returns one line for each retained change of path. A recursive change ends with a slash.
func (f *fixture) describeLog(ctx context.Context, path string) (lines []string) {
	f.t.Helper()
	changes, err := f.readChanges(ctx, &protocol.ListChangesRequest{Path: path})
	require.NoError(f.t, err)
	for _, change := range changes {
		line := strings.Join(strings.Fields(fmt.Sprintln(change.User, change.Kind, change.OldPath, change.Path)), " ")
		if change.IsRecursive {
			line += "/"
		}
		lines = append(lines, line)
	}
	return lines
}

func (f *fixture) getLogEnd() *uint64 {
	return new(protocol.GetRevisionEnd(query(f, state.Reader.Revision)))
}

func TestLogHasOneChangeForEachEffect(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newCreate("/show/shot/a", 1))
	alice.requireCommit(newPatch(file.Path, file, 2), newSetAttributes(file.Path, &protocol.AttributeChanges{}))
	alice.requireRefusal(errcode.NotFound, newCreate("/show/shot/refused", 1), newRemove("/missing", false))
	alice.requireCommit(withForce(newMakeDirectory("/show")), withForce(newRename(file.Path, file.Path)))
	alice.requireCommit(newCreate("/tmp", 3), withForce(newRename("/tmp", file.Path)))
	alice.requireCommit(newRename("/show", "/film"))
	alice.cloneDirectory(&protocol.CloneDirectoryRequest{Attempt: alice.newAttempt(), SourcePath: "/film", Path: "/show"})
	alice.requireCommit(newRemove("/show", true), newRestore("/show", 0))

	require.Equal(t, []string{
		"alice ADDED /show", "alice ADDED /show/shot", "alice ADDED /show/shot/a", "alice MODIFIED /show/shot/a",
		"alice ATTRIBUTES /show/shot/a", "alice ADDED /tmp", "alice RENAMED /tmp /show/shot/a",
		"alice RENAMED /show /film/", "alice ADDED /show/", "alice REMOVED /show/", "alice ADDED /show/",
	}, alice.describeLog(alice.ctx, "/"))
	require.Equal(t, []string{
		"alice ADDED /show/shot", "alice ADDED /show/shot/a", "alice MODIFIED /show/shot/a",
		"alice ATTRIBUTES /show/shot/a", "alice MODIFIED /show/shot/a",
		"alice REMOVED /show/shot/", "alice ADDED /show/shot/", "alice REMOVED /show/shot/", "alice ADDED /show/shot/",
	}, alice.describeLog(alice.ctx, "/show/shot"))
	require.Empty(t, alice.describeLog(alice.ctx, "/film/other"))
}

func TestMergeIsLoggedOnceForEachUser(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newClient("bob")
	file := alice.requireCommit(newCreate("/a", 1))
	_, _, err := alice.CommitPatches(alice.ctx, alice.newCommit(newPatch("/a", file, 2)), []Patch{
		{Attempt: bob.newAttempt(), User: "bob"}, {Attempt: bob.newAttempt(), User: "bob"},
		{Attempt: alice.newAttempt(), User: "alice"},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"alice ADDED /a", "bob MODIFIED /a", "alice MODIFIED /a"}, alice.describeLog(bob.ctx, "/a"))
}

func TestLogNeedsAGrantForThePathThenAndNow(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newReader("bob", &protocol.Grant{Path: "/public", Level: readLevel})
	alice.requireCommit(newCreate("/public/d/withdrawn", 1), newCreate("/public/d/deleted", 1), newCreate("/secret/a", 1))
	alice.requireCommit(newRemove("/public/d/deleted", false), newRename("/secret/a", "/public/released"))
	alice.requireCommit(newRename("/public/d", "/secret/d"))

	require.Equal(t, []string{"alice ADDED /public", "alice ADDED /public/released", "alice REMOVED /public/d/"},
		alice.describeLog(bob, "/"))
	_, err := alice.ListChanges(bob, &protocol.ListChangesRequest{Path: "/secret"})
	require.ErrorIs(t, err, errcode.PermissionDenied)
}

func TestLargeCommitsSpanRecordsPagesAndIndexRanges(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	const fileCount = pageEntryCount + 100
	deepPath := "/deep" + strings.Repeat("/d", 20)
	paths := alice.createFiles("/frames", fileCount)
	alice.requireCommit(newCreate(deepPath+"/f", 1))
	alice.createFiles("/other", 200)
	alice.requireCommit(newRename("/deep", "/moved"))
	require.NoError(t, alice.indexChanges(alice.ctx, rangeBounds{minChangeCount: 1, maxPostingCount: 1000}))
	require.Greater(t, countRows(alice.fixture, changeIndex), indexBucketCount)
	alice.requireCommit(newCreate("/frames/last", 1))

	changes, err := alice.readChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/frames"})
	require.NoError(t, err)
	require.Len(t, changes, fileCount+2)
	for index, path := range paths {
		require.Equal(t, path, changes[index+1].Path)
	}
	require.Equal(t,
		[]string{"alice ADDED " + deepPath, "alice ADDED " + deepPath + "/f", "alice REMOVED " + deepPath + "/"},
		alice.describeLog(alice.ctx, deepPath))
	alice.requireNoLeak()
}

func TestIndexedLogOfOneShotReadsNoOtherRecord(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	for index := range 2000 {
		alice.requireCommit(newCreate(fmt.Sprintf("/show/shot-%d/%d", index%200, index), 1))
	}
	require.NoError(t, alice.indexChanges(alice.ctx, defaultRangeBounds))
	alice.readLocal(func(reader state.Reader) {
		filter, err := newChangeFilter(newInodePaths(reader), loadCallerPermissions(reader, alice.newCaller(alice.ctx)),
			"/show/shot-7")
		require.NoError(t, err)
		recordCount := 0
		countRecord := func(row any, _ int) bool {
			if _, isRecord := row.(*catalogpb.ChangeRecord); isRecord {
				recordCount++
			}
			return true
		}
		state.RunMetered(reader, countRecord, func() {
			require.Len(t, readChangePage(reader, filter, 0, math.MaxInt64).Changes, 11)
		})
		require.Equal(t, 10, recordCount)
	})
}

func TestStartThatTheLogHasPassedIsRefused(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	beforeFirst, startTime := alice.getLogEnd(), time.Now().UnixNano()
	alice.requireCommit(newCreate("/a", 1))
	afterFirst := alice.getLogEnd()
	alice.advanceEpochs(retentionEpochs, alice)
	require.Len(t, alice.describeLog(alice.ctx, "/"), 1, "the log covers the retention period")
	second := alice.requireCommit(newCreate("/b", 1))
	alice.advanceEpochs(purgeEpochs-retentionEpochs, alice)

	for _, request := range []*protocol.ListChangesRequest{{AfterPosition: beforeFirst}, {SinceTime: &startTime}} {
		request.Path = "/"
		_, err := alice.ListChanges(alice.ctx, request)
		require.ErrorIs(t, err, errcode.Conflict)
		require.ErrorContains(t, err, "too old")
	}
	for _, request := range []*protocol.ListChangesRequest{
		{}, {AfterPosition: afterFirst}, {SinceTime: &second.CommitTime},
	} {
		request.Path = "/"
		changes, err := alice.readChanges(alice.ctx, request)
		require.NoError(t, err)
		require.Len(t, changes, 1)
	}
	future := protocol.GetRevisionEnd(1 << 30)
	_, err := alice.ListChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/", AfterPosition: &future})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestTimeSearchMissesNoChangeWhenTheClockGoesBack(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	for index, seconds := range []int64{100, 200, 190, 10, 300} {
		caller := alice.newCaller(alice.ctx)
		caller.Time = seconds * 1e9
		_, err := alice.proposeCommit(alice.ctx,
			&catalogpb.Commit{Caller: caller, Request: alice.newCommit(newCreate(fmt.Sprint("/", index), 1))})
		require.NoError(t, err)
	}
	for since, expected := range map[int64][]int64{
		0: {100, 200, 200, 10, 300}, 195: {200, 200, 10, 300}, 201: {300}, 301: nil,
	} {
		changes, err := alice.readChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/", SinceTime: new(since * 1e9)})
		require.NoError(t, err)
		var times []int64
		for _, change := range changes {
			times = append(times, change.Time/1e9)
		}
		require.Equal(t, expected, times)
	}
}

func TestCursorOfAnUndoneCommitIsRefusedAfterARestore(t *testing.T) {
	f := newFixture(t)
	f.newClient("alice").requireCommit(newCreate("/saved", 1))
	revision := query(f, state.Reader.Revision)
	f.machine.Rewrite(revision+block.RevisionStride, func(tx *state.Tx) { SkipEras(tx, 1) })
	alice := f.newClient("alice")
	alice.requireCommit(newCreate("/later", 1))

	request := &protocol.ListChangesRequest{Path: "/", AfterPosition: new(protocol.GetRevisionEnd(revision))}
	changes, err := f.readChanges(alice.ctx, request)
	require.NoError(t, err)
	require.Len(t, changes, 1)
	*request.AfterPosition = protocol.GetRevisionEnd(revision + 1)
	_, err = f.ListChanges(alice.ctx, request)
	require.ErrorIs(t, err, errcode.Conflict)
}

func TestLogStartsAtLevel3(t *testing.T) {
	alice := newFixtureAtLevel(t, feature.Level2).newClient("alice")
	file := alice.requireCommit(newCreate("/d/deleted", 1), newCreate("/d/a", 1))
	file = alice.requireCommit(newRemove("/d/deleted", false), newPatch(file.Path, file, 2))
	require.Zero(t, countRows(alice.fixture, changeRecords)+countRows(alice.fixture, pastEntries))
	_, err := alice.ListChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/"})
	require.ErrorContains(t, err, "the change log requires feature level 3")

	require.NoError(t, alice.options.Database.RaiseLevel(alice.ctx, feature.Level3))
	revision := query(alice.fixture, state.Reader.Revision)
	alice.requireCommit(newPatch(file.Path, file, 3), newRestore("/d/deleted", 0), newRename("/d", "/e"))
	require.Equal(t, []string{"alice MODIFIED /d/a", "alice ADDED /d/deleted", "alice RENAMED /d /e/"},
		alice.describeLog(alice.ctx, "/"))
	alice.readLocal(func(reader state.Reader) {
		_, past := findPastDescendant(reader, rootInode, []string{"d", "a"}, revision)
		require.Equal(t, file.Version, past.Version)
	})
	alice.requireNoLeak()
}

func TestLargePastEntriesCountAsTheirWritersMetadata(t *testing.T) {
	alice := newFixture(t, "user_metadata_limit=100KiB").newClient("alice")
	alice.requireCommit(newCreate("/a", 1), newSetAttribute("/a", 40<<10))
	alice.requireCommit(withForce(newCreate("/a", 2)))
	alice.requireRefusal(errcode.QuotaExceeded, withForce(newCreate("/a", 3)))
	alice.requireCommit(newRemove("/a", false))
	alice.requireExactUserUsage()
	alice.requireNoLeak()
	alice.requireExactUserUsage()
}

func TestRenameThatChangesNestedGrantsIsARemovalAndAnAddition(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	bob := alice.newReader("bob", &protocol.Grant{Path: "/", Level: readLevel}, &protocol.Grant{Path: "/a/secret"})
	alice.requireCommit(newCreate("/a/secret", 1))
	alice.requireCommit(newRename("/a", "/b"))
	require.Equal(t, []string{"alice ADDED /a", "alice REMOVED /a/", "alice ADDED /b/"}, alice.describeLog(bob, "/"))
}

func TestProjectedRemovalDescribesTheEntryBeforeItsCommit(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/show/a", 1))
	alice.requireCommit(newRename("/show", "/film"), newRemove("/film/a", false))
	require.Equal(t, []string{"alice ADDED /show/a", "alice REMOVED /show/a"}, alice.describeLog(alice.ctx, "/show/a"))
}

func TestPastLocationsOmitTheTimeInTheTrash(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file, directory := alice.requireCommit(newCreate("/a", 1)), alice.requireCommit(newMakeDirectory("/d"))
	alice.requireCommit(newRemove("/a", false), newRemove("/d", false))
	deletedRevision := query(alice.fixture, state.Reader.Revision)
	alice.requireCommit(newRestore("/a", 0), newRestore("/d", 0))
	alice.readLocal(func(reader state.Reader) {
		for _, entry := range []*protocol.FileInfo{file, directory} {
			require.Equal(t, entry.Path, findPastPath(reader, entry.Inode, deletedRevision-1))
			require.Equal(t, "(no location)", findPastPath(reader, entry.Inode, deletedRevision))
			require.Equal(t, entry.Path, findPastPath(reader, entry.Inode, deletedRevision+1))
		}
	})
}

func TestPastEntriesOfADirectoryHaveItsTimesToTheSecond(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	var revisions []uint64
	for index, milliseconds := range []int64{1000, 2100, 2900, 3000} {
		caller := alice.newCaller(alice.ctx)
		caller.Time = milliseconds * 1e6
		_, err := alice.proposeCommit(alice.ctx,
			&catalogpb.Commit{Caller: caller, Request: alice.newCommit(newCreate(fmt.Sprint("/d/", index), 1))})
		require.NoError(t, err)
		revisions = append(revisions, query(alice.fixture, state.Reader.Revision))
	}
	alice.readLocal(func(reader state.Reader) {
		for index, expected := range []int64{1000, 2900, 2900, 3000} {
			require.Equal(t, expected, findPastEntry(reader, newEntryKey(rootInode, "d"), revisions[index]).ModifiedTime/1e6)
		}
	})
}

func TestTimeBeforeTheLastCommitOfLevel2IsRefused(t *testing.T) {
	alice := newFixtureAtLevel(t, feature.Level2).newClient("alice")
	lastTime := alice.requireCommit(newCreate("/a", 1)).CommitTime
	require.NoError(t, alice.options.Database.RaiseLevel(alice.ctx, feature.Level3))
	// Their audit records have a path, and are no commits.
	alice.createSnapshot("/", "upgraded")
	require.NoError(t, alice.removeSnapshot("/", "upgraded"))
	for changeCount := range 2 {
		_, err := alice.ListChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/", SinceTime: &lastTime})
		require.ErrorIs(t, err, errcode.Conflict)
		require.ErrorContains(t, err, "upgrade finalize")
		changes, err := alice.readChanges(alice.ctx, &protocol.ListChangesRequest{Path: "/", SinceTime: new(lastTime + 1)})
		require.NoError(t, err)
		require.Len(t, changes, changeCount)
		alice.requireCommit(withForce(newCreate("/a", 2)))
	}
}
