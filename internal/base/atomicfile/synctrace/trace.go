// Package synctrace lets a test check the order of the fsync and rename calls that it makes on a real file system.
package synctrace

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const childVariable = "COWSTORE_TRACED_TEST"

var callPattern = regexp.MustCompile(`(fsync|rename)\w*\(`)

// RecordTrace runs the test again under strace, up to the end of operation, and returns the output, which has each
// descriptor's path. It skips the test on a machine without a working strace.
func RecordTrace(t *testing.T, operation func() error) string {
	if os.Getenv(childVariable) != "" {
		require.NoError(t, operation())
		t.SkipNow()
	}
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skipf("strace is unavailable: %v", err)
	}
	command := exec.Command("strace", "-fy", "-e", "trace=fsync,/^rename", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// TraceCalls returns "fsync" or "rename" for each such call in the output of RecordTrace.
func TraceCalls(t *testing.T, operation func() error) (calls []string) {
	for _, match := range callPattern.FindAllStringSubmatch(RecordTrace(t, operation), -1) {
		calls = append(calls, match[1])
	}
	return calls
}
