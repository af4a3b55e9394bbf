package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestOnlyASkippedLeaseIsResolvedAsAborted(t *testing.T) {
	f := newFixture(t)
	alice := f.newClient("alice")
	lastIssued := block.LeaseID(query(f, lastLease.Get))
	restore := state.NewCommand[protocol.Empty, protocol.Empty](255, "SkipEras")
	restore.Register(f.machine, func(tx *state.Tx, _ *protocol.Empty) (*protocol.Empty, error) {
		SkipEras(tx, 1)
		// As happens a day after its end.
		endedLeases.Delete(tx, state.NewKey(uint64(lastIssued)))
		return &protocol.Empty{}, nil
	})
	_, err := restore.Propose(t.Context(), f.options.Database, &protocol.Empty{})
	require.NoError(t, err)
	resolveLease := func(id block.LeaseID) (*protocol.CommitResult, error) {
		first, _ := id.Transactions()
		return alice.resolveTransaction(&protocol.CommitRequest{Attempt: &protocol.Attempt{Transaction: uint64(first)}})
	}
	for range 2 {
		result, err := resolveLease(lastIssued + 1)
		require.NoError(t, err)
		require.ErrorIs(t, result.Refusal.Decode(), errcode.Aborted)
		_, err = resolveLease(lastIssued)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		f.newClient("bob")
	}
}
