package transport

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// maximumVectorCount is the kernel's IOV_MAX.
const maximumVectorCount = 1024

// rawSocket reads and writes a TCP connection without announcing the system calls to the Go scheduler.
//
// The descriptor is non-blocking, so the calls only copy, and waiting is still left to the network poller. Package net
// announces them, which wakes the runtime's monitor thread; a copy of 64 KiB then lasts long enough for that thread to
// hand the processor to a third one. Those context switches cost more than the copy (journal/read-path.md).
//
// One goroutine at a time reads, and one writes. The state is in fields, so that a call allocates nothing.
type rawSocket struct {
	net.Conn
	raw           syscall.RawConn
	input, output transfer
	// onWriteBlocked is called by a write that has to wait for the peer.
	onWriteBlocked func()
	// blockedSince is when a write found the socket full, or nil if one has made progress since.
	// Any goroutine may read it.
	blockedSince atomic.Pointer[time.Time]
	// lastReadAt holds the time.Duration of sched.System at which a read last returned. Any goroutine may read it.
	lastReadAt atomic.Int64
	// lastWriteAt is the same for writes.
	lastWriteAt atomic.Int64
	// readTimeout, if nonzero, bounds each read.
	readTimeout time.Duration
	clock       *transferClock
	traffic     *Traffic
}

// transfer is one direction of a rawSocket.
type transfer struct {
	trap    uintptr
	vectors []unix.Iovec
	// callback calls invoke.
	callback  func(descriptor uintptr) bool
	byteCount uintptr
	errno     syscall.Errno
}

// newRawSocket takes a TCP connection.
func newRawSocket(connection net.Conn, onWriteBlocked func()) *rawSocket {
	// SyscallConn fails only for a nil connection.
	raw, _ := connection.(syscall.Conn).SyscallConn()
	s := &rawSocket{
		Conn:           connection,
		raw:            raw,
		input:          transfer{trap: unix.SYS_READV},
		output:         transfer{trap: unix.SYS_WRITEV},
		onWriteBlocked: onWriteBlocked,
		clock:          new(transferClock),
		traffic:        new(Traffic),
	}
	s.input.callback = s.input.invoke
	s.output.callback = func(descriptor uintptr) bool {
		isReady := s.output.invoke(descriptor)
		s.recordReadiness(isReady)
		return isReady
	}
	return s
}

func (s *rawSocket) Read(destination []byte) (int, error) {
	if s.readTimeout > 0 {
		if err := s.SetReadDeadline(time.Now().Add(s.readTimeout)); err != nil {
			return 0, err
		}
	}
	count, err := s.input.run(s.raw.Read, [][]byte{destination}, 0)
	s.lastReadAt.Store(int64(sched.System.Now()))
	s.traffic.ReceivedBytes.Add(uint64(count))
	if count == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) writeAll(parts ...[]byte) error {
	for written, total := 0, sumLengths(parts); written < total; {
		startTime := sched.System.Now()
		count, err := s.output.run(s.raw.Write, parts, written)
		if err != nil {
			return err
		}
		s.clock.recordProgress(startTime)
		s.lastWriteAt.Store(int64(sched.System.Now()))
		s.traffic.SentBytes.Add(uint64(count))
		written += count
	}
	return nil
}

// run transfers some of the bytes that follow offset in the concatenation of parts. poll waits until it can.
func (t *transfer) run(poll func(func(uintptr) bool) error, parts [][]byte, offset int) (int, error) {
	t.vectors = t.vectors[:0]
	for _, part := range parts {
		if offset < len(part) && len(t.vectors) < maximumVectorCount {
			vector := unix.Iovec{Base: &part[offset]}
			vector.SetLen(len(part) - offset)
			t.vectors = append(t.vectors, vector)
		}
		offset = max(0, offset-len(part))
	}
	defer clear(t.vectors)
	if err := poll(t.callback); err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError("socket I/O", t.errno)
	}
	return int(t.byteCount), nil
}

// invoke makes the system call, and returns false if the socket is not ready.
func (t *transfer) invoke(descriptor uintptr) bool {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		t.byteCount, _, t.errno = syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.vectors))),
			uintptr(len(t.vectors)))
	}
	return t.errno != unix.EAGAIN
}

// recordReadiness takes whether the socket accepted a write.
func (s *rawSocket) recordReadiness(isReady bool) {
	if isReady {
		s.blockedSince.Store(nil)
	} else {
		s.blockedSince.CompareAndSwap(nil, new(time.Now()))
		s.onWriteBlocked()
	}
}

// getStallTime returns for how long a write has made no progress.
func (s *rawSocket) getStallTime() time.Duration {
	if blockedSince := s.blockedSince.Load(); blockedSince != nil {
		return time.Since(*blockedSince)
	}
	return 0
}
