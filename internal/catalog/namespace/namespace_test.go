package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// createFiles commits fileCount files in directory, and returns their paths in order.
func (c *client) createFiles(directory string, fileCount int) []string {
	paths := make([]string, fileCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("%s/%08d", directory, index)
	}
	for chunk := range slices.Chunk(paths, 1000) {
		var operations []*protocol.Operation
		for _, path := range chunk {
			operations = append(operations, newCreate(path, 1))
		}
		c.requireCommit(operations...)
	}
	return paths
}

func (c *client) listPaths(directory string) []string {
	var paths []string
	for _, file := range c.listPages(c.ListDirectory, directory) {
		paths = append(paths, file.Path)
	}
	return paths
}

func TestRenameOverFileContinuesHistory(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	original := alice.requireCommit(newCreate("/shot/scene", 1))
	temporary := newCreate("/shot/scene.tmp", 2)
	temporary.Attributes = &protocol.AttributeChanges{Mode: proto.Uint32(0o600), ModifiedTime: proto.Int64(7)}
	alice.requireCommit(temporary)

	alice.requireRefusal(errcode.Conflict, newRename("/shot/scene.tmp", "/shot/scene"))
	staleSource := withForce(newRename("/shot/scene.tmp", "/shot/scene"))
	staleSource.GetRename().SourceVersion = original.Version
	alice.requireRefusal(errcode.Conflict, staleSource)
	saved := alice.requireCommit(withVersion(original.Version, newRename("/shot/scene.tmp", "/shot/scene")))

	require.Equal(t, original.Inode, saved.Inode)
	require.EqualValues(t, 0o600, saved.Mode)
	require.EqualValues(t, 7, saved.ModifiedTime)
	require.Equal(t, []uint64{2, 1}, alice.listHistorySizes("/shot/scene"))
	require.Equal(t, []string{"/shot/scene"}, alice.listPaths("/shot"))
}

func TestHistoryKeepsAuthorAndTimeOfEachVersion(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	first := alice.requireCommit(newCreate("/a", 1))
	second := bob.requireCommit(newPatch("/a", first, 2))
	other := alice.requireCommit(newClone("/a", "/b", 0))

	require.Equal(t, []string{"alice", "bob"}, []string{second.Owner, second.Author})
	requireEqualMessages(t, first, alice.lookupFile("/a", first.Version))
	require.Nil(t, alice.lookupFile("/a", other.Version))
	require.Nil(t, alice.lookupFile("/b", first.Version))
}

func TestRestoreFileThenRestOfDeletedDirectory(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	first := alice.requireCommit(newCreate("/shot/cache/b", 3), newCreate("/shot/c", 4), newCreate("/shot/cache/a", 1))
	alice.requireCommit(newPatch(first.Path, first, 2))
	alice.requireRefusal(errcode.NotEmpty, newRemove("/shot", false))
	alice.requireCommit(newRemove("/shot", true))
	require.Nil(t, alice.lookupFile(first.Path, 0))
	requireEqualMessages(t, first, alice.lookupFile(first.Path, first.Version))

	alice.requireCommit(newRestore(first.Path, 0))
	require.Equal(t, []uint64{2, 2, 1}, alice.listHistorySizes(first.Path))
	require.Equal(t, []string{"/shot/cache"}, alice.listPaths("/shot"))

	notRecursive := newRestore("/shot", 0)
	notRecursive.GetRestore().Recursive = false
	alice.requireRefusal(errcode.IsDirectory, notRecursive)
	alice.requireRefusal(errcode.Conflict, newCreate("/shot/c", 5), newRestore("/shot", 0))
	alice.requireCommit(newRestore("/shot", 0))
	alice.advanceEpochs(purgeEpochs, alice)
	require.Equal(t, []string{"/shot/c", "/shot/cache"}, alice.listPaths("/shot"))
	require.Equal(t, []string{"/shot/cache/a", "/shot/cache/b"}, alice.listPaths("/shot/cache"))
	require.Equal(t, 3, countRows(alice.fixture, versionRoots))
}

func TestAttributesSurviveWritesAndClones(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	created := alice.requireCommit(newCreate("/a", 1))
	require.EqualValues(t, 0o644, created.Mode)
	changed := alice.requireCommit(
		newSetAttributes("/a", &protocol.AttributeChanges{
			Mode: proto.Uint32(0),
			SetExtendedAttributes: []*protocol.ExtendedAttribute{
				{Name: "user.c"}, {Name: "user.b"}, {Name: "user.a", Value: []byte("1")},
			},
		}),
		newSetAttributes("/a", &protocol.AttributeChanges{RemoveExtendedAttributes: []string{"user.b"}}))
	require.Equal(t, created.Version, changed.Version)
	alice.requireCommit(newPatch("/a", created, 2), newClone("/a", "/b", 0))

	clone := alice.lookupFile("/b", 0)
	require.Zero(t, clone.Mode)
	requireEqualMessages(t,
		&protocol.FileInfo{
			ExtendedAttributes: []*protocol.ExtendedAttribute{{Name: "user.a", Value: []byte("1")}, {Name: "user.c"}},
		},
		&protocol.FileInfo{ExtendedAttributes: clone.ExtendedAttributes})
	alice.requireRefusal(errcode.LimitExceeded, newSetAttributes("/a", &protocol.AttributeChanges{
		SetExtendedAttributes: []*protocol.ExtendedAttribute{
			{Name: "x", Value: make([]byte, limits.MaxExtendedAttributesSize-1)},
		},
	}))
}

func TestRootDirectoryIsPermanent(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireRefusal(errcode.InvalidArgument, newRemove("/", true))
	alice.requireRefusal(errcode.InvalidArgument, newRename("/", "/a"))
	alice.requireRefusal(errcode.InvalidArgument, newMakeDirectory("/a"), withForce(newRename("/a", "/")))
	alice.requireRefusal(errcode.IsDirectory, withForce(newCreate("/", 1)))
	alice.requireRefusal(errcode.NotFound, newRestore("/", 0))
	alice.requireCommit(withForce(newMakeDirectory("/")), newSetAttributes("/", &protocol.AttributeChanges{
		Mode: proto.Uint32(0o777),
	}))
	require.EqualValues(t, 0o777, alice.lookupFile("/", 0).Mode)
	require.Empty(t, alice.listPaths("/"))
}

func TestListingsSpanPages(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	paths := alice.createFiles("/frames", pageEntryCount+1)
	require.Equal(t, paths, alice.listPaths("/frames/"))

	// The second page of the history starts in the current inode and continues into a deleted one.
	operations, expected := []*protocol.Operation{newCreate("/a", 0), newRemove("/a", false)}, []uint64{0}
	for size := uint64(1); size <= pageEntryCount+2; size++ {
		operations, expected = append(operations, withForce(newCreate("/a", size))), append(expected, size)
	}
	alice.requireCommit(operations...)
	slices.Reverse(expected)
	require.Equal(t, expected, alice.listHistorySizes("/a"))
}

func TestRestoreOfOneFileRecreatesItsParentsWithTheirAttributes(t *testing.T) {
	for level, expectedMode := range map[feature.Level]uint32{feature.Level2: 0o755, feature.Level3: 0o2770} {
		alice := newFixtureAtLevel(t, level).newClient("alice")
		alice.requireCommit(newCreate("/show/shot/cache/scene", 1), newCreate("/show/shot/notes", 1),
			newSetAttributes("/show/shot", &protocol.AttributeChanges{Mode: new(uint32(0o2770))}),
			newSetAttribute("/show/shot/cache", 100))
		getRootUsage := func(reader state.Reader) usage { return getUsage(reader, resolveNames(reader, nil).file) }
		initialUsage := query(alice.fixture, getRootUsage)
		alice.requireCommit(newRemove("/show", true))
		alice.requireCommit(newRestore("/show/shot/cache/scene", 0))
		alice.requireCommit(newRestore("/show", 0))

		require.Equal(t, expectedMode, alice.lookupFile("/show/shot", 0).Mode)
		require.Equal(t, level == feature.Level3, len(alice.lookupFile("/show/shot/cache", 0).ExtendedAttributes) == 1)
		require.Equal(t, level == feature.Level3, query(alice.fixture, getRootUsage) == initialUsage)
		alice.requireExactUserUsage()
	}
}

func TestLastRenameOutlastsTheMemoryOfAReplica(t *testing.T) {
	options := state.Options{FS: vfs.NewCrashableMem(), Directory: "state", CacheSize: 16 << 20}
	alice := openFixture(t, feature.Level3, options).newClient("alice")
	alice.requireCommit(newCreate("/scene", 1), newCreate("/next", 2), newCreate("/unmoved", 3))
	startRevision := query(alice.fixture, state.Reader.Revision)
	alice.requireCommit(withForce(newRename("/next", "/scene")))
	alice.requireCommit(newSetAttribute("/scene", 1), newSetAttribute("/unmoved", 1))
	require.NoError(t, alice.machine.Sync())
	options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	restarted, err := state.Open(options)
	require.NoError(t, err)
	defer restarted.Close()
	alice.options.Database = state.NewDatabase(restarted, state.NewLocalLog(restarted))

	for path, expectedRevision := range map[string]uint64{"/scene": startRevision + 1, "/unmoved": 0} {
		response, err := alice.Lookup(alice.ctx, &protocol.LookupRequest{Path: path, IncludesLastRename: true})
		require.NoError(t, err)
		require.Equal(t, expectedRevision, response.LastRename.Revision)
		require.Less(t, response.LastRename.CompleteAfter, startRevision)
	}
}
