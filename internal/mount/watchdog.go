package mount

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/mount/save"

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
	device    int
	logger    *slog.Logger
	processes process.Table

	mutex sync.Mutex
	// requests holds the running handlers by their request's Unique. They share one timer, because setting one for each
	// would slow small writes.
	requests   map[uint64]*watchedRequest
	isTimerSet bool
}

type watchedRequest struct {
	header  fuse.InHeader
	start   time.Time
	timeout time.Duration
	// abandon is called with ETIMEDOUT, EINTR or, for a killed process, ESRCH. It returns the error for the process.
	abandon func(cause syscall.Errno) syscall.Errno
	// The watchdog's mutex guards the remaining fields. answerHook may be nil.
	isAnswered bool
	answerHook func()
}

// runHandler runs handle for the request with header. isLate means that the kernel will discard status.
func (w *watchdog) runHandler(
	header *fuse.InHeader, timeout time.Duration, handle func() fuse.Status, abandon func(syscall.Errno) syscall.Errno,
) (status fuse.Status, isLate bool) {
	request := &watchedRequest{header: *header, start: time.Now(), timeout: timeout, abandon: abandon}
	w.mutex.Lock()
	w.requests[header.Unique] = request
	w.setTimer()
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.requests, request.header.Unique)
		isLate = request.isAnswered
	}()
	return handle(), false
}

// setTimer requires the mutex.
func (w *watchdog) setTimer() {
	if !w.isTimerSet && len(w.requests) > 0 {
		w.isTimerSet = true
		time.AfterFunc(watchdogInterval, w.checkRequests)
	}
}

// reserveReply reports whether the kernel will receive the reply of the calling handler, and then keeps it so.
func (w *watchdog) reserveReply(unique uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := w.requests[unique]
	delete(w.requests, unique)
	return request == nil || !request.isAnswered
}

// checkPending fails if the watchdog has answered the request. Later edits, or the RELEASE, may then have overtaken it.
func (w *watchdog) checkPending(unique uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if request := w.requests[unique]; request != nil && request.isAnswered {
		return save.ErrAbandoned
	}
	return nil
}

// setAnswerHook calls hook once the watchdog has answered the request.
func (w *watchdog) setAnswerHook(unique uint64, hook func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if request := w.requests[unique]; request != nil {
		if request.answerHook = hook; request.isAnswered {
			hook()
		}
	}
}

// checkRequests polls the threads. INTERRUPT would not do: it arrives only for the first signal, which may be a
// harmless one such as SIGCHLD, and never for the FLUSH of a process that is already dying.
func (w *watchdog) checkRequests() {
	w.mutex.Lock()
	requests := maps.Clone(w.requests)
	maps.DeleteFunc(requests, func(_ uint64, request *watchedRequest) bool { return request.isAnswered })
	w.mutex.Unlock()
	for _, request := range requests {
		var thread process.State
		if time.Since(request.start) > interruptDelay {
			thread, _ = w.processes.InspectThread(int(request.header.Pid))
		}
		switch {
		case thread.IsKilled:
			w.answerRequest(request, syscall.ESRCH)
		case thread.HasTerminatingSignal:
			w.answerRequest(request, syscall.EINTR)
		case time.Since(request.start) > request.timeout+timeoutMargin:
			w.answerRequest(request, syscall.ETIMEDOUT)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isTimerSet = false
	w.setTimer()
}

func (w *watchdog) answerRequest(request *watchedRequest, cause syscall.Errno) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.requests[request.header.Unique] != request {
		return
	}
	w.logger.Warn("a call stopped waiting for the cluster", "thread", request.header.Pid, "cause", cause)
	if request.isAnswered = true; request.answerHook != nil {
		request.answerHook()
	}
	header := fuse.OutHeader{Status: -int32(request.abandon(cause)), Unique: request.header.Unique}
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
