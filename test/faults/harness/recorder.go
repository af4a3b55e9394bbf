package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	recordSuffix = ".record"
	// LoadStartMessage is the line with which a recorder announces on stderr that its files exist.
	LoadStartMessage = "load started"
	// recorderDuration is never reached: a recorder ends its load on SIGTERM, and is killed if this process exits.
	recorderDuration = "168h"
)

// recorder is a client process, so that it can be paused and cut off like a server.
type recorder struct {
	command             *exec.Cmd
	recordPath, logPath string
	// exited receives the result of the process, after load is set.
	exited chan error
	load   load.Report
}

// startRecorders returns when the load of each has started.
func startRecorders(
	ctx context.Context, cluster *nemesis.Cluster, executable string, options Options,
) (recorders []*recorder, err error) {
	for index := range options.RecorderCount {
		name := fmt.Sprintf("%s-%d", nemesis.RoleRecorder, index+1)
		prefix := filepath.Join(options.Directory, name)
		r := &recorder{recordPath: prefix + recordSuffix, logPath: prefix + ".log", exited: make(chan error, 1)}
		r.command = exec.CommandContext(ctx, executable, append([]string{
			"record", r.recordPath, "--config", cluster.AdminConfigPath(), "--process-name", name,
			"--duration", recorderDuration, "--seed", fmt.Sprint(options.Seed<<8 + uint64(index)),
			"--space-deadline", options.SpaceDeadline.String(),
		}, options.RecorderArguments...)...)
		if err := r.startProcess(); err != nil {
			return nil, err
		}
		cluster.RegisterRecorder(name, r.command.Process)
		recorders = append(recorders, r)
	}
	for _, started := range recorders {
		err = errors.Join(err, started.waitForLoadStart())
	}
	return recorders, err
}

func (r *recorder) startProcess() error {
	log, err := os.Create(r.logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	var output bytes.Buffer
	r.command.Stdout, r.command.Stderr = &output, log
	r.command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := r.command.Start(); err != nil {
		return err
	}
	go func() {
		err := r.command.Wait()
		if err == nil {
			err = json.Unmarshal(output.Bytes(), &r.load)
		}
		r.exited <- err
	}()
	return nil
}

func (r *recorder) waitForLoadStart() error {
	for {
		select {
		case err := <-r.exited:
			return fmt.Errorf("recorder exited before its load started; see %s: %w", r.logPath, err)
		case <-time.After(50 * time.Millisecond):
		}
		if log, err := os.ReadFile(r.logPath); err != nil || bytes.Contains(log, []byte(LoadStartMessage)) {
			return err
		}
	}
}

// stopRecorders returns when each has audited and deleted its files.
func stopRecorders(recorders []*recorder) (err error) {
	for _, r := range recorders {
		err = errors.Join(err, r.command.Process.Signal(syscall.SIGTERM))
	}
	for _, r := range recorders {
		if exitError := <-r.exited; exitError != nil {
			err = errors.Join(err, fmt.Errorf("recorder failed; see %s: %w", r.logPath, exitError))
		}
	}
	return err
}
