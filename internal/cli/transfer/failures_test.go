package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func listFailedNames(summary Summary) (names []string) {
	for _, failure := range summary.Failures {
		names = append(names, filepath.Base(failure.LocalPath))
	}
	return names
}

func TestPutTreeContinuesPastInvalidAndChangingFiles(t *testing.T) {
	copier, client, progress := newTestCopier(t)
	source := t.TempDir()
	writeFile(t, source, "a-\xe9", nil)
	writeFile(t, source, "b-\xe9/file", nil)
	growing, err := os.OpenFile(writeFile(t, source, "log", []byte("line")), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer growing.Close()
	progress.onAdvance = func() { _, _ = growing.WriteString("line") }
	writeFile(t, source, "z", []byte("frame"))

	summary, err := copier.PutTree(t.Context(), source, "/show", false)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"a-\xe9", "b-\xe9", "log"}, listFailedNames(summary))
	require.Equal(t, Summary{CopiedFiles: 1, CopiedBytes: 5, Failures: summary.Failures}, summary)
	client.RequireContent("/show/z", []byte("frame"))
	_, err = client.Stat(t.Context(), "/show/log")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestGetTreeContinuesPastAFileThatCannotBeReplaced(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/a", []byte("a"))
	client.PutFile("/show/z", []byte("z"))
	destination := t.TempDir()
	writeFile(t, destination, "a/file", nil)
	summary, err := copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, listFailedNames(summary))
	require.Equal(t, 1, summary.CopiedFiles)
	require.FileExists(t, filepath.Join(destination, "z"))
}

func TestDryRunListsWhatIsNotExcludedAndChangesNothing(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	source := t.TempDir()
	for _, name := range []string{"a.tmp", "cache/x", "log", "shot/b.tmp", "shot/cache", "shot/log", "shot/old/x"} {
		writeFile(t, source, name, []byte("x"))
	}
	_, err := copier.PutTree(t.Context(), source, "/all", false)
	require.NoError(t, err)
	client.Link.TakeCallCounts()

	copier.TreeOptions = TreeOptions{Exclude: []string{"*.tmp", "cache/", "/log", "./shot/o*"}, IsDryRun: true}
	summary, err := copier.PutTree(t.Context(), source, "/new", false)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"/new/shot/cache", "/new/shot/log"}, summary.Paths)
	require.Zero(t, client.Link.TakeCallCounts()["Commit"])
	destination := filepath.Join(t.TempDir(), "copy")
	summary, err = copier.GetTree(t.Context(), "/all", destination)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"/all/shot/cache", "/all/shot/log"}, summary.Paths)
	require.NoDirExists(t, destination)

	copier.Exclude = []string{"[a"}
	_, err = copier.PutTree(t.Context(), source, "/new", false)
	require.ErrorIs(t, err, fs.ErrInvalid)
}
