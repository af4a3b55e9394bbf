package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

func TestSweepStateIsBoundedWhileEachCycleSkipsAnotherFamily(t *testing.T) {
	const leaseCount, cycleCount = 10_000, 50
	f := newFixture(t)
	var plan store.SweepPlan
	for plan.Cycle = 1; plan.Cycle <= cycleCount; plan.Cycle++ {
		var ranges []frontier.Range
		for lease := block.LeaseID(1); lease <= leaseCount; lease++ {
			first, _ := lease.Transactions()
			ranges = append(ranges, frontier.Range{First: first, End: first + block.TransactionID(plan.Cycle)})
		}
		plan.Closed, plan.Skipped = frontier.NewSet(ranges...), append(plan.Skipped, block.FamilyID(plan.Cycle))
		f.sweepPartition(plan, nil)
	}
	state := f.ListReplicas()[0].SweepState
	require.Less(t, len(state.Encode()), 25*len(plan.Closed.Encode()))
	require.Len(t, state.Skipped, cycleCount)
	transaction, _ := block.LeaseID(1).Transactions()
	require.True(t, state.Covers(block.Key{Family: 2, ID: block.ID{Transaction: transaction}}))
}
