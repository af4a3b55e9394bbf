package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const exitPollInterval = 5 * time.Millisecond

// pidFile is the path of a file that holds a PID. The process inherits a lock on the file, which the kernel releases
// together with the process's sockets. So neither a zombie nor another process with the same PID counts as running.
type pidFile string

// startProcess starts command and records its PID.
func (f pidFile) startProcess(command *exec.Cmd) error {
	// The file gets its final name only once it holds the PID.
	file, err := os.Create(string(f) + ".new")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	command.ExtraFiles = []*os.File{file}
	if err := command.Start(); err != nil {
		return err
	}
	if _, err = fmt.Fprintln(file, command.Process.Pid); err == nil {
		err = os.Rename(file.Name(), string(f))
	}
	if err != nil {
		_ = command.Process.Kill()
	}
	go func() { _ = command.Wait() }()
	return err
}

// read returns the PID of the last process started, or 0, and whether that process is running.
func (f pidFile) read() (pid int, isRunning bool, err error) {
	file, err := os.Open(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return 0, false, fmt.Errorf("test lock of %s: %w", f, err)
	}
	isRunning = lock.Type != unix.F_UNLCK
	// The file is never synced, so an unlocked one may be empty after a power loss.
	if _, err := fmt.Fscan(file, &pid); err != nil && isRunning {
		return 0, false, fmt.Errorf("read PID from %s: %w", f, err)
	}
	return pid, isRunning, nil
}

func (f pidFile) sendSignal(signal syscall.Signal) error {
	pid, isRunning, err := f.read()
	if !isRunning {
		return err
	}
	if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send %s to pid=%d: %w", unix.SignalName(signal), pid, err)
	}
	return nil
}

// terminate sends signals in order, and waits until the process has exited.
func (f pidFile) terminate(ctx context.Context, signals ...syscall.Signal) error {
	for _, signal := range signals {
		if err := f.sendSignal(signal); err != nil {
			return err
		}
	}
	return f.waitForExit(ctx)
}

func (f pidFile) waitForExit(ctx context.Context) error {
	var pid int
	err := sched.Poll(ctx, sched.System, exitPollInterval, func() (_ bool, err error) {
		var isRunning bool
		pid, isRunning, err = f.read()
		return !isRunning, err
	})
	if err != nil {
		return fmt.Errorf("wait for pid=%d to exit: %w", pid, err)
	}
	return nil
}

// isExiting reports whether the process is gone or has a pending SIGKILL. A killed process keeps its lock until its
// last fsync returns, and a start during that time must not be skipped.
func isExiting(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return true
	}
	var pendingSignals uint64
	_, mask, _ := strings.Cut(string(status), "\nShdPnd:")
	_, err = fmt.Sscanf(mask, "%x", &pendingSignals)
	return err == nil && pendingSignals&(1<<(syscall.SIGKILL-1)) != 0
}

// withDirectoryLock runs operation while it holds an exclusive lock on directory.
func withDirectoryLock(directory string, operation func() error) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	return operation()
}
