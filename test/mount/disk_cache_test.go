package mount_test

import (
	"encoding/json"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// measureDownload reads the files of expected through a new mount with flags, and returns the bytes that it downloaded.
func (m *mount) measureDownload(expected map[string]string, flags ...string) int {
	m.start(m.newCommand(flags...))
	for name, content := range expected {
		require.True(m.t, content == m.readFile(name), "the content of %s differs", name)
	}
	m.stop()
	var traffic map[string]int
	require.NoError(m.t, json.Unmarshal(m.stdout.Bytes(), &traffic))
	return traffic["downloaded_bytes"]
}

func (m *mount) patchFile(name string, offset int, patch string) {
	m.update(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Edit(m.t.Context(), path.Join(m.root, name))
		if err == nil {
			_, err = file.WriteAt([]byte(patch), int64(offset))
		}
		return err
	})
}

func TestDiskCache(t *testing.T) {
	const size, patchSize = 100 * blockSize, 1000
	m, directory := newMount(t, startCluster(t)), filepath.Join(t.TempDir(), "cache")
	texture := string(clustertest.GenerateContent(size))
	files := map[string]string{"shot/texture": texture, "shot/assets/small": "small"}
	flags := []string{"--cache-directory", directory}
	for name, content := range files {
		m.putContent(name, content)
	}
	require.GreaterOrEqual(t, m.measureDownload(files, flags...), size)
	require.Zero(t, m.measureDownload(files, flags...))

	// A clone shares the blocks, and a patch gives their remaining ranges other capabilities.
	m.update(func(transaction *cowstore.Transaction) error {
		return transaction.Copy(m.root+"/shot/texture", m.root+"/shot/clone")
	})
	offset, patch := 7*blockSize+blockSize/2, strings.Repeat("p", patchSize)
	m.patchFile("shot/clone", offset, patch)
	files["shot/clone"] = texture[:offset] + patch + texture[offset+patchSize:]
	require.Less(t, m.measureDownload(files, flags...), blockSize/4, "more than the patch and its tree nodes")

	cachedPaths, err := filepath.Glob(directory + "/*/*/*")
	require.NoError(t, err)
	require.NotEmpty(t, cachedPaths)
	for _, cachedPath := range cachedPaths {
		content, err := os.ReadFile(cachedPath)
		require.NoError(t, err)
		content[0]++
		require.NoError(t, os.WriteFile(cachedPath, content, 0))
	}
	require.GreaterOrEqual(t, m.measureDownload(files, flags...), size)

	require.NoError(t, os.RemoveAll(directory))
	var warmed map[string]int
	m.cluster.RunJSON(t, &warmed, "warm", m.root+"/shot", "--cache-directory", directory)
	require.Equal(t, len(files), warmed["file_count"])
	require.GreaterOrEqual(t, warmed["downloaded_bytes"], size)
	require.Zero(t, m.measureDownload(files, flags...))
}

func TestDiskCacheServesThePartsOfABlockThatItHas(t *testing.T) {
	m, flags := newMount(t, startCluster(t)), []string{"--cache-directory", t.TempDir()}
	original := string(clustertest.GenerateContent(blockSize))
	m.putContent("original", original)
	m.update(func(transaction *cowstore.Transaction) error {
		return transaction.Copy(m.root+"/original", m.root+"/patched")
	})
	m.patchFile("patched", 5000, strings.Repeat("p", 1000))
	patched := original[:5000] + strings.Repeat("p", 1000) + original[6000:]
	m.measureDownload(map[string]string{"patched": patched}, flags...)
	require.Less(t, m.measureDownload(map[string]string{"original": original}, flags...), 2000)
}

func TestWarmFailsIfPartlyCachedFilesDoNotFit(t *testing.T) {
	m, directory := newMount(t, startCluster(t)), t.TempDir()
	warm := func(paths ...string) (string, error) {
		arguments := append([]string{"warm", "--cache-directory", directory, "--disk-cache-size", "64MiB"}, paths...)
		output, err := m.cluster.NewCommand(t, arguments...).CombinedOutput()
		return string(output), err
	}
	for _, name := range []string{"first", "second"} {
		m.putContent(name, string(clustertest.GenerateContent(36<<20)))
		output, err := warm(m.root + "/" + name)
		require.NoError(t, err, output)
	}
	output, err := warm(m.root + "/second")
	require.NoError(t, err, output)
	require.Contains(t, output, "downloaded 0 B")
	output, err = warm(m.root+"/second", m.root+"/first")
	require.Error(t, err, output)
	require.Contains(t, output, "do not fit in --disk-cache-size")
}

func TestDiskCacheUnderTheMountPointIsRefused(t *testing.T) {
	m := newMount(t, startCluster(t))
	output, err := m.newCommand("--cache-directory", m.directory+"/cache").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is under the mount point")
}

func TestReadOnlyMount(t *testing.T) {
	m := startMount(t, startCluster(t), "--read-only")
	m.putContent("scene", "old")
	requireReadOnly := func() {
		require.Equal(t, "old", m.readFile("scene"))
		for _, err := range []error{
			os.WriteFile(m.getPath("scene"), nil, 0), os.WriteFile(m.getPath("new"), nil, 0o644),
			os.Remove(m.getPath("scene")), os.Mkdir(m.getPath("directory"), 0o755), os.Chmod(m.getPath("scene"), 0o600),
			os.Rename(m.getPath("scene"), m.getPath("other")), unix.Access(m.getPath("scene"), unix.W_OK),
		} {
			require.ErrorIs(t, err, unix.EROFS)
		}
	}
	requireReadOnly()
	// Root replaces a disconnected mount through other system calls.
	require.NoError(t, m.process.Process.Signal(syscall.SIGKILL))
	require.Error(t, m.process.Wait())
	m.start(m.newCommand("--read-only"))
	requireReadOnly()
	m.putContent("scene", "new")
	require.Equal(t, "new", m.readFile("scene"))
}
