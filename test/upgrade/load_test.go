package upgrade_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/clustertest"
	"github.com/timbrel-animation/cowstore/test/faults/harness"
)

// startLoad runs the recorder of program as the new administrator user. stopLoad requires that no request failed, and
// that the record keeps every promise.
func (f *fixture) startLoad(program release, user string) (stopLoad func()) {
	newToolCommand := func(commandLine string) *exec.Cmd {
		command := f.newCommand(program, strings.ReplaceAll(commandLine, "USER", user))
		command.Path = program.getPath("faults")
		return command
	}
	f.runCommands(program, fmt.Sprintf("user add %s --admin --output %[1]s.toml", user))
	recorder := newToolCommand("record USER.record --config USER.toml --duration 1h --timeout 1m --rate 4 " +
		"--groups 8 --clients 2 --slow-clients 1 --hold 4s")
	log, err := os.Create(filepath.Join(f.directory, user+".log"))
	require.NoError(f.t, err)
	defer log.Close()
	readLog := func() string {
		content, err := os.ReadFile(log.Name())
		require.NoError(f.t, err)
		return string(content)
	}
	var output bytes.Buffer
	recorder.Stdout, recorder.Stderr = &output, log
	require.NoError(f.t, recorder.Start())
	f.waitUntil("the recorder of "+user+" has started", func() bool { return readLog() != "" })
	require.Contains(f.t, readLog(), harness.LoadStartMessage)

	return func() {
		require.NoError(f.t, errors.Join(recorder.Process.Signal(syscall.SIGTERM), recorder.Wait()), readLog())
		var report load.Report
		require.NoError(f.t, json.Unmarshal(output.Bytes(), &report))
		require.Zero(f.t, report.ErrorCount+report.MismatchCount, "%s: %q", user, report.ErrorSamples)
		require.Positive(f.t, min(report.PublishesPerSecond, report.ReadsPerSecond))
		verdict := clustertest.RunCommand(f.t, newToolCommand("check USER.record --require-races="))
		require.Zero(f.t, verdict.ExitCode, verdict)
	}
}
