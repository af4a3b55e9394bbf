package repair

import (
	"context"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

const (
	// A step of scrubbing covers 1/minScrubStepCount of scrub_interval, or maxScrubStep if that is less.
	minScrubStepCount = 32
	maxScrubStep      = time.Minute
	// phaseMultiplier is 2^64 divided by the golden ratio, which spreads consecutive IDs evenly.
	phaseMultiplier = 0x9e3779b97f4a7c15
)

// runScrubber checks every segment of a store, and compares every replica with its peers, once per scrub_interval. A
// position cycles through the 64-bit integers in that time, and each ID has a fixed phase in the cycle. The store keeps
// the position, so a server that restarts more often than that still checks everything.
func (s *Service) runScrubber(ctx context.Context, localStore *managedStore) {
	scrubber, scheduler := store.NewScrubber(localStore.Store), s.options.Scheduler
	for stepStart := scheduler.Now(); ctx.Err() == nil && localStore.Err() == nil; {
		current, _ := s.getSettings()
		step := max(min(current.ScrubInterval/minScrubStepCount, maxScrubStep), 1)
		stepStart = max(stepStart, scheduler.Now()-current.ScrubInterval)
		if remaining := stepStart + step - scheduler.Now(); remaining > 0 {
			scheduler.Wait(ctx, localStore.settingsChanged, remaining)
			continue
		}
		position := scrubber.GetPosition()
		distance := math.MaxUint64 / uint64(current.ScrubInterval) * uint64(step)
		isDue := func(id uint64) bool { return id*phaseMultiplier-position < distance }
		// Scrubbing fails only if ctx has ended or the store is offline, which heartbeats report.
		if s.scrubSegments(ctx, scrubber, isDue) == nil {
			s.requestSyncs(localStore, isDue)
			scrubber.RecordPosition(position + distance)
		}
		stepStart += step
	}
}

func (s *Service) scrubSegments(ctx context.Context, scrubber *store.Scrubber, isDue func(id uint64) bool) error {
	for _, id := range scrubber.ListSegments(isDue) {
		checkedBytes, err := scrubber.ScanSegment(ctx, id)
		if err != nil {
			return err
		}
		s.updateStatistics(func(statistics *Statistics) { statistics.ScrubbedBytes += checkedBytes })
	}
	corruptCount, err := scrubber.VerifyDoubtfulSegments()
	s.updateStatistics(func(statistics *Statistics) { statistics.CorruptBlocks += corruptCount })
	return err
}

func (s *Service) requestSyncs(localStore *managedStore, isDue func(id uint64) bool) {
	for _, stored := range localStore.ListReplicas() {
		if replica := s.findReplica(localStore, stored.Partition); replica != nil && isDue(uint64(stored.Partition)) {
			replica.updateProgress(func(known *progress) { known.isSyncRequested = true })
			replica.wakeup.Notify()
		}
	}
}
