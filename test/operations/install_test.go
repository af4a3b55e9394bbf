package operations_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const modulePath = "github.com/timbrel-animation/cowstore"

// The module's URL is redirected to a local repository, and its dependencies come from the module cache, so the test
// uses no network.
func TestGoInstallFromAGitURL(t *testing.T) {
	clustertest.RequirePrograms(t, "git")
	directory := t.TempDir()
	version := readReleaseTag(t)
	install := exec.CommandContext(t.Context(), "testdata/go_install.sh", repositoryRoot, directory, modulePath, version)
	runProgram(t, install)
	require.Contains(t,
		runProgram(t, exec.Command(filepath.Join(directory, "bin", "cowstore"), "version")), "cowstore "+version+" ")
}

func TestChangelogNamesTheRelease(t *testing.T) {
	require.Contains(t, readText(t, repositoryRoot+"/CHANGELOG.md"), "\n## "+readReleaseTag(t)+"\n")
}

func readReleaseTag(t *testing.T) string {
	t.Helper()
	return "v" + strings.TrimSpace(readText(t, repositoryRoot+"/internal/base/release/VERSION"))
}

func TestShellCompletesStoredPaths(t *testing.T) {
	f := startFixture(t, 3)
	for _, path := range []string{"/show/scene.usd", "/show/shots/a", "/show/other", "/show/s$HOME"} {
		f.putFile(path, 0)
	}
	require.Equal(t, "/show/scene.usd\n/show/shots/\n:4\n", f.MustRun(t, "__complete", "get", "/show/s"))
	require.Equal(t, "/show/\n:6\n", f.MustRun(t, "__complete", "put", "local", ""))
	require.Equal(t, ":0\n", f.MustRun(t, "__complete", "put", "/show/s"))
}
