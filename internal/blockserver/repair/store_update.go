package repair

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// maxStoreUpdateDelay bounds the wait for a disk, so that one that hangs stops no heartbeat.
const maxStoreUpdateDelay = 200 * time.Millisecond

// updateStores passes the catalog's revision, feature level and block size to the stores. A new era or level is written
// to each disk concurrently, normally before the store's first assignment.
func (h *heartbeatLoop) updateStores(ctx context.Context, response *protocol.ServerHeartbeatResponse) {
	scheduler, level := h.options.Scheduler, feature.Decode(response.FeatureLevel)
	var completions []sched.Signal
	for _, localStore := range h.listStores() {
		localStore.RecordRevision(response.Revision)
		if settings.Decode(response.Settings).BlockSize >= 4*store.SmallBlockLength {
			localStore.SeparateSmallBlocks(store.SmallBlockLength)
		}
		isOutdated := localStore.HasNewEra() || localStore.GetLevel() < level
		if !isOutdated || localStore.Err() != nil || localStore.isUpdating.Swap(true) {
			continue
		}
		completion := sched.NewSignal()
		completions = append(completions, completion)
		h.tasks.Go(func() error {
			if err := localStore.syncEraAndLevel(level); err != nil {
				h.options.Logger.Warn("the catalog revision or the feature level was not stored", "level", level, "error", err)
			}
			localStore.isUpdating.Store(false)
			completion.Notify()
			return nil
		})
	}
	deadline := scheduler.Now() + maxStoreUpdateDelay
	for _, completion := range completions {
		scheduler.Wait(ctx, completion, max(deadline-scheduler.Now(), 0))
	}
}

func (d *managedStore) syncEraAndLevel(level feature.Level) (err error) {
	if d.HasNewEra() {
		err = d.SyncRevision()
	}
	return errors.Join(err, d.RaiseLevel(level))
}
