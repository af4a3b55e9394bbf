package workload

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	// originalGroupCount is the number of initial groups that are uploaded. The others are their clones.
	originalGroupCount = 4
	setupConcurrency   = 8
)

// population is a fixed number of slots, in order of popularity. Each holds one group of files at a time.
type population struct {
	slots      []slot
	groupCount atomic.Uint64
}

type slot struct {
	// firstFile changes only after the commit that created the group has been acknowledged.
	firstFile atomic.Uint64
	// isClaimed is set while a writer replaces the group.
	isClaimed atomic.Bool
}

func (s *slot) getFile(index int) history.File {
	return history.File(s.firstFile.Load() + uint64(index))
}

func newPopulation(slotCount int) *population { return &population{slots: make([]slot, slotCount)} }

func (p *population) allocateGroup() history.File {
	return history.File(p.groupCount.Add(1) * history.GroupSize)
}

func (p *population) pickPopularSlot(worker *load.Worker) *slot {
	return &p.slots[worker.PickPopular(len(p.slots))]
}

func (p *population) pickPopularFile(worker *load.Worker) history.File {
	return p.pickPopularSlot(worker).getFile(worker.Random.IntN(history.GroupSize))
}

// claimSlot returns a slot to replace, or nil if the one drawn is claimed. It never draws from the last quarter, whose
// files must therefore survive every fault of the run.
func (p *population) claimSlot(worker *load.Worker) *slot {
	if drawn := &p.slots[worker.Random.IntN(len(p.slots)*3/4)]; drawn.isClaimed.CompareAndSwap(false, true) {
		return drawn
	}
	return nil
}

func (w *workload) createPopulation(ctx context.Context) error {
	createGroup := func(c *client, worker *load.Worker) error {
		var source *slot
		if worker.Index >= originalGroupCount {
			source = &w.population.slots[worker.Index%originalGroupCount]
		}
		return retryCall(func() error {
			_, err := c.runTransaction(ctx, worker, func(t *transaction) error {
				return t.replaceGroup(&w.population.slots[worker.Index], source)
			})
			return err
		})
	}
	if err := w.forEachSlot(0, originalGroupCount, createGroup); err != nil {
		return err
	}
	return w.forEachSlot(originalGroupCount, w.GroupCount, createGroup)
}

func (w *workload) auditAndRemovePopulation(ctx context.Context) error {
	return w.forEachSlot(0, w.GroupCount, func(c *client, worker *load.Worker) (err error) {
		audited := &w.population.slots[worker.Index]
		for index := range history.GroupSize {
			err = errors.Join(err, retryCall(func() error { return c.auditFile(ctx, audited.getFile(index)) }))
		}
		if err != nil {
			return err
		}
		return c.removeGroup(ctx, worker, audited)
	})
}

func (c *client) removeGroup(ctx context.Context, worker *load.Worker, target *slot) error {
	return retryCall(func() error {
		_, err := c.runTransaction(ctx, worker, func(t *transaction) error { return t.removeGroup(target) })
		return err
	})
}

// forEachSlot calls visit concurrently, with a worker whose Index is that of the slot.
func (w *workload) forEachSlot(first, end int, visit func(*client, *load.Worker) error) error {
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	for index := first; index < end; index++ {
		worker := w.newWorker(streamPopulation, index)
		group.Go(func() error { return visit(w.getClient(worker), worker) })
	}
	return group.Wait()
}
