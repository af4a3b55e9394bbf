package repair

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// limitedStepDuration is the part of a limit's allowance that one step may use.
const limitedStepDuration = 250 * time.Millisecond

// copyLimit is the operator's restriction of the copies into each store. It exempts the second copy of a block.
type copyLimit struct {
	isPaused bool
	// bytesPerSecond is 0 without a limit.
	bytesPerSecond int64
	// replaced is closed when the limit changes.
	replaced chan struct{}
}

// setCopyLimit is called only by the heartbeat loop.
func (s *Service) setCopyLimit(isPaused bool, bytesPerSecond int64) {
	if previous := s.copyLimit.Load(); previous.isPaused != isPaused || previous.bytesPerSecond != bytesPerSecond {
		s.copyLimit.Store(&copyLimit{isPaused, bytesPerSecond, make(chan struct{})})
		close(previous.replaced)
	}
}

func (l *copyLimit) isUnrestricted() bool { return !l.isPaused && l.bytesPerSecond == 0 }

// computeDelay returns how long a copy must wait at elapsed after one of byteCount began. It may be sched.NoTimeout.
// It requires a restriction.
func (l *copyLimit) computeDelay(byteCount int64, elapsed time.Duration) time.Duration {
	if l.isPaused {
		return sched.NoTimeout
	}
	return max(time.Duration(byteCount*int64(time.Second)/l.bytesPerSecond)-elapsed, 0)
}

// countStepBlocks returns the number of blocks of blockSize that one step may request.
func (l *copyLimit) countStepBlocks(blockSize int) int {
	const unlimitedCount = 2 * streamCount * maxCopyRowCount
	if l.bytesPerSecond == 0 {
		return unlimitedCount
	}
	return int(min(max(l.bytesPerSecond/int64(time.Second/limitedStepDuration)/int64(blockSize), 1), unlimitedCount))
}

// runCopyStep is throttle.run for a step that copies at most maxBlockCount blocks from peers. It waits for the limit
// without the store's turn, which a last copy may need.
func (r *replica) runCopyStep(
	ctx context.Context, urgency priority, step func(maxBlockCount int) (int64, error),
) error {
	scheduler, localStore := r.service.options.Scheduler, r.store
	current, _ := r.service.getSettings()
	for {
		var delay time.Duration
		limit, isOutdated := r.service.copyLimit.Load(), false
		self := &waiter{urgency: urgency, isShared: urgency == lastCopyPriority || limit.isUnrestricted()}
		err := localStore.throttle.runStep(ctx, self, func() (byteCount int64, err error) {
			if isOutdated = urgency != lastCopyPriority && limit != r.service.copyLimit.Load(); isOutdated {
				return 0, nil
			} else if self.isShared {
				return step(new(copyLimit).countStepBlocks(current.BlockSize))
			}
			now := scheduler.Now()
			if delay = limit.computeDelay(localStore.lastCopyBytes, now-localStore.lastCopyTime); delay != 0 {
				return 0, nil
			}
			byteCount, err = step(limit.countStepBlocks(current.BlockSize))
			localStore.lastCopyBytes, localStore.lastCopyTime = byteCount, now
			return byteCount, err
		})
		if isOutdated {
			continue
		} else if delay == 0 {
			return err
		} else if delay != sched.NoTimeout {
			// The blocks with the fewest copies wake first.
			delay += time.Duration(urgency) * time.Millisecond
		}
		if scheduler.Wait(ctx, limit.replaced, delay); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
