package transfer

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// getFile downloads path to localPath, checks the copy and returns the number of data blocks that it downloaded.
func getFile(t *testing.T, cluster *clienttest.Cluster, path, localPath string) uint64 {
	client, progress := cluster.Dial(t), new(testProgress)
	reader, err := client.Open(t.Context(), path)
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.ListExtents()
	require.NoError(t, err)
	nodeBytes := client.Statistics().DownloadedBytes
	require.NoError(t, NewCopier(client.Client, progress).GetFile(reader, wholeFile, localPath))
	dataBytes := client.Statistics().DownloadedBytes - nodeBytes

	content, err := os.ReadFile(localPath)
	require.NoError(t, err)
	client.RequireContent(path, content)
	require.Zero(t, progress.remainingBytes.Load())
	require.Len(t, describeTree(t, filepath.Dir(localPath)), 2, "no temporary file remains")
	return (dataBytes + clienttest.BlockSize - 1) / clienttest.BlockSize
}

func TestGetDownloadsOnlyTheBlocksThatAreNotLocal(t *testing.T) {
	const blockSize = clienttest.BlockSize
	content, unrelated := clienttest.GenerateBlocks(1, 20), clienttest.GenerateBlocks(100, 30)
	clear(content[5*blockSize : 6*blockSize])
	patched := slices.Clone(content)
	patched[7*blockSize]++

	for name, test := range map[string]struct {
		replaced, partial  []byte
		expectedBlockCount uint64
	}{
		"nothing is local":            {nil, nil, 19},
		"copy differs by a patch":     {patched, nil, 1},
		"copy is shorter":             {content[:15*blockSize+1], nil, 5},
		"download was killed":         {nil, content[:18*blockSize+1], 2},
		"both have some blocks":       {patched, content[:10*blockSize], 0},
		"download of another version": {unrelated, unrelated, 19},
	} {
		// In real time, a hedged get could download a block twice.
		synctest.Test(t, func(t *testing.T) {
			cluster := clienttest.NewCluster()
			t.Cleanup(cluster.Close)
			stored := cluster.Dial(t).PutFile("/cache", content)
			localPath := filepath.Join(t.TempDir(), "cache")
			if test.replaced != nil {
				require.NoError(t, cmp.Or(os.WriteFile(localPath, test.replaced, 0), os.Chmod(localPath, stored.Mode)))
			}
			if test.partial != nil {
				require.NoError(t, os.WriteFile(computeResumablePath(localPath, stored.Mode), test.partial, stored.Mode))
			}
			require.Equal(t, test.expectedBlockCount, getFile(t, cluster, "/cache", localPath), name)
		})
	}
}

func TestGetDownloadsOnlyThePatchesOfPatchedBlocks(t *testing.T) {
	const blockSize, blockCount = 256 << 10, 8
	// getFile counts in units of clienttest.BlockSize.
	const unitCount = blockCount * blockSize / clienttest.BlockSize
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewClusterWithBlockSize(blockSize)
		t.Cleanup(cluster.Close)
		client, localPath := cluster.Dial(t), filepath.Join(t.TempDir(), "cache")
		client.PutFile("/cache", clienttest.GenerateBlocks(1, unitCount))
		require.EqualValues(t, unitCount, getFile(t, cluster, "/cache", localPath))
		for _, patch := range []string{"first patch", "second", "\x00\x00\x00"} {
			transaction, file := client.BeginEdit("/cache", 0, []byte(patch))
			for index := range int64(blockCount) {
				_, err := file.WriteAt([]byte(patch), index*blockSize+1000)
				require.NoError(t, err)
			}
			_, err := transaction.Commit(t.Context())
			require.NoError(t, err)
			require.LessOrEqual(t, getFile(t, cluster, "/cache", localPath), uint64(unitCount/20), patch)
		}
	})
}

func TestGetResumesNoFileThatIsLinkedOrInUse(t *testing.T) {
	for name, createLink := range map[string]func(target, path string) error{"hard": os.Link, "symbolic": os.Symlink} {
		directory := t.TempDir()
		target, localPath := writeFile(t, directory, "target", []byte("kept")), filepath.Join(directory, name)
		require.NoError(t, createLink(target, computeResumablePath(localPath, 0o600)))
		require.NoError(t, writeAtomically(localPath, 0o600, func(file partialFile) error { return file.Truncate(0) }))
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		require.Equal(t, "kept", string(content), name)
	}
	localPath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, writeAtomically(localPath, 0o600, func(first partialFile) error {
		return writeAtomically(localPath, 0o600, func(second partialFile) error {
			require.NotEqual(t, first.Name(), second.Name())
			return nil
		})
	}))
}
