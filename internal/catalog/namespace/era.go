package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// SkipEras prepares a catalog that was loaded from a backup. It ends every lease, and skips the numbers that may have
// been issued since. The skipped leases count as issued and ended, so their transactions are closed.
func SkipEras(tx *state.Tx, eraCount uint64) {
	for key, row := range liveLeases.Scan(tx, nil, nil) {
		row.EndReason = "the catalog was restored from a backup"
		(&lease{Lease: row, id: block.LeaseID(key.Uint64(0))}).save(tx)
	}
	lastID.Add(tx, eraCount*block.RevisionStride)
	lastLease.Add(tx, eraCount*block.CounterStride)
	lastFrozenCycle.Add(tx, eraCount*block.CounterStride)
}
