package operations_test

import (
	"os/exec"
	"path/filepath"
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
	install := exec.CommandContext(t.Context(), "testdata/go_install.sh", repositoryRoot, directory, modulePath, "v0.1.0")
	runProgram(t, install)
	require.Contains(t,
		runProgram(t, exec.Command(filepath.Join(directory, "bin", "cowstore"), "version")), "cowstore v0.1.0 ")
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
