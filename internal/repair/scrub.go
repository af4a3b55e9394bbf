package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/timbrel-animation/cowstore/internal/store"
)

// runScrubber checks every block of disk once per scrub_interval, at an even pace. The order of partitions is random,
// so that a server that restarts more often than that does not check the same ones each time.
func (s *Service) runScrubber(ctx context.Context, disk *disk) {
	scheduler := s.options.Scheduler
	for ctx.Err() == nil && disk.Err() == nil {
		start, replicas := scheduler.Now(), disk.ListReplicas()
		for position, index := range rand.New(scheduler).Perm(len(replicas)) {
			stored := replicas[index]
			waitForSchedule := func(checkedBytes int64) {
				fraction := min(float64(checkedBytes)/float64(max(stored.LiveBytes, 1)), 1)
				s.waitForScrubSchedule(ctx, disk, start, (float64(position)+fraction)/float64(len(replicas)))
			}
			// The first step is due at the end of its share of the interval, so that a start costs no I/O.
			waitForSchedule(batchSize)
			if replica := s.findReplica(disk, stored.Partition); replica != nil && ctx.Err() == nil {
				replica.checkPeriodically(ctx, func(checkedBytes int64) { waitForSchedule(checkedBytes + batchSize) })
			}
		}
		s.waitForScrubSchedule(ctx, disk, start, 1)
	}
}

// waitForScrubSchedule returns once fraction of the current scrub_interval has passed since start, or ctx has ended.
func (s *Service) waitForScrubSchedule(ctx context.Context, disk *disk, start time.Duration, fraction float64) {
	for ctx.Err() == nil {
		current, _ := s.getSettings()
		remaining := time.Duration(fraction*float64(current.ScrubInterval)) - (s.options.Scheduler.Now() - start)
		if remaining <= 0 {
			return
		}
		s.options.Scheduler.Wait(ctx, disk.settingsChanged, remaining)
	}
}

// checkPeriodically scrubs the replica and then, if it is a member, has it compare its index with its peers'.
func (r *replica) checkPeriodically(ctx context.Context, waitForSchedule func(checkedBytes int64)) {
	// Scrubbing fails only if ctx has ended, the replica was dropped or the store is offline, which heartbeats report.
	if r.scrub(ctx, scrubPriority, waitForSchedule) == nil {
		r.updateProgress(func(known *progress) { known.isSyncRequested = true })
		r.wakeup.Notify()
	}
}

// scrub checks the CRC of every block, which turns the damaged ones into missing rows. It calls waitForSchedule, unless
// that is nil, between steps.
func (r *replica) scrub(ctx context.Context, urgency priority, waitForSchedule func(checkedBytes int64)) error {
	var result store.ScrubResult
	for checkedBytes := int64(0); ; {
		err := r.disk.throttle.run(ctx, urgency, func() (byteCount int64, err error) {
			result, err = r.disk.Scrub(r.partition, result.Last, batchSize)
			return result.CheckedBytes, err
		})
		if err != nil {
			return err
		}
		r.service.updateStatistics(func(statistics *Statistics) {
			statistics.ScrubbedBytes += result.CheckedBytes
			statistics.CorruptBlocks += result.CorruptCount
		})
		if !result.HasMore {
			return nil
		}
		if checkedBytes += result.CheckedBytes; waitForSchedule != nil {
			waitForSchedule(checkedBytes)
		}
	}
}
