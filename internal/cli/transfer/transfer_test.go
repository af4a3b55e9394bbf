package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

var wholeFile = cowstore.Range{Length: math.MaxInt64}

type testProgress struct {
	remainingBytes atomic.Int64
	onAdvance      func()
}

func (p *testProgress) AddTotal(byteCount int64) { p.remainingBytes.Add(byteCount) }

func (p *testProgress) Advance(byteCount int64) {
	p.remainingBytes.Add(-byteCount)
	if p.onAdvance != nil {
		p.onAdvance()
	}
}

func newTestCopier(t *testing.T, options ...cowstore.Option) (*Copier, *clienttest.Client, *testProgress) {
	cluster := clienttest.NewCluster()
	t.Cleanup(cluster.Close)
	client, progress := cluster.Dial(t, options...), new(testProgress)
	return NewCopier(client.Client, progress), client, progress
}

func writeFile(t *testing.T, directory, name string, content []byte) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, content, 0o640))
	return path
}

// describeTree returns the mode, time and content of everything below root.
func describeTree(t *testing.T, root string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		var content []byte
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		}
		target, _ := os.Readlink(path)
		descriptions[path[len(root):]] = fmt.Sprintf("%s %s %x %s", info.Mode(), info.ModTime(),
			sha256.Sum256(content), target)
		return err
	}))
	return descriptions
}

func TestTreeRoundTripsAndRerunsSkip(t *testing.T) {
	copier, client, progress := newTestCopier(t)
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	for index := range maxBatchEntries {
		writeFile(t, source, fmt.Sprintf("shots/%d/%d", index%7, index), clienttest.GenerateBlocks(byte(index), 3)[:index*40])
	}
	require.NoError(t, os.Chmod(writeFile(t, source, "render.sh", []byte("exit")), 0o555))
	require.NoError(t, os.Mkdir(filepath.Join(source, "empty"), 0o500))
	require.NoError(t, os.Symlink("../missing", filepath.Join(source, "link")))
	const fileCount = maxBatchEntries + 2

	summary, err := copier.PutTree(t.Context(), source, "/show/", false)
	require.NoError(t, err)
	require.Equal(t, fileCount, summary.CopiedFiles)
	require.Equal(t, 2, client.Link.TakeCallCounts()["Commit"], "the directories share the first commit with files")
	_, err = copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Equal(t, describeTree(t, source), describeTree(t, destination))

	client.Link.TakeCallCounts()
	summary, err = copier.PutTree(t.Context(), source, "/show", false)
	require.NoError(t, err)
	require.Equal(t, Summary{SkippedFiles: fileCount}, summary)
	require.Zero(t, client.Link.TakeCallCounts()["Commit"])

	writeFile(t, destination, "shots/1/1", make([]byte, 40))
	require.NoError(t, os.WriteFile(generatePartialPath(filepath.Join(destination, "killed")), nil, 0o600))
	summary, err = copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Equal(t, Summary{CopiedFiles: 1, CopiedBytes: 40, SkippedFiles: fileCount - 1}, summary)
	require.Equal(t, describeTree(t, source), describeTree(t, destination))
	require.Zero(t, progress.remainingBytes.Load())
}

func TestPutTreeChangesNothingAfterAConflict(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	source := t.TempDir()
	// The local file has the stored one's size and time.
	stored := client.PutFile("/changed", []byte("old"))
	require.NoError(t, os.Chtimes(writeFile(t, source, "changed", []byte("new")), time.Time{}, stored.ModifiedTime))
	writeFile(t, source, "added", []byte("added"))
	require.NoError(t, syscall.Mkfifo(filepath.Join(source, "fifo"), 0o600))

	_, err := copier.PutTree(t.Context(), source, "/", false)
	require.ErrorIs(t, err, cowstore.ErrConflict)
	_, err = client.Stat(t.Context(), "/added")
	require.ErrorIs(t, err, fs.ErrNotExist)

	summary, err := copier.PutTree(t.Context(), source, "/", true)
	require.NoError(t, err)
	require.Equal(t,
		Summary{CopiedFiles: 2, CopiedBytes: 8, SpecialFiles: []string{filepath.Join(source, "fifo")}}, summary)
	client.RequireContent("/changed", []byte("new"))
}

func TestSparseFileKeepsItsHoles(t *testing.T) {
	copier, _, _ := newTestCopier(t)
	const size, offset = 300 << 30, 100<<30 + 1
	source, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer source.Close()
	require.NoError(t, source.Truncate(size))
	_, err = source.WriteAt([]byte("data"), offset)
	require.NoError(t, err)
	_, err = copier.PutFile(t.Context(), source.Name(), "/sparse", cowstore.IfAbsent())
	require.NoError(t, err)

	// Data in what is a stored hole makes the local file differ.
	_, err = source.WriteAt([]byte("more"), 0)
	require.NoError(t, err)
	summary, err := copier.GetTree(t.Context(), "/sparse", source.Name())
	require.NoError(t, err)
	require.Equal(t, Summary{CopiedFiles: 1, CopiedBytes: size}, summary)

	downloaded, err := os.Open(source.Name())
	require.NoError(t, err)
	defer downloaded.Close()
	content := make([]byte, 6)
	_, err = downloaded.ReadAt(content, offset-1)
	require.NoError(t, err)
	require.Equal(t, "\x00data\x00", string(content))
	info, err := downloaded.Stat()
	require.NoError(t, err)
	require.EqualValues(t, size, info.Size())
	require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(4<<20))
}

func TestGetRestoresHolesWithinAStoredBlock(t *testing.T) {
	content := make([]byte, 4<<20)
	for _, offset := range []int{0, localBlockSize - 2, 3 << 20, len(content) - 4} {
		copy(content[offset:], "data")
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer file.Close()
	writer := &sparseWriter{file: file}
	for chunk := range slices.Chunk(content, 100_001) {
		count, err := writer.Write(chunk)
		require.NoError(t, err)
		require.Len(t, chunk, count)
	}

	written, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, sha256.Sum256(content), sha256.Sum256(written))
	info, err := file.Stat()
	require.NoError(t, err)
	require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(1<<20))
}

// Another client creates the last file after the plan was made, so only the last batch conflicts.
func TestFailedPutTreeReportsWhetherItCommitted(t *testing.T) {
	for fileCount, isPartial := range map[int]bool{3: false, maxBatchEntries + 1: true} {
		copier, client, progress := newTestCopier(t)
		source := t.TempDir()
		for index := range fileCount {
			writeFile(t, source, fmt.Sprintf("shot/%03d", index), []byte("content"))
		}
		writeFile(t, source, "taken", []byte("content"))
		progress.onAdvance = sync.OnceFunc(func() { client.PutFile("/taken", []byte("other")) })

		_, err := copier.PutTree(t.Context(), source, "/", false)
		require.ErrorIs(t, err, cowstore.ErrConflict)
		require.Equal(t, isPartial, errors.Is(err, ErrPartialUpload))
		_, err = client.Stat(t.Context(), "/shot")
		require.Equal(t, isPartial, err == nil)
	}
}

func TestPutFileRefusesSourceThatChanges(t *testing.T) {
	copier, client, progress := newTestCopier(t)
	source := writeFile(t, t.TempDir(), "growing", []byte("first half"))
	progress.onAdvance = func() { require.NoError(t, os.Truncate(source, 20)) }

	_, err := copier.PutFile(t.Context(), source, "/growing", cowstore.IfAbsent())
	require.ErrorContains(t, err, "changed while it was read")
	_, err = client.Stat(t.Context(), "/growing")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestFailedGetKeepsTheExistingFile(t *testing.T) {
	directory := t.TempDir()
	local := writeFile(t, directory, "scene", []byte("previous"))
	clienttest.RunWithFile(t, "/scene", clienttest.GenerateBlocks(1, 8), func(
		t *testing.T, cluster *clienttest.Cluster, _ *clienttest.Client,
	) {
		client := cluster.Dial(t)
		client.Link.SetInterceptor(protocol.GetBlock.Descriptor, clienttest.RefuseRequest)
		require.Error(t, NewCopier(client.Client, new(testProgress)).GetFile(client.MustOpen("/scene"), wholeFile, local))
	})
	content, err := os.ReadFile(local)
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
	require.Len(t, describeTree(t, directory), 2, "no temporary file remains")
}

func TestCleanupKeepsDownloadInProgress(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeAtomically(filepath.Join(directory, "scene"), 0o600, func(partialFile) error {
		removeAbandonedFiles(directory)
		return nil
	}))
	require.FileExists(t, filepath.Join(directory, "scene"))
}

func TestGetTreeFollowsNoLocalSymlink(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	client.PutFile("/show/shot/scene", []byte("content"))
	destination, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(outside, filepath.Join(destination, "shot")))

	_, err := copier.GetTree(t.Context(), "/show", destination)
	require.ErrorContains(t, err, "move the local one away")
	require.NoFileExists(t, filepath.Join(outside, "scene"))
}

func TestTreeWithSeveralBatchesOfDirectoriesRoundTrips(t *testing.T) {
	copier, _, _ := newTestCopier(t)
	source, destination, spoolDirectory := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir()
	t.Setenv("TMPDIR", spoolDirectory)
	for index := range 2 * maxBatchEntries {
		writeFile(t, source, fmt.Sprintf("%d/frames/%d/image", index%100, index), fmt.Append(nil, index))
	}

	_, err := copier.PutTree(t.Context(), source, "/show", false)
	require.NoError(t, err)
	_, err = copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Equal(t, describeTree(t, source), describeTree(t, destination))
	require.Len(t, describeTree(t, spoolDirectory), 1, "no temporary file remains")

	require.NoError(t, os.Remove(spoolDirectory))
	_, err = copier.GetTree(t.Context(), "/show", destination)
	require.ErrorContains(t, err, "set TMPDIR")
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestPutTreeComparesEveryPairOfTypes(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	sources := map[cowstore.FileType]string{
		cowstore.TypeFile: t.TempDir(), cowstore.TypeSymlink: t.TempDir(), cowstore.TypeDirectory: t.TempDir(),
	}
	writeFile(t, sources[cowstore.TypeFile], "entry", nil)
	require.NoError(t, os.Symlink("target", filepath.Join(sources[cowstore.TypeSymlink], "entry")))
	require.NoError(t, os.Mkdir(filepath.Join(sources[cowstore.TypeDirectory], "entry"), 0o700))
	for storedType, stored := range sources {
		for localType, local := range sources {
			root := fmt.Sprintf("/%s-over-%s", localType, storedType)
			_, err := copier.PutTree(t.Context(), stored, root, false)
			require.NoError(t, err)
			_, err = copier.PutTree(t.Context(), local, root, false)
			require.Equal(t, localType != storedType, errors.Is(err, cowstore.ErrConflict), "%s: %v", root, err)

			expectedType := localType
			if localType == cowstore.TypeDirectory || storedType == cowstore.TypeDirectory {
				expectedType = storedType
			}
			_, err = copier.PutTree(t.Context(), local, root, true)
			require.Equal(t, localType != expectedType, errors.Is(err, cowstore.ErrConflict), "%s: %v", root, err)
			info, err := client.Stat(t.Context(), root+"/entry")
			require.NoError(t, err)
			require.Equal(t, expectedType, info.Type)
		}
	}
}

func TestFailedGetTreeLeavesNoTemporaryFile(t *testing.T) {
	copier, client, _ := newTestCopier(t)
	destination := t.TempDir()
	for _, name := range []string{"a", "b", "c"} {
		client.PutFile("/show/"+name, []byte(name))
	}
	require.NoError(t, os.Mkdir(filepath.Join(destination, "b"), 0o700))

	summary, err := copier.GetTree(t.Context(), "/show", destination)
	require.NoError(t, err)
	require.Len(t, summary.Failures, 1)
	require.Equal(t, filepath.Join(destination, "b"), summary.Failures[0].LocalPath)
	for name := range describeTree(t, destination) {
		require.Contains(t, []string{"", "/a", "/b", "/c"}, name)
	}
}
