package content

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// A save checks one slot ahead for each checkAheadDivisor that it has reused, and at most maxCheckedAhead.
	checkAheadDivisor = 2
	maxCheckedAhead   = 32
	// After a shift two slots show each block, so the last maxSharedChecks are shared for up to maxCheckAge.
	maxSharedChecks = 256
	maxCheckAge     = 5 * time.Second
)

// blockCheck is a server's verification of a block. isIntact is valid once done is closed.
type blockCheck struct {
	id        block.ID
	startedAt time.Duration
	done      chan struct{}
	isIntact  bool
}

// checkTable has one file's recent checks. The zero value is empty.
type checkTable struct {
	mutex sync.Mutex
	// recent is ordered by startedAt.
	recent []*blockCheck
	// reuseCount counts the calls of checkAhead near aheadEnd, the slot of the base up to which checks have started.
	reuseCount, aheadEnd uint64
}

// canReuseRange reports whether a server has just read the block of visible.
func (b *writeBuffer) canReuseRange(ctx context.Context, visible block.Range) bool {
	check := b.startCheck(visible)
	return b.client.scheduler.Wait(ctx, check.done, sched.NoTimeout) && check.isIntact
}

func (b *writeBuffer) startCheck(visible block.Range) *blockCheck {
	t, now := &b.checks, b.client.scheduler.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, check := range slices.Backward(t.recent) {
		if check.id == visible.ID && now-check.startedAt < maxCheckAge {
			return check
		}
	}
	check := &blockCheck{id: visible.ID, startedAt: now, done: make(chan struct{})}
	t.recent = append(t.recent[max(0, len(t.recent)+1-maxSharedChecks):], check)
	b.client.scheduler.Go(func() {
		check.isIntact = b.client.blocks.HasIntactRange(b.lifetime, b.base.Family, visible)
		close(check.done)
	})
	return check
}

// checkAhead records that the base's slot at index is being reused, and starts the checks of those after it. They need
// no memory, so more disks work for a save than it has dirty blocks.
func (b *writeBuffer) checkAhead(ctx context.Context, index uint64) {
	for next, end := b.checks.advanceWindow(index); next < min(end, b.base.CountBlocks(b.base.Size)); next++ {
		slot, err := b.base.Lookup(ctx, next)
		if err != nil {
			// The reuse of that slot reports it.
			return
		}
		for _, group := range tree.GroupByBlock(slot.ListSlices()) {
			b.startCheck(group[0].Range)
		}
	}
}

// advanceWindow returns the slots [first, end) whose checks a reuse at index makes due.
func (t *checkTable) advanceWindow(index uint64) (first, end uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index > t.aheadEnd+maxCheckedAhead || index+maxSharedChecks < t.aheadEnd {
		t.reuseCount, t.aheadEnd = 0, index
	}
	first, t.reuseCount = max(t.aheadEnd, index), t.reuseCount+1
	t.aheadEnd = max(t.aheadEnd, index+1+min(t.reuseCount/checkAheadDivisor, maxCheckedAhead))
	return first, t.aheadEnd
}
