//go:build bugs

package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var faultDuration = flag.Duration("duration", 25*time.Second, "how long to inject faults")

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestRecordUnderFaultsKeepsThePromises(t *testing.T) { checkRecord(t) }

func TestRecordWithoutProxiesKeepsThePromises(t *testing.T) {
	t.Setenv("PROXY_COUNT", "0")
	checkRecord(t)
}

func TestRecordUnderFaultsOfProxiesKeepsThePromises(t *testing.T) {
	checkRecord(t, "kill_proxies_of_held_commits", "kill_proxies", "pause_proxies", "isolate_proxies",
		"cut_proxy_power", "replace_proxy")
}

// checkRecord runs the named faults, or all.
func checkRecord(t *testing.T, faults ...string) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces and loop devices require root")
	}
	clustertest.RequirePrograms(t, "curl", "ip", "jq", "mkfs.xfs", "nft")
	programDirectory, recordDirectory := t.TempDir(), t.ArtifactDir()
	t.Setenv("PATH", programDirectory+":"+os.Getenv("PATH"))
	runProgram := func(arguments ...string) string {
		output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
		t.Logf("%s", output)
		require.NoError(t, err)
		require.NotContains(t, string(output), "VIOLATION")
		return string(output)
	}
	checkerPath := filepath.Join(programDirectory, "cowstore-history")
	require.NoError(t, os.Symlink(clustertest.Executable, filepath.Join(programDirectory, "cowstore")))
	runProgram("go", "build", "-buildvcs=false", "-o", checkerPath, ".")
	seconds := int(faultDuration.Seconds())
	require.Contains(t,
		runProgram(append([]string{
			"timeout", fmt.Sprint(seconds + 600), "./run_faults.sh", recordDirectory, fmt.Sprint(seconds),
		}, faults...)...),
		"run complete")
	require.Regexp(t, `\d{3,} events, 0 violations`, runProgram(checkerPath, "check", recordDirectory))
}
