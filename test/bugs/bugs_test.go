//go:build bugs

// Package bugs runs the tests that are expected to fail: a script for each open bug, on real processes.
package bugs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	repositoryRoot = "../.."
	scriptTimeout  = 5 * time.Minute
	// cleanupTimeout is how long a script may take to stop its processes after SIGTERM.
	cleanupTimeout = 30 * time.Second
	// namespaceCommand runs the script $0 in a new network namespace, where no other script takes a stopped node's port.
	namespaceCommand = `ip link set dev lo up && exec "$0"`
)

var (
	knownIssuePattern = regexp.MustCompile(`(?m)^- \[([a-z]+-\d+)\]\((test/bugs/testdata/[^)]+)\)`)
	bugReportPattern  = regexp.MustCompile(`(?m)^BUG: .*`)
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// readKnownIssues maps the ID of each bug in KNOWN_ISSUES.md to the script that it links to.
func readKnownIssues(t *testing.T) map[string]string {
	document, err := os.ReadFile(filepath.Join(repositoryRoot, "KNOWN_ISSUES.md"))
	require.NoError(t, err)
	scriptPaths := map[string]string{}
	for _, match := range knownIssuePattern.FindAllStringSubmatch(string(document), -1) {
		require.NotContains(t, scriptPaths, match[1])
		scriptPaths[match[1]] = match[2]
	}
	return scriptPaths
}

func TestKnownIssuesListEveryScript(t *testing.T) {
	listed, executable := map[string]bool{}, map[string]bool{}
	for _, scriptPath := range readKnownIssues(t) {
		listed[scriptPath] = true
	}
	paths, err := filepath.Glob("testdata/*/*.sh")
	require.NoError(t, err)
	for _, path := range paths {
		if _, err := exec.LookPath(path); err == nil {
			executable["test/bugs/"+path] = true
		}
	}
	require.Equal(t, executable, listed)
}

// TestOpenBugs fails if a script reaches no verdict. A bug that does not show is only reported, because many are races.
func TestOpenBugs(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the scripts require root, for mounts and network namespaces")
	}
	clustertest.RequirePrograms(t, "fusermount3", "getfattr", "ip", "jq", "mkfs.xfs", "nft", "sqlite3", "strace")
	// Scripts share the machine, unless their setup has timed out that way.
	var machine sync.RWMutex
	for id, scriptPath := range readKnownIssues(t) {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			bugReport, err := runScript(t, scriptPath, machine.RLocker())
			if err != nil {
				t.Logf("running the script alone after: %v", err)
				bugReport, err = runScript(t, scriptPath, &machine)
			}
			require.NoError(t, err)
			if bugReport == "" {
				t.Logf("UNEXPECTED PASS: %s (%s)", id, scriptPath)
			} else {
				t.Logf("expected failure: %s", bugReport)
			}
		})
	}
}

// runScript returns the script's description of the bug, or "" if the promise held.
func runScript(t *testing.T, scriptPath string, machine sync.Locker) (bugReport string, err error) {
	machine.Lock()
	defer machine.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	var output strings.Builder
	command := exec.CommandContext(ctx, "unshare", "--net", "--mount", "sh", "-c", namespaceCommand, scriptPath)
	command.Dir, command.Stdout, command.Stderr = repositoryRoot, &output, &output
	command.Env = append(command.Environ(), "COWSTORE_BINARY="+clustertest.Executable)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = cleanupTimeout
	err = command.Run()
	exitCode, bugReport := command.ProcessState.ExitCode(), bugReportPattern.FindString(output.String())
	if exitCode == 0 && bugReport == "" || exitCode == 1 && bugReport != "" {
		return bugReport, nil
	}
	return "", fmt.Errorf("%s reached no verdict: %w\n%s", scriptPath, err, output.String())
}
