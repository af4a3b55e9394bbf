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
	// maxSharedTurnCount copy steps run together, so that a disk has work while one step waits for a busy peer.
	maxSharedTurnCount = 2
	// maxPause keeps a step that waited for a slow peer from being multiplied.
	maxPause = 500 * time.Millisecond
)

// throttle runs the background steps of one store in turns, by priority, within a rate limit.
type throttle struct {
	scheduler      sched.Scheduler
	bytesPerSecond int64
	// countPutBlocks returns the number of blocks that clients have put.
	countPutBlocks func() int64

	mutex     sync.Mutex
	turnCount int
	// holders have a turn. A second one joins only if both share theirs, and the latest step was followed by no pause.
	holders   []*waiter
	hasPaused bool
	// waiters is in order of arrival.
	waiters []*waiter
	// nextStart is the earliest time of the next step.
	nextStart time.Duration
	// lastPutCount was read at lastEnd, the end of the previous step.
	lastEnd      time.Duration
	lastPutCount int64
}

type waiter struct {
	urgency  priority
	isShared bool
	granted  sched.Signal
}

// run waits for its turn and calls step, which returns the number of bytes that it moved. While clients put many
// blocks, the turn is followed by a pause, unless the step saved a last copy.
func (t *throttle) run(ctx context.Context, urgency priority, step func() (int64, error)) error {
	return t.runStep(ctx, &waiter{urgency: urgency}, step)
}

// runStep is run for a waiter that may share its turn.
func (t *throttle) runStep(ctx context.Context, self *waiter, step func() (int64, error)) error {
	nextStart, hasTurn := t.acquireTurn(ctx, self)
	if !hasTurn {
		return ctx.Err()
	}
	defer t.releaseTurn(self)
	if err := sched.Sleep(ctx, t.scheduler, nextStart-t.scheduler.Now()); err != nil {
		return err
	}
	t.mutex.Lock()
	start, previousEnd, previousPutCount := t.scheduler.Now(), t.lastEnd, t.lastPutCount
	t.mutex.Unlock()
	byteCount, err := step()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	end, putCount := t.scheduler.Now(), t.countPutBlocks()
	t.nextStart = max(t.nextStart, start) + time.Duration(byteCount*int64(time.Second)/t.bytesPerSecond)
	putRate := float64(putCount-previousPutCount) / max(end-previousEnd, 1).Seconds()
	pause := computePause(end-start, putRate)
	if t.hasPaused = pause > 0 && err == nil && self.urgency > lastCopyPriority; t.hasPaused {
		t.nextStart = max(t.nextStart, end+pause)
	}
	t.lastEnd, t.lastPutCount = end, putCount
	return err
}

// computePause returns the pause after a step of stepDuration while clients put putRate blocks per second.
func computePause(stepDuration time.Duration, putRate float64) time.Duration {
	return min(time.Duration(min(putRate/busyPutRate, maxPauseFactor))*stepDuration, maxPause)
}

// acquireTurn returns the earliest start of the step, or false if ctx ended first.
func (t *throttle) acquireTurn(ctx context.Context, self *waiter) (nextStart time.Duration, hasTurn bool) {
	self.granted = sched.NewSignal()
	t.mutex.Lock()
	t.waiters = append(t.waiters, self)
	t.grantTurns()
	t.mutex.Unlock()

	t.scheduler.Wait(ctx, self.granted, sched.NoTimeout)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters = removeWaiter(t.waiters, self)
	return t.nextStart, slices.Contains(t.holders, self)
}

func (t *throttle) releaseTurn(self *waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holders = removeWaiter(t.holders, self)
	t.grantTurns()
}

// grantTurns requires the mutex.
func (t *throttle) grantTurns() {
	for len(t.waiters) > 0 && len(t.holders) < maxSharedTurnCount {
		next := t.waiters[0]
		if (t.turnCount+1)%fairTurnPeriod != 0 {
			next = slices.MinFunc(t.waiters, func(a, b *waiter) int { return cmp.Compare(a.urgency, b.urgency) })
		}
		if len(t.holders) > 0 && (t.hasPaused || !next.isShared || !t.holders[0].isShared) {
			return
		}
		t.turnCount++
		t.waiters, t.holders = removeWaiter(t.waiters, next), append(t.holders, next)
		next.granted.Notify()
	}
}

func removeWaiter(waiters []*waiter, removed *waiter) []*waiter {
	return slices.DeleteFunc(waiters, func(other *waiter) bool { return other == removed })
}
