package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// GetEpoch returns the catalog's only clock (R3). It starts at 1.
func GetEpoch(reader state.Reader) uint64 { return currentEpoch.Get(reader) }

func applyAdvanceEpoch(tx *state.Tx, command *catalogpb.AdvanceEpoch) (*protocol.Empty, error) {
	if command.FromEpoch != GetEpoch(tx) {
		return &protocol.Empty{}, nil
	}
	beginEpoch(tx)
	advancePurgeLimit(tx, command.MinimumObservedEpoch)
	for _, id := range command.ExpiringLeases {
		expireLease(tx, block.LeaseID(id))
	}
	for _, inode := range command.OrphanedClones {
		discardDirectoryClone(tx, inode)
	}
	return &protocol.Empty{}, nil
}

// beginEpoch increments and returns the epoch, and retires everything whose retention has passed. retiredBefore never
// falls, so a longer retention setting revives nothing.
func beginEpoch(tx *state.Tx) uint64 {
	epoch := currentEpoch.Increment(tx)
	limit := max(retiredBefore.Get(tx), computeRetiredBefore(GetSettings(tx), epoch))
	retiredBefore.Set(tx, limit)
	retirements.Put(tx, state.NewKey(epoch), &catalogpb.Retirement{RetiredBefore: limit})
	return epoch
}

// computeRetiredBefore returns the first epoch whose retention has not passed in epoch.
func computeRetiredBefore(current settings.Settings, epoch uint64) uint64 {
	return epoch - min(epoch, current.CountEpochs(current.Retention))
}

// advancePurgeLimit releases for purging what was retired in the epochs below observedEpoch, which every live lease
// has observed (R4).
func advancePurgeLimit(tx *state.Tx, observedEpoch uint64) {
	first := minimumObservedEpoch.Get(tx)
	end := min(observedEpoch, first+batchRowCount)
	if end <= first {
		return
	}
	purgeBefore.Set(tx, retirements.Get(tx, state.NewKey(end-1)).RetiredBefore)
	minimumObservedEpoch.Set(tx, end)
	for epoch := first; epoch < end; epoch++ {
		retirements.Delete(tx, state.NewKey(epoch))
	}
}
