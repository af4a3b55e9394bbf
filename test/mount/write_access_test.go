package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestEarlyRefusals(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){"ReadOnlyGrant": testReadOnlyGrant, "Quota": testQuota})
}

func testReadOnlyGrant(t *testing.T, m *mount) {
	configPath := filepath.Join(t.TempDir(), "vendor.toml")
	m.cluster.MustRun(t, "user", "add", "vendor", "--output", configPath)
	m.cluster.MustRun(t, "grant", "vendor", "read", m.root)
	m.putContent("existing", "old")
	m.stop()
	m.start(m.newCommand("--config", configPath))
	for _, name := range []string{"existing", "new"} {
		_, err := os.Create(m.getPath(name))
		require.ErrorIs(t, err, unix.EACCES)
	}
	require.ErrorIs(t, unix.Access(m.getPath("existing"), unix.W_OK), unix.EACCES)
	require.ErrorIs(t, unix.Access(m.directory, unix.W_OK), unix.EACCES)
	require.Equal(t, "old", m.readFile("existing"))

	m.cluster.MustRun(t, "grant", "vendor", "write", m.root)
	require.Equal(t, "1\n2", m.runScript("test -w existing; echo 1 > existing; echo 2 > new; cat existing new"))
}

func testQuota(t *testing.T, m *mount) {
	const quota = 3 << 20
	m.cluster.MustRun(t, "quota", "set", m.root, "3MiB")
	file, content := m.beginSave("cache", ""), clustertest.GenerateContent(2*quota)
	count, err := file.Write(content)
	require.ErrorIs(t, err, unix.EDQUOT)
	require.Equal(t, quota, count)
	require.ErrorIs(t, file.Close(), unix.EDQUOT)
	require.Empty(t, m.findNames("*"))

	m.cluster.MustRun(t, "quota", "set", m.root, "none")
	for deleted, err := range m.client.ReadDirWithDeleted(t.Context(), m.root) {
		require.NoError(t, err)
		m.cluster.MustRun(t, "restore", deleted.Path)
	}
	require.True(t, strings.HasPrefix(m.getSingleMatch("cache.recovered-*"), string(content[:quota])))
}

func TestMetadataLimitRefusesTheOpenOfANewFile(t *testing.T) {
	const entryCount = 16
	m := startMount(t, startCluster(t, "retention=1h", "user_metadata_limit=4KiB"))
	for index := range entryCount + 1 {
		file, err := os.Create(m.getPath(fmt.Sprint(index)))
		if err != nil {
			require.ErrorIs(t, err, unix.EDQUOT)
			require.Len(t, m.findNames("*"), index)
			m.writeFile("0", "an existing file can still be saved")
			return
		}
		require.NoError(t, file.Close())
	}
	t.Fatalf("%d entries were admitted", entryCount+1)
}
