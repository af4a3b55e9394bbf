package transfer

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestGetTreeResolvesTheParentOfASymlinkLikeTheKernel(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/scene", []byte("stored"))
	directory := t.TempDir()
	writeFile(t, directory, "real/work/file", nil)
	require.NoError(t, os.Symlink("real/work", filepath.Join(directory, "link")))
	_, err := copier.GetTree(t.Context(), "/show", directory+"/link/../output/new")
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "real/output/new/scene"))
	require.NoDirExists(t, filepath.Join(directory, "output"))
}

func TestPutTreeContinuesPastAnInvalidSymlinkTarget(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	source := t.TempDir()
	require.NoError(t, os.Symlink("\xe9", filepath.Join(source, "link")))
	writeFile(t, source, "z", []byte("frame"))
	summary, err := copier.PutTree(t.Context(), source, "/show", false)
	require.NoError(t, err)
	require.Equal(t, []string{"link"}, listFailedNames(summary))
	client.RequireContent("/show/z", []byte("frame"))
}

// planHook is a Progress that runs the function when an upload of a new tree has been planned.
type planHook func()

func (h planHook) AddTotal(int64) { h() }

func (planHook) Advance(int64) {}

func TestPutTreeExaminesEachFileAgainAtItsUpload(t *testing.T) {
	_, client, _ := newTestCopier(t)
	source := t.TempDir()
	changed, replaced := writeFile(t, source, "changed", []byte("old")), writeFile(t, source, "replaced", nil)
	copier := NewCopier(client.Client, planHook(func() {
		require.NoError(t, os.Chmod(changed, 0o600))
		require.NoError(t, os.Remove(replaced))
		require.NoError(t, os.Symlink(changed, replaced))
	}))
	summary, err := copier.PutTree(t.Context(), source, "/show", false)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, client.MustOpen("/show/changed").Info().Mode.Perm())
	require.Equal(t, []string{"replaced"}, listFailedNames(summary))
}

func TestGetTreeContinuesPastAFileThatBecameASymlink(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/a", []byte("a"))
	client.PutFile("/show/z", []byte("z"))
	client.Link.InterceptNext(protocol.ListDirectory.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
		defer client.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.Symlink("z", "/show/a", cowstore.Force())
		})
		return deliver()
	})
	destination := t.TempDir()
	summary, err := copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, listFailedNames(summary))
	require.FileExists(t, filepath.Join(destination, "z"))
}

func TestGetTreeAcceptsADirectoryOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/scene", []byte("stored"))
	shared := t.TempDir()
	require.NoError(t, os.Chmod(shared, 0o777))
	t.Chdir(shared)
	t.Setenv("TMPDIR", ".")
	// GetTree sets the attributes of directories on the calling thread.
	runtime.LockOSThread()
	require.NoError(t, syscall.Setfsuid(12345))
	summary, err := copier.GetTree(t.Context(), "/show", ".")
	require.NoError(t, syscall.Setfsuid(0))
	runtime.UnlockOSThread()
	require.NoError(t, err)
	require.Equal(t, Summary{CopiedFiles: 1, CopiedBytes: 6}, summary)
}

func TestGetTreeKeepsAStoredFileWithTheNameOfAPartialOne(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	stored, destination := client.PutFile(generatePartialPath("/scene"), []byte("stored")), t.TempDir()
	_, err := copier.GetTree(t.Context(), "/", destination)
	require.NoError(t, err)
	require.FileExists(t, destination+stored.Path)
}

func TestGetRefusesADirectoryPathForAFile(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/scene", []byte("stored"))
	directory := t.TempDir()
	for _, name := range []string{"/absent/", "/absent/.", "/absent/child/.."} {
		err := copier.GetFile(client.MustOpen("/scene"), cowstore.Range{Length: 6}, directory+name)
		require.ErrorIs(t, err, os.ErrInvalid, name)
		_, err = copier.GetTree(t.Context(), "/scene", directory+name)
		require.ErrorIs(t, err, os.ErrInvalid, name)
		require.NoFileExists(t, directory+"/absent")
	}
}

func TestGetTreeAcceptsTheParentOfAnAbsentDirectory(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/scene", []byte("stored"))
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("real/work", 0o700))
	require.NoError(t, os.Symlink("real/work", "link"))
	for localRoot, expected := range map[string]string{
		"absent/../new": "new", "absent/../link": "real/work", "absent/../link/../new": "real/new",
	} {
		_, err := copier.GetTree(t.Context(), "/show", localRoot)
		require.NoError(t, err)
		require.FileExists(t, expected+"/scene")
	}
	existing, err := os.Stat("real/work")
	require.NoError(t, err)
	require.EqualValues(t, 0o700, existing.Mode().Perm())

	require.NoError(t, os.Symlink("real/absent", "dangling"))
	_, err = copier.GetTree(t.Context(), "/show", "dangling/../other")
	require.ErrorIs(t, err, os.ErrNotExist)
}
