package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// followStoreSet starts and stops the maintenance of the stores that have joined and left since the previous call.
func (h *heartbeatLoop) followStoreSet(ctx context.Context) {
	previous := h.listStores()
	var current []*managedStore
	for _, opened := range h.options.Stores.ListOpenStores() {
		if index := slices.IndexFunc(previous, func(d *managedStore) bool { return d.Store == opened }); index >= 0 {
			current = append(current, previous[index])
		} else {
			current = append(current, h.startStore(ctx, opened))
		}
	}
	if slices.Equal(previous, current) {
		return
	}
	h.stores.Store(&current)
	for _, localStore := range previous {
		if !slices.Contains(current, localStore) {
			h.stopStore(localStore)
		}
	}
	h.requestWholeMap()
}

func (h *heartbeatLoop) startStore(ctx context.Context, opened *store.Store) *managedStore {
	started := newManagedStore(opened, h.options)
	ctx, started.cancelTasks = context.WithCancel(ctx)
	started.startTask = func(run func(context.Context)) {
		h.tasks.Go(func() error {
			run(ctx)
			return nil
		})
	}
	started.startTask(func(ctx context.Context) { h.runScrubber(ctx, started) })
	for _, existing := range started.ListReplicas() {
		h.startReplica(started, existing.Partition)
	}
	return started
}

func (h *heartbeatLoop) stopStore(removed *managedStore) {
	removed.cancelTasks()
	h.replicas = slices.DeleteFunc(h.replicas, func(r *replica) bool { return r.store == removed })
	maps.DeleteFunc(h.assignments, func(r *replica, _ *protocol.PartitionAssignment) bool { return r.store == removed })
}
