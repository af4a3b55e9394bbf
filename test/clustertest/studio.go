package clustertest

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

// StartStudio runs `bench studio` on eight files. finish ends it, and requires that no request has failed.
func (c *Cluster) StartStudio(t testing.TB, rate, fileSize string, flags ...string) (finish func()) {
	directory := t.TempDir()
	rateFile := filepath.Join(directory, "rate")
	require.NoError(t, os.WriteFile(rateFile, []byte(rate), 0o600))
	command := c.NewCommand(t, "--json", "bench", "studio", "--rate", rate, "--rate-file", rateFile,
		"--duration", "1h", "--clients", "4", "--files", "8", "--file-size", fileSize)
	command.Args = append(command.Args, flags...)
	stderr, err := os.Create(filepath.Join(directory, "stderr"))
	require.NoError(t, err)
	defer stderr.Close()
	readMessages := func() string {
		messages, _ := os.ReadFile(stderr.Name()) // Without them, the wait fails.
		return string(messages)
	}
	var stdout bytes.Buffer
	command.Stdout, command.Stderr = &stdout, stderr
	require.NoError(t, command.Start())
	testwait.Until(t, Timeout, 100*time.Millisecond,
		func() bool { return strings.Contains(readMessages(), "load started") }, func() any { return readMessages() })
	return func() {
		require.NoError(t, os.Remove(rateFile))
		require.NoError(t, command.Wait(), readMessages())
		var report load.Report
		require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
		require.Zero(t, report.ErrorCount+report.MismatchCount, stdout.String())
		require.Positive(t, report.PublishesPerSecond+report.ReadsPerSecond, stdout.String())
	}
}
