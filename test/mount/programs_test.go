package mount_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const relativeGuidePath = "../../docs/guide/mount.md"

// TestPrograms runs each script of testdata, which exits with an error if its programs fail or disagree with a local
// file system. $PEER is a second mount, so that verification reads from the cluster and not from the page cache.
func TestPrograms(t *testing.T) {
	scenarios := map[string]func(*testing.T, *mount){"guide": testGuide}
	for name, programs := range map[string][]string{
		"blender": {"blender", "exrheader", "exrmaketiled", "exrstdattr"},
		"fio":     {"fio"},
		"hdf5":    {"h5import", "h5copy", "h5repack", "h5diff"},
		"rsync":   {"rsync", "tar"},
		"samba":   {"/usr/sbin/smbd", "smbclient", "python3"},
		"sqlite":  {"sqlite3"},
	} {
		if name == "blender" && !*runSlowTests {
			continue
		}
		scenarios[name] = func(t *testing.T, m *mount) {
			clustertest.RequirePrograms(t, programs...)
			script, err := os.ReadFile(filepath.Join("testdata", name+".sh"))
			require.NoError(t, err)
			guidePath, err := filepath.Abs(relativeGuidePath)
			require.NoError(t, err)
			t.Setenv("GUIDE", guidePath)
			t.Setenv("COWSTORE", clustertest.Executable)
			t.Setenv("COWSTORE_CONFIG", m.cluster.AdminConfigPath())
			t.Setenv("ROOT", m.root)
			t.Setenv("PEER", m.startPeer().directory)
			m.runScript("set -x\n" + string(script))
			require.Empty(t, m.runScript("find . -name '*.conflict-*'"))
		}
	}
	runScenarios(t, scenarios)
}

// testGuide runs the console examples of docs/guide/mount.md, and compares their output. A * there matches any text.
func testGuide(t *testing.T, m *mount) {
	guide, err := os.ReadFile(relativeGuidePath)
	require.NoError(t, err)
	examples := regexp.MustCompile("(?m)^\\$ (.*)((?:\n[^$`\n].*)*)").FindAllStringSubmatch(string(guide), -1)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		expected := strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(example[2])), `\*`, ".*")
		require.Regexp(t, "^"+expected+"$", m.runScript(example[1]), example[1])
	}
}
