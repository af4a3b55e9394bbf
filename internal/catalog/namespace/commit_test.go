package namespace

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestConflictRollsBackAndKeepsTransactionOpen(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	base := alice.requireCommit(newCreate("/a", 1))
	current := alice.requireCommit(newPatch("/a", base, 2))

	request := alice.newCommit(newCreate("/b/c", 3), newPatch("/a", base, 4))
	result := alice.sendCommit(request)
	require.ErrorIs(t, result.Refusal.Decode(), errcode.Conflict)
	require.EqualValues(t, 1, result.FailedOperation)
	requireEqualMessages(t, current, result.Current)
	require.Equal(t, []string{"/a"}, alice.listPaths("/"))
	require.False(t, alice.isClosed(request.Attempt.Transaction))

	retry := proto.CloneOf(request)
	retry.Attempt.Number++
	withVersion(current.Version, retry.Operations[1])
	require.Nil(t, alice.sendCommit(retry).Refusal)
	require.True(t, alice.isClosed(request.Attempt.Transaction))
	require.NotNil(t, alice.sendCommit(request).Refusal)
	require.Equal(t, Statistics{Commits: 3, Conflicts: 1, OtherRefusals: 1, LiveLeases: 1}, alice.Statistics())
}

func TestDuplicateCommitIsExecutedOnce(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	request := alice.newCommit(withForce(newCreate("/a", 1)))
	requireEqualMessages(t, alice.sendCommit(request), alice.sendCommit(request))

	alice.renewLease(&protocol.RenewLeaseRequest{ReceivedTransactions: []uint64{request.Attempt.Transaction}})
	require.Zero(t, countRows(alice.fixture, results))
	_, err := alice.Commit(alice.ctx, request)
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
	_, err = alice.resolveTransaction(request)
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
	require.Equal(t, []uint64{1}, alice.listHistorySizes("/a"))
}

// R7: a duplicate must not commit after "refused", even when its precondition holds again.
func TestRefusalIsFinal(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/a", 1))
	request := alice.newCommit(newCreate("/a", 2))
	refusal := alice.sendCommit(request)
	require.ErrorIs(t, refusal.Refusal.Decode(), errcode.Conflict)

	alice.requireCommit(newRemove("/a", false))
	alice.renewLease(&protocol.RenewLeaseRequest{ReceivedTransactions: []uint64{request.Attempt.Transaction}})
	requireEqualMessages(t, refusal, alice.sendCommit(request))

	alice.renewLease(&protocol.RenewLeaseRequest{AbandonedTransactions: []uint64{request.Attempt.Transaction}})
	_, err := alice.Commit(alice.ctx, request)
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
	require.Nil(t, alice.lookupFile("/a", 0))
}

func TestResolveClosesUncommittedTransaction(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	delayed := alice.newCommit(newCreate("/a", 1))
	for range 2 {
		result, err := alice.resolveTransaction(delayed)
		require.NoError(t, err)
		require.ErrorIs(t, result.Refusal.Decode(), errcode.Aborted)
	}
	require.True(t, alice.isClosed(delayed.Attempt.Transaction))
	require.ErrorIs(t, alice.sendCommit(delayed).Refusal.Decode(), errcode.Aborted)

	_, err := alice.ResolveTransaction(alice.ctx, &protocol.ResolveTransactionRequest{Transaction: 1 << 60})
	require.ErrorIs(t, err, errcode.NotFound)
}

// R7: outcomes stay definite while an ended lease's row is kept. Afterwards they are errors, never refusals.
func TestOutcomesAfterLeaseEnds(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	committed, delayed := alice.newCommit(newCreate("/a", 1)), alice.newCommit(newCreate("/b", 1))
	expected := alice.sendCommit(committed)
	alice.renewLease(&protocol.RenewLeaseRequest{AbandonedTransactions: []uint64{committed.Attempt.Transaction}})
	alice.advanceEpochs(leaseEpochs + 1)

	requireEqualMessages(t, expected, alice.sendCommit(committed))
	resolved, err := alice.resolveTransaction(committed)
	require.NoError(t, err)
	requireEqualMessages(t, expected, resolved)
	require.ErrorIs(t, alice.sendCommit(delayed).Refusal.Decode(), errcode.LeaseExpired)
	resolved, err = alice.resolveTransaction(delayed)
	require.NoError(t, err)
	require.ErrorIs(t, resolved.Refusal.Decode(), errcode.Aborted)

	alice.advanceEpochs(int(endedLeaseRetention/time.Minute) + 1)
	require.Zero(t,
		countRows(alice.fixture, endedLeases)+countRows(alice.fixture, results)+countRows(alice.fixture, leaseQueue.tasks))
	require.LessOrEqual(t, countRows(alice.fixture, retirements), 2)
	for _, request := range []*protocol.CommitRequest{committed, delayed} {
		_, err = alice.Commit(alice.ctx, request)
		require.ErrorIs(t, err, errcode.LeaseExpired)
		_, err = alice.resolveTransaction(request)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
	}
	require.Nil(t, alice.lookupFile("/b", 0))
}

// R2 and R6: a root may reference only blocks that are still protected, in its own family.
func TestCommitRefusesUnprotectedRoot(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	base, other := alice.requireCommit(newCreate("/a", 1)), alice.requireCommit(newCreate("/b", 1))

	otherFamily := newPatch("/a", base, 2)
	otherFamily.GetWrite().Root.Family = other.Root.Family
	alice.requireRefusal(errcode.InvalidArgument, otherFamily)
	otherFamily.GetWrite().BaseVersion = 0
	alice.requireRefusal(errcode.InvalidArgument, otherFamily)

	sendWithPointer := func(operation *protocol.Operation, pointer []byte) error {
		request := alice.newCommit(operation)
		operation.GetWrite().Root.Pointer = pointer
		return alice.sendCommit(request).Refusal.Decode()
	}
	uncommittedPointer := alice.newCommit(newCreate("/c", 1)).Operations[0].GetWrite().Root.Pointer
	require.ErrorIs(t, sendWithPointer(newCreate("/c", 1), base.Root.Pointer), errcode.InvalidArgument)
	require.ErrorIs(t, sendWithPointer(newPatch("/c", base, 1), uncommittedPointer), errcode.InvalidArgument)
	require.NoError(t, sendWithPointer(newPatch("/c", base, 1), base.Root.Pointer))

	alice.requireCommit(newRemove("/a", false))
	alice.advanceEpochs(purgeEpochs, alice)
	alice.requireRefusal(errcode.NotFound, newPatch("/d", base, 2))
}

func TestCommitClosesAdditionalTransactions(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	additional := alice.newAttempt().Transaction
	sendWithAdditional := func(path string) error {
		operation := newCreate(path, 1)
		operation.GetWrite().Root.Family = additional
		request := alice.newCommit(operation)
		request.AdditionalTransactions = []uint64{additional}
		return alice.sendCommit(request).Refusal.Decode()
	}
	require.NoError(t, sendWithAdditional("/a"))
	require.True(t, alice.isClosed(additional))
	require.ErrorIs(t, sendWithAdditional("/b"), errcode.Aborted)
}

func TestLeaseBelongsToItsUser(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	request := alice.newCommit(newCreate("/a", 1))
	transactions := []uint64{request.Attempt.Transaction}
	requireDenied := func(_ any, err error) { require.ErrorIs(t, err, errcode.PermissionDenied) }

	requireDenied(f.Commit(bob.ctx, request))
	requireDenied(f.Commit(bob.ctx, &protocol.CommitRequest{
		Attempt: bob.newAttempt(), AdditionalTransactions: transactions,
	}))
	requireDenied(f.CloneDirectory(bob.ctx, &protocol.CloneDirectoryRequest{
		Attempt: request.Attempt, SourcePath: "/", Path: "/b",
	}))
	requireDenied(bob.resolveTransaction(request))
	requireDenied(f.RenewLease(bob.ctx, &protocol.RenewLeaseRequest{Lease: alice.lease}))
	requireDenied(f.RenewLease(bob.ctx, &protocol.RenewLeaseRequest{
		Lease: bob.lease, AbandonedTransactions: transactions,
	}))
	requireDenied(f.RenewLease(bob.ctx, &protocol.RenewLeaseRequest{Lease: bob.lease, ReceivedTransactions: transactions}))
	requireDenied(f.ReleaseLease(bob.ctx, &protocol.ReleaseLeaseRequest{Lease: alice.lease}))

	expected := alice.sendCommit(request)
	require.Nil(t, expected.Refusal)
	bob.ctx = rpc.WithPeer(bob.ctx, rpc.Peer{Name: "bob", Role: rpc.RoleAdmin})
	resolved, err := bob.resolveTransaction(request)
	require.NoError(t, err)
	requireEqualMessages(t, expected, resolved)
}

func TestUserWithAServersNameCannotUseItsLease(t *testing.T) {
	user := newFixture(t).newClient("catalog-1")
	serverContext := rpc.WithPeer(t.Context(), rpc.Peer{Name: "catalog-1", Role: rpc.RoleServer})
	grant, err := user.OpenLease(serverContext, nil)
	require.NoError(t, err)
	request := &protocol.ReleaseLeaseRequest{Lease: grant.Lease}
	_, err = user.ReleaseLease(user.ctx, request)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = user.ReleaseLease(serverContext, request)
	require.NoError(t, err)
}

func TestMalformedCommitIsNotProposed(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.log.beforePropose = func([]byte) error { return errcode.Internal.Errorf("malformed commit was proposed") }
	newWrite := func(root *protocol.Root) *protocol.Operation {
		return &protocol.Operation{Path: "/a", Kind: &protocol.Operation_Write{Write: &protocol.WriteFile{Root: root}}}
	}
	requireError := func(expected errcode.Code, operations ...*protocol.Operation) {
		t.Helper()
		_, err := alice.Commit(alice.ctx, &protocol.CommitRequest{Attempt: alice.newAttempt(), Operations: operations})
		require.ErrorIs(t, err, expected)
	}
	for _, operation := range []*protocol.Operation{
		{Path: "/a"}, newCreate("a", 1), newClone("/../a", "/b", 0), newRename("", "/b"), newMakeSymlink("/a", ""),
		newWrite(nil), newWrite(&protocol.Root{BlockSize: 5000}),
		newWrite(&protocol.Root{BlockSize: 4096, Pointer: []byte{1}}),
		newSetAttributes("/", &protocol.AttributeChanges{Mode: proto.Uint32(0o100644)}),
		newSetAttributes("/", &protocol.AttributeChanges{SetExtendedAttributes: []*protocol.ExtendedAttribute{{}}}),
	} {
		requireError(errcode.InvalidArgument, operation)
	}
	requireError(errcode.LimitExceeded, newCreate("/a", limits.MaxFileSize+1))
	requireError(errcode.LimitExceeded, newMakeSymlink("/a", strings.Repeat("t", limits.MaxPathLength+1)))
	requireError(errcode.LimitExceeded, make([]*protocol.Operation, limits.MaxOperationsPerCommit+1)...)
	_, err := alice.Commit(alice.ctx, &protocol.CommitRequest{})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestGateCommitSurroundsProposal(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	var existence []bool
	recordExistence := func() { existence = append(existence, alice.lookupFile("/a", 0) != nil) }
	alice.options.GateCommit = func(context.Context, *protocol.CommitRequest) func(*protocol.CommitResult) {
		recordExistence()
		return func(*protocol.CommitResult) { recordExistence() }
	}
	alice.requireCommit(newCreate("/a", 1))
	require.Equal(t, []bool{false, true}, existence)
}

func TestUnknownFieldsOfARequestReachNoRow(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	operation := newCreate("/a", 1)
	operation.Attributes = newSetAttribute("/a", 1).Attributes
	request := alice.newCommit(operation)
	require.NoError(t, protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
		if message, ok := values.Index(-1).Value.Interface().(protoreflect.Message); ok {
			message.SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), "unknown"))
		}
		return nil
	}))
	require.Nil(t, alice.sendCommit(request).Refusal)
	var rows strings.Builder
	alice.readLocal(func(reader state.Reader) {
		for _, file := range entries.Scan(reader, nil, nil) {
			fmt.Fprint(&rows, file)
		}
		fmt.Fprint(&rows, results.Get(reader, state.NewKey(request.Attempt.Transaction)))
	})
	require.NotContains(t, rows.String(), "unknown")
}
