// Package sched abstracts time, concurrency and randomness, so that production code also runs single-threaded under a
// seeded simulation.
//
// Code that takes a Scheduler follows four rules:
//
//  1. It starts goroutines only with Go or a Group.
//  2. It blocks only in Wait, in the helpers of this package, in an RPC, or in disk I/O. Non-blocking channel
//     operations and context.WithCancel are allowed.
//  3. It holds no sync.Mutex while it waits or makes an RPC. A Semaphore may be held.
//  4. Its behaviour does not depend on map iteration order, the time package's clock or global random numbers.
package sched

import (
	"context"
	"math/rand/v2"
	"time"
)

// NoTimeout disables the timeout of Wait.
const NoTimeout time.Duration = -1

// Scheduler provides a monotonic clock, goroutines and random numbers. It is safe for concurrent use.
type Scheduler interface {
	// Now returns the monotonic time since an arbitrary origin.
	Now() time.Duration
	// WallTime returns the calendar time, which may step. It is for display only (R3).
	WallTime() time.Time
	// Go runs task concurrently.
	Go(task func())
	// Wait receives from signal and returns true, or returns false once timeout has passed or ctx has ended.
	// The signal is closed, buffered or nil: a sender never blocks.
	Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool
	// WithTimeout is context.WithTimeout on this scheduler's clock.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// Uint64 returns a random number, which makes a Scheduler a rand.Source.
	Uint64() uint64
}

// System is the Scheduler of the Go runtime.
var System Scheduler = system{origin: time.Now()}

type system struct{ origin time.Time }

func (s system) Now() time.Duration { return time.Since(s.origin) }

func (system) WallTime() time.Time { return time.Now() }

func (system) Go(task func()) {
	go func() {
		growStack(0)
		task()
	}()
}

// growStack makes the runtime allocate a stack that is large enough for an RPC, while there are no frames to relocate.
// Growing it on demand took 4% of a client's CPU time. The index keeps the compiler from removing the array.
//
//go:noinline
func growStack(index int) byte {
	var frame [10 << 10]byte
	return frame[index]
}

func (system) Uint64() uint64 { return rand.Uint64() }

func (system) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

func (system) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
		return true
	default:
	}
	// A timer that has expired at its creation can crash the race detector inside a synctest bubble.
	if timeout <= 0 && timeout != NoTimeout {
		return false
	}
	var expired <-chan time.Time
	if timeout != NoTimeout {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-signal:
		return true
	case <-expired:
	case <-ctx.Done():
	}
	return false
}

// Sleep waits for duration. It returns ctx's error if ctx has ended.
func Sleep(ctx context.Context, scheduler Scheduler, duration time.Duration) error {
	scheduler.Wait(ctx, nil, max(duration, 0))
	return ctx.Err()
}
