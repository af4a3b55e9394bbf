// Package cli_test checks the command line against clusters of real processes: names, flags,
// JSON fields and exit codes.
package cli_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	exitFailure        = 1
	exitUsage          = 2
	exitNotFound       = 3
	exitConflict       = 4
	exitRefused        = 5
	exitOutcomeUnknown = 6

	blockSize = clustertest.BlockSize
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fileInfo has the JSON fields that scripts depend on.
type fileInfo struct {
	Path    string `json:"path"`
	Type    string `json:"type"`
	Version int    `json:"version"`
	Size    int    `json:"size"`
}

func (f fileInfo) formatVersion() string { return strconv.Itoa(f.Version) }

func runJSON[Value any](t *testing.T, cluster *clustertest.Cluster, arguments ...string) (value Value) {
	t.Helper()
	cluster.RunJSON(t, &value, arguments...)
	return value
}

// runWithoutConfig runs a command that must exit with exitCode.
func runWithoutConfig(t *testing.T, exitCode int, arguments ...string) clustertest.Result {
	t.Helper()
	return clustertest.RequireExitCode(t, exitCode, clustertest.NewCommand(t, arguments...))
}

func writeLocalFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "local,name=1")
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return path
}

func putContent(t *testing.T, cluster *clustertest.Cluster, path string, content []byte, flags ...string) fileInfo {
	t.Helper()
	return runJSON[fileInfo](t, cluster, append([]string{"put", writeLocalFile(t, content), path}, flags...)...)
}

func requireContent(t *testing.T, cluster *clustertest.Cluster, expected []byte, path string, flags ...string) {
	t.Helper()
	actual := cluster.MustRun(t, append([]string{"get", path, "-"}, flags...)...)
	require.Equal(t, len(expected), len(actual))
	require.Equal(t, sha256.Sum256(expected), sha256.Sum256([]byte(actual)))
}
