package transport

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// responseMemoryLimit bounds the response payloads that handlers have reserved.
	responseMemoryLimit = 96 << 20
	// connectionResponseLimit is one connection's part of it, so that a few stalled clients cannot hold it all. It
	// lets one reader keep six of a server's disks busy.
	connectionResponseLimit = 24 << 20
	// stalledWriteTimeout is how long a write may make no progress while other responses wait for memory.
	stalledWriteTimeout = time.Second
)

// sharedMemory is the response memory of a server. It signals a wait, so that an idle server needs no timer.
type sharedMemory struct {
	*semaphore.Weighted
	waiterCount atomic.Int64
	exhausted   sched.Signal
}

func newSharedMemory(size int64) *sharedMemory {
	return &sharedMemory{Weighted: semaphore.NewWeighted(size), exhausted: sched.NewSignal()}
}

func (m *sharedMemory) acquireBytes(ctx context.Context, size int) (int64, error) {
	if ctx.Err() == nil && m.TryAcquire(int64(size)) {
		return int64(size), nil
	}
	m.waiterCount.Add(1)
	defer m.waiterCount.Add(-1)
	m.exhausted.Notify()
	return acquireBytes(ctx, m.Weighted, size)
}

// evictStalledClients frees the response memory of clients that have stopped reading, until ctx ends. It closes their
// connections only while a response waits for that memory, so a pause that delays nobody has the whole transferTimeout.
func (s *Server) evictStalledClients(ctx context.Context) {
	for memory := s.responseMemory; ctx.Err() == nil; {
		if memory.waiterCount.Load() == 0 {
			sched.System.Wait(ctx, memory.exhausted, sched.NoTimeout)
		}
		if sched.Sleep(ctx, sched.System, stalledWriteTimeout/4) != nil || memory.waiterCount.Load() == 0 {
			continue
		}
		for key := range s.clients.Range {
			if client := key.(*stream); client.socket.getStallTime() > stalledWriteTimeout {
				s.options.Logger.Warn("closing a stalled connection to free response memory",
					"remote_address", client.socket.RemoteAddr().String())
				client.close()
			}
		}
	}
}

// responseReservation is the memory of one response. It counts against both its connection and the server.
type responseReservation struct {
	connectionMemory             *semaphore.Weighted
	serverMemory                 *sharedMemory
	connectionBytes, serverBytes int64
	stopEarlyRelease             func() bool
}

func (r *responseReservation) ReserveMemory(ctx context.Context, size int) (err error) {
	r.connectionBytes, err = acquireBytes(ctx, r.connectionMemory, min(size, connectionResponseLimit))
	if err == nil {
		// A cancelled read from a disk that hangs must not block the connection's reads from other disks.
		heldBytes := r.connectionBytes
		r.stopEarlyRelease = context.AfterFunc(ctx, func() { r.connectionMemory.Release(heldBytes) })
		r.serverBytes, err = r.serverMemory.acquireBytes(ctx, size)
	}
	return err
}

// holdUntilSent is called when the handler returns, before its context ends.
func (r *responseReservation) holdUntilSent() {
	if r.stopEarlyRelease != nil && !r.stopEarlyRelease() {
		r.connectionBytes = 0
	}
}

func (r *responseReservation) release() {
	if r.connectionBytes+r.serverBytes > 0 {
		r.connectionMemory.Release(r.connectionBytes)
		r.serverMemory.Release(r.serverBytes)
	}
}

func acquireBytes(ctx context.Context, memory *semaphore.Weighted, size int) (int64, error) {
	if memory.Acquire(ctx, int64(size)) != nil {
		return 0, errcode.Overloaded.Errorf("the node had no memory for a response of %d bytes before the request ended",
			size)
	}
	return int64(size), nil
}
