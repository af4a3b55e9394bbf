package cli

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// signalGracePeriod covers the time between the signals that a shell or a scheduler sends to the processes of one job.
const signalGracePeriod = 10 * time.Millisecond

var interruptSignals = []os.Signal{syscall.SIGINT, syscall.SIGTERM}

// isInterrupted reports whether the process has been sent one of interruptSignals. The command's context ends later,
// after the signal has passed a thread and two goroutines.
func (a *application) isInterrupted() bool {
	time.Sleep(signalGracePeriod)
	handlePendingSignals()
	// Each thread makes this call after the signal handler that it is running. A build with cgo does not support it.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0)
	// Stop returns once the handled signals have reached their channels.
	barrier := make(chan os.Signal, 1)
	signal.Notify(barrier, interruptSignals...)
	signal.Stop(barrier)
	return len(a.signals) > 0
}

// handlePendingSignals makes the calling thread take the process's pending signals, by blocking and unblocking them.
func handlePendingSignals() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGTERM-1)
	if unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous) == nil {
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)
	}
}
