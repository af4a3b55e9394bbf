package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestAbortedTransactionsAreToldFromCommittedOnes(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	committed := alice.nextTransaction
	alice.requireCommit(newCreate("/a", 1))
	abandoned, open := alice.newAttempt().Transaction, alice.newAttempt().Transaction
	alice.renewLease(&protocol.RenewLeaseRequest{AbandonedTransactions: []uint64{committed, abandoned}})
	request := &protocol.TransactionList{Transactions: []uint64{committed, abandoned, open}}
	response, err := alice.listClosedTransactions(alice.ctx, request)
	require.NoError(t, err)
	require.Equal(t, []uint64{committed, abandoned}, response.Transactions)
	require.Equal(t, []uint64{abandoned}, response.AbortedTransactions)

	_, err = alice.ReleaseLease(alice.ctx, &protocol.ReleaseLeaseRequest{Lease: alice.lease})
	require.NoError(t, err)
	response, err = alice.listClosedTransactions(alice.ctx, request)
	require.NoError(t, err)
	require.Equal(t, []uint64{abandoned, open}, response.AbortedTransactions)
	require.Equal(t, map[uint64]string{alice.lease: "alice"}, response.UsersByLease)
}
