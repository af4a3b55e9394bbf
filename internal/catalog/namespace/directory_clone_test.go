package namespace

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const clonedFileCount = 2*batchRowCount + 1

// newCloneFixture returns a request to clone /shot. interleave runs once during it, when some files have been copied.
func newCloneFixture(
	t *testing.T, interleave func(*client, *protocol.CloneDirectoryRequest) error,
) (*client, *protocol.CloneDirectoryRequest) {
	alice := newFixture(t).newClient("alice")
	alice.createFiles("/shot/frames", clonedFileCount)
	request := &protocol.CloneDirectoryRequest{Attempt: alice.newAttempt(), SourcePath: "/shot", Path: "/copy"}
	proposalCount := 0
	alice.log.beforePropose = func([]byte) error {
		if proposalCount++; proposalCount != 4 {
			return nil
		}
		require.Equal(t, clonedFileCount+batchRowCount, countRows(alice.fixture, versions))
		require.Nil(t, alice.lookupFile("/copy", 0))
		return interleave(alice, request)
	}
	return alice, request
}

func (c *client) cloneDirectory(request *protocol.CloneDirectoryRequest) *protocol.CommitResult {
	result, err := c.CloneDirectory(c.ctx, request)
	require.NoError(c.t, err)
	return result
}

// requireNoLeak removes everything that is visible, and requires that no row remains.
func (c *client) requireNoLeak() {
	for _, path := range c.listPaths("/") {
		c.requireCommit(newRemove(path, true))
	}
	c.advanceEpochs(purgeEpochs+1, c)
	c.requireEmptyNamespace()
}

func TestDirectoryCloneSurvivesDeletionOfSource(t *testing.T) {
	alice, request := newCloneFixture(t, func(alice *client, _ *protocol.CloneDirectoryRequest) error {
		alice.requireCommit(newCreate("/shot/frames/later", 1), newRemove("/shot", true))
		alice.advanceEpochs(2*leaseEpochs, alice)
		return nil
	})
	source := alice.lookupFile("/shot/frames/00002048", 0)
	result := alice.cloneDirectory(request)
	require.Nil(t, result.Refusal)
	requireEqualMessages(t, result, alice.cloneDirectory(request))

	alice.advanceEpochs(purgeEpochs, alice)
	require.True(t, alice.isPurged(source))
	require.Len(t, alice.listPaths("/copy/frames"), clonedFileCount)
	cloned := alice.lookupFile("/copy/frames/00002048", 0)
	requireEqualMessages(t, source.Root, cloned.Root)
	require.Equal(t, source.ModifiedTime, cloned.ModifiedTime)
	alice.requireNoLeak()
}

func TestDirectoryCloneRestartsAfterLeaderChange(t *testing.T) {
	alice, request := newCloneFixture(t, func(*client, *protocol.CloneDirectoryRequest) error { return errcode.NotLeader })
	_, err := alice.CloneDirectory(alice.ctx, request)
	require.ErrorIs(t, err, errcode.NotLeader)

	alice.requireCommit(newRemove("/shot/frames/00000000", false))
	require.Nil(t, alice.cloneDirectory(request).Refusal)
	require.Len(t, alice.listPaths("/copy/frames"), clonedFileCount-1)
	alice.requireNoLeak()
}

func TestDirectoryCloneOutlivesRequestDeadline(t *testing.T) {
	var cancel context.CancelFunc
	var ctx context.Context
	alice, request := newCloneFixture(t, func(alice *client, request *protocol.CloneDirectoryRequest) error {
		cancel()
		_, err := alice.CloneDirectory(ctx, request)
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		return nil
	})
	ctx, cancel = context.WithCancel(alice.ctx)
	defer cancel()
	result, err := alice.CloneDirectory(ctx, request)
	require.NoError(t, err)
	require.Nil(t, result.Refusal)
	require.Equal(t, 2*clonedFileCount, countRows(alice.fixture, versions))
}

func TestDirectoryCloneConflictsWithNewDestination(t *testing.T) {
	alice, request := newCloneFixture(t, func(alice *client, _ *protocol.CloneDirectoryRequest) error {
		alice.requireCommit(newCreate("/copy", 1))
		return nil
	})
	result := alice.cloneDirectory(request)
	require.ErrorIs(t, result.Refusal.Decode(), errcode.Conflict)
	requireEqualMessages(t, alice.lookupFile("/copy", 0), result.Current)
	alice.requireNoLeak()
}

func TestResolveAbortsDirectoryClone(t *testing.T) {
	alice, request := newCloneFixture(t, func(alice *client, request *protocol.CloneDirectoryRequest) error {
		_, err := alice.resolveTransaction(&protocol.CommitRequest{Attempt: request.Attempt})
		return err
	})
	require.ErrorIs(t, alice.cloneDirectory(request).Refusal.Decode(), errcode.Aborted)
	require.Nil(t, alice.lookupFile("/copy", 0))
	alice.requireNoLeak()
}
