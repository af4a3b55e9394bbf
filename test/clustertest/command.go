// Package clustertest runs the cowstore binary and clusters of real processes for tests.
package clustertest

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout bounds a command or a wait. It is long, so that only a hang reaches it on a loaded machine.
const Timeout = 3 * time.Minute

// Executable is the path of the binary that Main built.
var Executable string

// Runner runs tests and returns their exit code, as testing.M does.
type Runner interface{ Run() int }

// Main builds the cowstore binary, runs the tests and removes the binary. Call it from TestMain.
// Under `go test -race`, the binary has the race detector too.
func Main(m Runner) {
	exitCode, err := buildAndRun(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func buildExecutable(directory string) error {
	flag.StringVar(&Executable, "executable", os.Getenv("COWSTORE_TEST_EXECUTABLE"),
		"absolute path of a cowstore binary to use instead of building one")
	if flag.Parse(); Executable != "" {
		return nil
	}
	Executable = filepath.Join(directory, "cowstore")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprintf("-race=%t", hasRaceDetector()), "-o", Executable,
		"github.com/timbrel-animation/cowstore/cmd/cowstore")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build cowstore: %w\n%s", err, output)
	}
	return nil
}

// moveCacheDirectory keeps the clients' saved proxies out of the user's own cache. The Go tools keep theirs.
func moveCacheDirectory(directory string) error {
	if original, err := os.UserCacheDir(); err == nil && os.Getenv("GOCACHE") == "" {
		if err := os.Setenv("GOCACHE", filepath.Join(original, "go-build")); err != nil {
			return err
		}
	}
	return os.Setenv("XDG_CACHE_HOME", filepath.Join(directory, "cache"))
}

func buildAndRun(m Runner) (exitCode int, err error) {
	directory, err := os.MkdirTemp("", "cowstore-test-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(directory)
	if err := buildExecutable(directory); err != nil {
		return 1, err
	}
	// Nodes are killed rather than awaited, so only these files show their races.
	reportPrefix := filepath.Join(directory, "race")
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+reportPrefix); err != nil {
		return 1, err
	}
	if err := moveCacheDirectory(directory); err != nil {
		return 1, err
	}
	exitCode = m.Run()
	if reportPaths, _ := filepath.Glob(reportPrefix + ".*"); len(reportPaths) > 0 {
		report, _ := os.ReadFile(reportPaths[0])
		return 1, fmt.Errorf("%d cowstore processes had data races; the first reported:\n%s", len(reportPaths), report)
	}
	return exitCode, nil
}

func hasRaceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Result is the outcome of one command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// NewCommand returns a cowstore command that has no configuration, and is killed at Timeout or at the end of the test.
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, Executable, arguments...)
	command.Env = append(os.Environ(), "COWSTORE_CONFIG=")
	return command
}

// RunCommand runs command to its end. A nonzero exit code does not fail the test.
func RunCommand(t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		require.ErrorAs(t, err, new(*exec.ExitError))
	}
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// RequireExitCode runs command, and fails the test unless it exits with expected.
func RequireExitCode(t testing.TB, expected int, command *exec.Cmd) Result {
	t.Helper()
	result := RunCommand(t, command)
	require.Equal(t, expected, result.ExitCode, "cowstore %q\n%s", command.Args[1:], result.Stderr)
	return result
}

// RequirePrograms skips the test unless the named programs are installed.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%s is not installed; as root on Debian, `make test` installs the programs that it needs", name)
		}
	}
}
