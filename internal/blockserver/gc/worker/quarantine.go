package worker

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// updateQuarantines tells the stores with quarantined extents which transactions cannot have a record in them.
func (w *Worker) updateQuarantines(ctx context.Context) {
	stores := slices.DeleteFunc(slices.Clone(w.options.Stores.ListOpenStores()), func(localStore *store.Store) bool {
		return localStore.Err() != nil || !localStore.HasQuarantine()
	})
	if len(stores) == 0 {
		return
	}
	var unused frontier.Set
	response, err := catalogclient.Call(ctx, w.options.Catalog, protocol.GetUnusedTransactions, &protocol.Empty{})
	if err == nil {
		unused, err = frontier.Decode(response.Transactions)
	}
	if err != nil {
		// A leader of an earlier release lacks the method. The next sweep repeats the request.
		w.options.Logger.Info("quarantined extents are kept for another cycle", "error", err)
		return
	}
	for _, localStore := range stores {
		localStore.RecordUnusedTransactions(response.CurrentEpoch, response.ReportEpoch, unused)
	}
}
