package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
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

// isLeaseSkipped reports whether SkipEras has passed over a lease, so that this catalog has none of its commits. The
// counter's remainder continues across eras: a lease that was not skipped has a lower one than all later leases.
func isLeaseSkipped(reader state.Reader, id block.LeaseID) bool {
	next := lastLease.Get(reader) + 1
	for _, table := range []state.Table[catalogpb.Lease]{liveLeases, endedLeases} {
		for key := range table.Scan(reader, state.NewKey(uint64(id)), nil) {
			next = min(next, key.Uint64(0))
			break
		}
	}
	return next > uint64(id) && next%block.CounterStride <= uint64(id)%block.CounterStride
}
