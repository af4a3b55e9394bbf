package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// terminationTimeout is how long a command may take to end after an interrupt of the runner.
const terminationTimeout = 10 * time.Second

// workspace has the temporary files of one run.
type workspace struct{ programDirectory, logDirectory string }

func createWorkspace() (*workspace, error) {
	programDirectory, programError := os.MkdirTemp("", "cowstore-test-programs-")
	logDirectory, logError := os.MkdirTemp("", "cowstore-test-logs-")
	return &workspace{programDirectory, logDirectory}, errors.Join(programError, logError)
}

func (w *workspace) removeFiles(keepsLogs bool) {
	_ = os.RemoveAll(w.programDirectory)
	if !keepsLogs {
		_ = os.RemoveAll(w.logDirectory)
	}
}

// command is a program to run, by default in the repository's root.
type command struct {
	arguments, environment []string
	directory              string
}

// runCommand returns the command's output, and an outcome that lists name as its failure unless it exits with 0.
// The output goes to a file, because a process that a test leaves behind would keep a pipe open.
func (w *workspace) runCommand(ctx context.Context, name string, described command) (found outcome, output string) {
	fileName := strings.NewReplacer("./", "", "/", "_", " ", "_").Replace(name)
	log, err := os.CreateTemp(w.logDirectory, fmt.Sprintf("%.100s-*.log", fileName))
	if err != nil {
		return outcome{failures: []string{name}, failureOutput: err.Error()}, ""
	}
	defer log.Close()
	process := exec.CommandContext(ctx, described.arguments[0], described.arguments[1:]...)
	process.Dir, process.Stdout, process.Stderr = described.directory, log, log
	process.Env = append(process.Environ(), described.environment...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.WaitDelay = terminationTimeout
	runError := process.Run()
	content, readError := os.ReadFile(log.Name())
	found.logPath = log.Name()
	if process.ProcessState != nil {
		found.cpuTime = process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	}
	if err := errors.Join(runError, readError); err != nil {
		found.failures, found.failureOutput = []string{name}, fmt.Sprintf("%s%v", content, err)
	}
	return found, string(content)
}

// newCommandJob returns a job whose successors run only if the command succeeds.
func (w *workspace) newCommandJob(described job, run command, successors ...job) job {
	described.run = func(ctx context.Context, _ int) outcome {
		found, _ := w.runCommand(ctx, described.stage+" "+described.name, run)
		if len(found.failures) == 0 {
			found.successors = successors
		}
		return found
	}
	return described
}

// readOutput returns the lines that a short command prints.
func readOutput(arguments ...string) ([]string, error) {
	var stderr strings.Builder
	process := exec.Command(arguments[0], arguments[1:]...)
	process.Stderr = &stderr
	output, err := process.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w\n%s", arguments, err, stderr.String())
	}
	return strings.FieldsFunc(string(output), func(r rune) bool { return r == '\n' }), nil
}
