package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type mergeFixture struct {
	alice, combiner *client
	base            *protocol.FileInfo
}

func newMergeFixture(t *testing.T) *mergeFixture {
	f := newFixture(t)
	alice := f.newClient("alice")
	return &mergeFixture{alice: alice, combiner: f.newClient("combiner"), base: alice.requireCommit(newCreate("/a", 1))}
}

func (m *mergeFixture) newPatch() Patch { return Patch{Attempt: m.alice.newAttempt(), User: "alice"} }

func (m *mergeFixture) newRefusedPatch() Patch {
	patch := m.newPatch()
	patch.Refusal = newRefusal(errcode.Conflict.Errorf("block 0 changed"))
	return patch
}

// commitPatches sends the batch twice, and requires the same answer both times.
func (m *mergeFixture) commitPatches(patches ...Patch) (*protocol.CommitResult, []Outcome) {
	t, commit := m.alice.t, m.combiner.newCommit(newPatch("/a", m.base, 2))
	result, outcomes, err := m.combiner.CommitPatches(m.combiner.ctx, commit, patches)
	require.NoError(t, err)
	resentResult, resentOutcomes, err := m.combiner.CommitPatches(m.combiner.ctx, commit, patches)
	require.NoError(t, err)
	requireEqualMessages(t, result, resentResult)
	for index, outcome := range outcomes {
		requireEqualMessages(t, outcome.Result, resentOutcomes[index].Result)
	}
	return result, outcomes
}

func TestFoldedPatchesShareCommit(t *testing.T) {
	m := newMergeFixture(t)
	folded, refused := m.newPatch(), m.newRefusedPatch()
	result, outcomes := m.commitPatches(folded, refused, m.newPatch())

	require.Equal(t, "alice", result.Files[0].Author)
	requireEqualMessages(t, result, outcomes[0].Result)
	requireEqualMessages(t, refused.Refusal, outcomes[1].Result)
	requireEqualMessages(t, result, outcomes[2].Result)
	require.True(t, m.alice.isClosed(folded.Attempt.Transaction))
	require.False(t, m.alice.isClosed(refused.Attempt.Transaction))
	require.Equal(t, []uint64{2, 1}, m.alice.listHistorySizes("/a"))
}

// R6: testing only the combiner's own transaction would commit blocks that may be freed.
func TestClosedPatchRefusesBatch(t *testing.T) {
	m := newMergeFixture(t)
	open, abandoned := m.newPatch(), m.newPatch()
	m.alice.renewLease(&protocol.RenewLeaseRequest{AbandonedTransactions: []uint64{abandoned.Attempt.Transaction}})
	result, outcomes := m.commitPatches(open, abandoned, m.newRefusedPatch())

	require.ErrorIs(t, result.Refusal.Decode(), errcode.Aborted)
	require.Zero(t, outcomes[0])
	require.ErrorIs(t, outcomes[1].Err, errcode.OutcomeUnknown)
	require.ErrorIs(t, outcomes[2].Result.Refusal.Decode(), errcode.Conflict)
	require.Equal(t, []uint64{1}, m.alice.listHistorySizes("/a"))
}

// R7: a conflict is logged, so a duplicate of the patch cannot commit after "refused".
func TestRefusedPatchCannotBeFoldedLater(t *testing.T) {
	m := newMergeFixture(t)
	patch := m.newRefusedPatch()
	_, _, err := m.combiner.CommitPatches(m.combiner.ctx, nil, []Patch{patch})
	require.NoError(t, err)

	result, outcomes := m.commitPatches(Patch{Attempt: patch.Attempt, User: patch.User})
	require.ErrorIs(t, result.Refusal.Decode(), errcode.Aborted)
	requireEqualMessages(t, patch.Refusal, outcomes[0].Result)
}

func TestFoldedPatchCommitsWhenBatchEndsItsLease(t *testing.T) {
	m := newMergeFixture(t)
	m.alice.leaveTransactionsOpen(limits.MaxOpenTransactionsPerLease)
	m.alice.newAttempt()
	result, outcomes := m.commitPatches(m.newPatch(), m.newPatch())

	require.Nil(t, result.Refusal)
	requireEqualMessages(t, result, outcomes[1].Result)
	require.Contains(t, m.alice.requireRefusal(errcode.LeaseExpired).Refusal.Message, "number of open transactions")
}

// leaveTransactionsOpen skips openCount transactions, each followed by an abandoned one.
func (c *client) leaveTransactionsOpen(openCount int) {
	request := &protocol.RenewLeaseRequest{}
	for range openCount {
		c.newAttempt()
		request.AbandonedTransactions = append(request.AbandonedTransactions, c.newAttempt().Transaction)
	}
	c.renewLease(request)
}
