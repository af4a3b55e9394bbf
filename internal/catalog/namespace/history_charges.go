package namespace

import (
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A change that adds no entry still keeps rows for the retention. The indexer of the change log charges them to its
// user, a range at a time, so that a commit writes no row for it.

// changeOverhead is the charge for one such change. It is part of the stored format.
const changeOverhead = 128

// limitCheckEnd is the epoch until which commits check their user's limit, because a range has left a user above it.
var limitCheckEnd = state.NewCounter(240)

// historyCharges maps a user to bytes.
type historyCharges map[string]uint64

func (c historyCharges) addRecord(record *catalogpb.ChangeRecord) {
	for _, change := range record.Changes {
		if change.Kind != protocol.Change_ADDED {
			c[record.User] += changeOverhead
		}
	}
}

func (c historyCharges) encode() (charges []*catalogpb.UserCharge) {
	for _, user := range slices.Sorted(maps.Keys(c)) {
		charges = append(charges, &catalogpb.UserCharge{User: user, Bytes: c[user]})
	}
	return charges
}

func applyHistoryCharges(tx *state.Tx, charges []*catalogpb.UserCharge) {
	for _, charge := range charges {
		row := updateUserUsage(tx, charge.User, func(row *catalogpb.UserUsage) { row.MetadataBytes += charge.Bytes })
		if current := GetSettings(tx); row.MetadataBytes > current.UserMetadataLimit {
			limitCheckEnd.Set(tx, GetEpoch(tx)+current.CountEpochs(current.Retention)+1)
		}
	}
}

// checkHistoryLimit refuses a user above the limit any change but a removal.
func (e *editor) checkHistoryLimit() error {
	if end := limitCheckEnd.Get(e.tx); end == 0 || !e.hasOtherThanRemovals || GetEpoch(e.tx) > end {
		return nil
	}
	return checkUserMetadata(e.tx, e.caller.User, getUserUsage(e.tx, e.caller.User).MetadataBytes)
}

// chargeEndedLease returns how long the row of a lease that ends is kept, and marks the task that will delete it.
// A refusal would keep the user from reading and deleting, so those beyond the limit are kept only briefly instead.
func chargeEndedLease(tx *state.Tx, user string, task *catalogpb.Task) time.Duration {
	if state.GetLevel(tx) < feature.Level3 {
		return endedLeaseRetention
	}
	current := GetSettings(tx)
	if getUserUsage(tx, user).EndedLeaseCount >= current.UserMetadataLimit/entryOverhead {
		return current.LeaseTTL
	}
	task.IsCharged = true
	updateUserUsage(tx, user, func(row *catalogpb.UserUsage) { row.EndedLeaseCount++ })
	return endedLeaseRetention
}

// refundEndedLease precedes the deletion of the lease's row. It does nothing when task continues.
func refundEndedLease(tx *state.Tx, lease uint64, task *catalogpb.Task) {
	if task.IsCharged {
		task.IsCharged = false
		updateUserUsage(tx, endedLeases.Get(tx, state.NewKey(lease)).GetUser(),
			func(row *catalogpb.UserUsage) { row.EndedLeaseCount-- })
	}
}
