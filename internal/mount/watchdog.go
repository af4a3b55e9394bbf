package mount

import (
	"encoding/binary"
	"errors"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// A signal interrupts only a request that is older than interruptDelay, as none is while the cluster is healthy.
	interruptDelay = 2 * time.Second
	// timeoutMargin lets a handler whose own call has timed out report the cause.
	timeoutMargin    = 500 * time.Millisecond
	watchdogInterval = 100 * time.Millisecond
)

// watchdog answers a request in place of its handler, if the request times out or its process is told to terminate. A
// context could not do that, because handlers also wait for each other's mutexes. The handler runs on with its buffers,
// and the kernel discards its reply.
type watchdog struct {
	// device is the descriptor of /dev/fuse.
	device   int
	header   fuse.InHeader
	deadline time.Time
	// abandon is called with ETIMEDOUT, EINTR or, for a killed process, ESRCH. It returns the error for the process.
	abandon func(cause syscall.Errno) syscall.Errno

	mutex sync.Mutex
	// timer is nil once the handler has returned.
	timer       *time.Timer
	hasAnswered bool
}

func (w *watchdog) start(timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deadline = time.Now().Add(timeout + timeoutMargin)
	w.timer = time.AfterFunc(min(timeout+timeoutMargin, interruptDelay), w.checkRequest)
}

// stop is idempotent, and reports whether the watchdog has answered the request.
func (w *watchdog) stop() (hasAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
	return w.hasAnswered
}

// checkRequest polls the thread. INTERRUPT would not do: it arrives only for the first signal, which may be a harmless
// one such as SIGCHLD, and never for the FLUSH of a process that is already dying.
func (w *watchdog) checkRequest() {
	thread, _ := inspectThread(int(w.header.Pid))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.timer == nil:
	case thread.isKilled:
		w.answerRequest(w.abandon(syscall.ESRCH))
	case thread.hasTerminatingSignal:
		w.answerRequest(w.abandon(syscall.EINTR))
	case !time.Now().Before(w.deadline):
		w.answerRequest(w.abandon(syscall.ETIMEDOUT))
	default:
		w.timer.Reset(watchdogInterval)
	}
}

func (w *watchdog) answerRequest(errno syscall.Errno) {
	w.hasAnswered = true
	header := fuse.OutHeader{Status: -int32(errno), Unique: w.header.Unique}
	header.Length = uint32(binary.Size(header))
	// A struct of integers always encodes, and the write fails only if the kernel has aborted the request.
	reply, _ := binary.Append(nil, binary.NativeEndian, header)
	_, _ = unix.Write(w.device, reply)
}

// findFUSEDescriptor returns the process's descriptor of /dev/fuse, which go-fuse does not expose.
func findFUSEDescriptor() (int, error) {
	descriptors, err := os.ReadDir("/proc/self/fd")
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink("/proc/self/fd/" + descriptor.Name()); target == "/dev/fuse" {
			return strconv.Atoi(descriptor.Name())
		}
	}
	return 0, errors.Join(errors.New("/proc/self/fd has no descriptor of /dev/fuse"), err)
}
