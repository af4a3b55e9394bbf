package locks

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/locks/lockspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	holderRows  = state.NewTable[lockspb.Holder](191) // lease
	currentTerm = state.NewCounter(192)

	// Both commands return their revision.
	beginTermCommand = state.NewCommand[protocol.Empty, uint64](190, "BeginLockTerm")
	changeCommand    = state.NewCommand[lockspb.ChangeLocks, uint64](191, "ChangeLocks")
)

// RegisterCommands adds the lock commands to machine.
func RegisterCommands(machine *state.Machine) {
	beginTermCommand.Register(machine, applyBeginTerm)
	changeCommand.Register(machine, applyChange)
}

func applyBeginTerm(tx *state.Tx, _ *protocol.Empty) (*uint64, error) {
	currentTerm.Set(tx, tx.Revision())
	return new(tx.Revision()), nil
}

func applyChange(tx *state.Tx, command *lockspb.ChangeLocks) (*uint64, error) {
	if command.Term != currentTerm.Get(tx) {
		return nil, errcode.Unavailable.Errorf("lock term %d has ended", command.Term)
	}
	if lease := command.RegisteredLease; lease != 0 {
		holderRows.Put(tx, state.NewKey(lease), &lockspb.Holder{Registration: tx.Revision()})
	}
	for _, lease := range command.EvictedLeases {
		evictLease(tx, lease)
	}
	if set := command.ExclusiveSet; len(set.GetRanges()) > 0 {
		if namespace.GetLiveLease(tx, set.Lease) == nil {
			return nil, newLeaseEndedError(set.Lease)
		}
		namespace.ExclusiveLocks.Put(tx, state.NewKey(set.Lease, set.Identity), set)
	} else if set != nil {
		namespace.ExclusiveLocks.Delete(tx, state.NewKey(set.Lease, set.Identity))
	}
	return new(tx.Revision()), nil
}

func evictLease(tx *state.Tx, lease uint64) {
	if namespace.GetLiveLease(tx, lease) != nil {
		holderRows.Put(tx, state.NewKey(lease), &lockspb.Holder{})
		return
	}
	holderRows.Delete(tx, state.NewKey(lease))
	for key := range namespace.ExclusiveLocks.ScanPrefix(tx, state.NewKey(lease)) {
		namespace.ExclusiveLocks.Delete(tx, key)
	}
}

func newLeaseEndedError(lease uint64) error {
	return errcode.LeaseExpired.Errorf("lease %d has ended or was never issued", lease)
}
