package worker

import (
	"context"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

// A store with less than 1/lowSpaceDivisor of its capacity free does not yield: its uploads are about to
// need the space.
const lowSpaceDivisor = 20

func isSpaceLow(localStore *store.Store) bool {
	usage := localStore.Usage()
	return usage.FreeBytes < usage.CapacityBytes/lowSpaceDivisor
}

// reclaimerSet has a goroutine for each store.
type reclaimerSet struct {
	worker *Worker
	group  *sched.Group

	mutex sync.Mutex
	loops map[*store.Store]reclaimLoop
}

type reclaimLoop struct {
	wakeup sched.Signal
	cancel context.CancelFunc
}

// notifyAll wakes the goroutines. It also starts and ends those of the stores that have joined and left.
func (r *reclaimerSet) notifyAll(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stores := r.worker.options.Stores.ListOpenStores()
	for _, localStore := range stores {
		if _, isStarted := r.loops[localStore]; !isStarted {
			ctx, cancel := context.WithCancel(ctx)
			wakeup := r.worker.startLoop(ctx, r.group, func() { r.worker.reclaimSpace(ctx, localStore) })
			r.loops[localStore] = reclaimLoop{wakeup, cancel}
		}
		r.loops[localStore].wakeup.Notify()
	}
	for localStore, loop := range r.loops {
		if !slices.Contains(stores, localStore) {
			loop.cancel()
			delete(r.loops, localStore)
		}
	}
}

// reclaimSpace returns the space of swept blocks and dropped replicas to the file system.
func (w *Worker) reclaimSpace(ctx context.Context, localStore *store.Store) {
	for hasMore := localStore.Err() == nil; hasMore; {
		err := w.runBackgroundStep(ctx, localStore, func() (err error) {
			hasMore, err = localStore.Reclaim()
			return err
		})
		if err != nil {
			if ctx.Err() == nil {
				w.options.Logger.Warn("reclaiming space failed", "store", localStore.ID(), "error", err)
			}
			return
		}
	}
}

// runBackgroundStep runs step and, if the store served other requests meanwhile, sleeps for as long as step took. So
// the caller gets all of an idle disk's time, and half of a busy one's.
func (w *Worker) runBackgroundStep(ctx context.Context, localStore *store.Store, step func() error) error {
	scheduler := w.options.Scheduler
	startTime, before := scheduler.Now(), localStore.Statistics()
	if err := step(); err != nil {
		return err
	}
	after := localStore.Statistics()
	if after.PutBlocks == before.PutBlocks && after.ReadBlocks == before.ReadBlocks || isSpaceLow(localStore) {
		return ctx.Err()
	}
	return sched.Sleep(ctx, scheduler, scheduler.Now()-startTime)
}
