package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// priority orders background steps, lowest first. That of a copy is the number of copies that its blocks have.
type priority int

const (
	lastCopyPriority     priority = 1
	verificationPriority priority = block.ReplicaCount
	// Every fairTurnPeriod-th turn goes to the longest waiter, which gives each priority a minimum share.
	fairTurnPeriod = 16
	// A step delays every put that overlaps it. The pause after it is its own duration for each busyPutRate blocks per
	// second that clients put, and at most maxPauseFactor times that duration.
	// A hard disk never reaches busyPutRate with 4 MiB blocks, so only its queue divides its time.
	busyPutRate    = 100
	maxPauseFactor = 7
	// maxPause keeps a step that waited for a slow peer from being multiplied.
	maxPause = 500 * time.Millisecond
)

// throttle runs the background steps of one store one at a time, by priority, within a rate limit.
type throttle struct {
	scheduler      sched.Scheduler
	bytesPerSecond int64
	// countPutBlocks returns the number of blocks that clients have put.
	countPutBlocks func() int64

	mutex     sync.Mutex
	isBusy    bool
	turnCount int
	// waiters is in order of arrival.
	waiters []*waiter
	// Only the holder of the turn uses the remaining fields. nextStart is the earliest time of the next step.
	nextStart time.Duration
	// lastPutCount was read at lastEnd, the end of the previous step.
	lastEnd      time.Duration
	lastPutCount int64
}

type waiter struct {
	urgency priority
	granted sched.Signal
}

// run waits for its turn and calls step, which returns the number of bytes that it moved. While clients put many
// blocks, the turn is followed by a pause, unless the step saved a last copy.
func (t *throttle) run(ctx context.Context, urgency priority, step func() (int64, error)) error {
	if !t.acquireTurn(ctx, urgency) {
		return ctx.Err()
	}
	defer t.releaseTurn()
	if err := sched.Sleep(ctx, t.scheduler, t.nextStart-t.scheduler.Now()); err != nil {
		return err
	}
	start := t.scheduler.Now()
	byteCount, err := step()
	end := t.scheduler.Now()
	putCount := t.countPutBlocks()
	putRate := float64(putCount-t.lastPutCount) / max(end-t.lastEnd, 1).Seconds()
	period := time.Duration(byteCount * int64(time.Second) / t.bytesPerSecond)
	if err == nil && urgency > lastCopyPriority {
		period = max(period, end-start+computePause(end-start, putRate))
	}
	t.nextStart = start + period
	t.lastEnd = end
	t.lastPutCount = putCount
	return err
}

// computePause returns the pause after a step of stepDuration while clients put putRate blocks per second.
func computePause(stepDuration time.Duration, putRate float64) time.Duration {
	return min(time.Duration(min(putRate/busyPutRate, maxPauseFactor))*stepDuration, maxPause)
}

// acquireTurn returns false if ctx ended first.
func (t *throttle) acquireTurn(ctx context.Context, urgency priority) bool {
	self := &waiter{urgency: urgency, granted: sched.NewSignal()}
	t.mutex.Lock()
	t.waiters = append(t.waiters, self)
	if !t.isBusy {
		t.grantTurn()
	}
	t.mutex.Unlock()

	t.scheduler.Wait(ctx, self.granted, sched.NoTimeout)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.removeWaiter(self)
}

func (t *throttle) releaseTurn() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.grantTurn()
}

// grantTurn requires the mutex.
func (t *throttle) grantTurn() {
	t.isBusy = len(t.waiters) > 0
	if !t.isBusy {
		return
	}
	next := t.waiters[0]
	t.turnCount++
	if t.turnCount%fairTurnPeriod != 0 {
		next = slices.MinFunc(t.waiters, func(a, b *waiter) int { return cmp.Compare(a.urgency, b.urgency) })
	}
	t.removeWaiter(next)
	next.granted.Notify()
}

// removeWaiter requires the mutex. It reports whether removed was waiting.
func (t *throttle) removeWaiter(removed *waiter) bool {
	index := slices.Index(t.waiters, removed)
	if index >= 0 {
		t.waiters = slices.Delete(t.waiters, index, index+1)
	}
	return index >= 0
}
