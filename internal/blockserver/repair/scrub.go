package repair

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// runScrubber checks every block of a store once per scrub_interval, at an even pace and in key order. The store
// keeps the position, so a server that restarts more often than that still checks them all.
func (s *Service) runScrubber(ctx context.Context, localStore *managedStore) {
	for ctx.Err() == nil && localStore.Err() == nil {
		if replicas := localStore.ListReplicas(); len(replicas) > 0 {
			s.scrubNextReplica(ctx, localStore, replicas)
		} else {
			s.waitForScrubSchedule(ctx, localStore, s.options.Scheduler.Now(), 1)
		}
	}
}

// scrubNextReplica scrubs from the store's position to the end of a replica, in that replica's share of the interval. A
// member then compares its index with its peers'.
func (s *Service) scrubNextReplica(ctx context.Context, localStore *managedStore, replicas []store.Replica) {
	start, position := s.options.Scheduler.Now(), localStore.GetScrubPosition()
	stored := replicas[max(0, slices.IndexFunc(replicas, func(stored store.Replica) bool {
		return stored.Partition >= position.Partition
	}))]
	if stored.Partition != position.Partition {
		position = block.Key{}
	}
	// Each step is due at the end of its share of the interval, so that a start costs no I/O.
	dueBytes := int64(batchSize)
	waitForStep := func(previous store.ScrubResult) {
		dueBytes += previous.CheckedBytes
		s.waitForScrubSchedule(ctx, localStore, start,
			min(float64(dueBytes)/float64(max(stored.LiveBytes, 1)), 1)/float64(len(replicas)))
	}
	waitForStep(store.ScrubResult{})
	if replica := s.findReplica(localStore, stored.Partition); replica != nil && ctx.Err() == nil {
		// Scrubbing fails only if ctx has ended, the replica was dropped or the store is offline, which heartbeats report.
		err := replica.scrubBlocks(ctx, scrubPriority, position, func(step store.ScrubResult) {
			localStore.RecordScrubPosition(step.Last)
			waitForStep(step)
		})
		if err == nil {
			replica.updateProgress(func(known *progress) { known.isSyncRequested = true })
			replica.wakeup.Notify()
		}
	}
	if ctx.Err() == nil {
		localStore.RecordScrubPosition(block.Key{ID: block.ID{Partition: stored.Partition + 1}})
	}
}

// waitForScrubSchedule returns once fraction of the current scrub_interval has passed since start, or ctx has ended.
func (s *Service) waitForScrubSchedule(
	ctx context.Context, localStore *managedStore, start time.Duration, fraction float64,
) {
	for ctx.Err() == nil {
		current, _ := s.getSettings()
		remaining := time.Duration(fraction*float64(current.ScrubInterval)) - (s.options.Scheduler.Now() - start)
		if remaining <= 0 {
			return
		}
		s.options.Scheduler.Wait(ctx, localStore.settingsChanged, remaining)
	}
}

// scrubBlocks checks the CRC of every block with a key above after, which turns the damaged ones into missing rows. It
// calls observeStep after each step but the last.
func (r *replica) scrubBlocks(
	ctx context.Context, urgency priority, after block.Key, observeStep func(store.ScrubResult),
) error {
	result := store.ScrubResult{Last: after}
	for {
		err := r.store.throttle.run(ctx, urgency, func() (byteCount int64, err error) {
			result, err = r.store.Scrub(r.partition, result.Last, batchSize)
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
		observeStep(result)
	}
}
