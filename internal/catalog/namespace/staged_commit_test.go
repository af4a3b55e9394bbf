package namespace

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const sliceCommandID, prepareCommandID, linkCommandID = 231, 232, 233

func newStagingFixture(t testingT, stagingInterval uint64, assignments ...string) *fixture {
	f := newFixture(t, assignments...)
	f.options.StagingInterval = stagingInterval
	return f
}

// runBeforeCommand calls step before the next entry with commandID. The commits of step are not staged.
func (f *fixture) runBeforeCommand(commandID byte, step func()) {
	f.log.beforePropose = func(command []byte) error {
		if command[0] == commandID {
			stagingInterval := f.options.StagingInterval
			f.log.beforePropose, f.options.StagingInterval = nil, 0
			step()
			f.options.StagingInterval = stagingInterval
		}
		return nil
	}
}

func (f *fixture) requireLinkCounts(expectedPrepared, expectedUnprepared uint64) {
	f.t.Helper()
	preparedCount, unpreparedCount := f.options.Database.GetLinkCounts()
	require.Equal(f.t, [2]uint64{expectedPrepared, expectedUnprepared}, [2]uint64{preparedCount, unpreparedCount})
}

// unpreparedReplica is a Log that also applies each entry, except those that prepare, to a second machine.
type unpreparedReplica struct {
	state.Log
	leader, machine *state.Machine
}

func addUnpreparedReplica(f *fixture) *unpreparedReplica {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, machine.Close()) })
	RegisterCommands(machine)
	access.RegisterCommands(machine)
	_, _, content := f.machine.OpenSnapshot()
	require.NoError(f.t, machine.StageSnapshot(content))
	require.NoError(f.t, content.Close())
	require.NoError(f.t, machine.InstallSnapshot())
	replica := &unpreparedReplica{f.log.Log, f.machine, machine}
	f.log.Log = replica
	return replica
}

func (r *unpreparedReplica) Propose(ctx context.Context, command []byte) (any, error) {
	result, err := r.Log.Propose(ctx, command)
	if command[0] == prepareCommandID {
		command = nil
	}
	index, _ := r.leader.GetApplied()
	r.machine.Apply(index, [][]byte{command}, nil)
	return result, err
}

func (r *unpreparedReplica) requireEqualState(t testingT) {
	_, expected := r.leader.ComputeHash()
	_, actual := r.machine.ComputeHash()
	require.Equal(t, expected, actual)
}

func drawUncheckedOperations(t *rapid.T, maxCount int) []*protocol.Operation {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *protocol.Operation {
		source, target := pathGenerator.Draw(t, "source"), pathGenerator.Draw(t, "target")
		userID := rapid.Uint32Range(1, 3).Draw(t, "user_id")
		return withForce(rapid.SampledFrom([]*protocol.Operation{
			newCreate(target, 1), newCreate(target+"/file", 2), newCreate(target+"/other", 3), newMakeDirectory(target),
			newClone("/source", target+"/clone", 0), newRename(source, target), newRemove(target, userID > 1),
			newRestore(target, 0),
			newSetAttributes(target, &protocol.AttributeChanges{Ownership: &protocol.Ownership{UserId: &userID}}),
		}).Draw(t, "operation"))
	}), 1, maxCount).Draw(t, "operations")
}

// Other commands run between each preparation and its link.
func TestPreparationChangesNoState(t *testing.T) {
	var totalPrepared, totalUnprepared uint64
	checkProperty(t, func(t *rapid.T) {
		f := newStagingFixture(t, 1)
		replica, alice := addUnpreparedReplica(f), f.newClient("alice")
		alice.setQuota("/a", 8)
		alice.requireCommit(newCreate("/source", 1), newMakeDirectory("/a/a"), newMakeDirectory("/ab/a"))
		for index := range 8 {
			f.runBeforeCommand(linkCommandID, func() {
				switch rapid.IntRange(0, 9).Draw(t, "step") {
				case 0:
					f.advanceEpochs(1, alice)
				case 1:
					alice.createSnapshot("/", fmt.Sprint("snapshot-", index))
				default:
					alice.sendCommit(alice.newCommit(drawUncheckedOperations(t, 1)...))
				}
			})
			alice.sendCommit(alice.newCommit(drawUncheckedOperations(t, 3)...))
			replica.requireEqualState(t)
		}
		preparedCount, unpreparedCount := f.options.Database.GetLinkCounts()
		totalPrepared, totalUnprepared = totalPrepared+preparedCount, totalUnprepared+unpreparedCount
	})
	require.Positive(t, totalUnprepared)
	require.Greater(t, totalPrepared, totalUnprepared)
}

func newClones(source, directory string, count int) (operations []*protocol.Operation) {
	for index := range count {
		operations = append(operations, newClone(source, fmt.Sprintf("%s/frame-%d", directory, index), 0))
	}
	return operations
}

func TestPreparationOutlastsCommitsToItsDirectory(t *testing.T) {
	const operationCount = maxUnstagedOperationCount + 1
	f := newFixture(t)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	alice.setQuota("/show", 1<<40)
	alice.requireCommit(newCreate("/show/shot/source", 10))
	var concurrent *protocol.FileInfo
	f.runBeforeCommand(linkCommandID, func() {
		require.Nil(t, bob.lookupFile("/show/shot/frame-0", 0))
		alice.renewLease(&protocol.RenewLeaseRequest{})
		concurrent = bob.requireCommit(newCreate("/show/sibling", 1), newCreate("/show/shot/concurrent", 2))
	})
	result := alice.sendCommit(alice.newCommit(newClones("/show/shot/source", "/show/shot", operationCount)...))
	require.NoError(t, result.Refusal.Decode())
	f.requireLinkCounts(1, 0)
	require.Greater(t, result.Files[0].Version, concurrent.Version)
	require.Len(t, bob.listPages(bob.ListDirectory, "/show/shot"), operationCount+2)
	quotas, err := f.ListQuotas(alice.ctx, nil)
	require.NoError(t, err)
	require.EqualValues(t, 10*(operationCount+1)+3, quotas.Quotas[0].UsedBytes)
}

func TestLinkRefusesWhatHasChangedSinceThePreparation(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(alice *client, request *protocol.CommitRequest)
		expected errcode.Code
	}{
		"target": {func(alice *client, _ *protocol.CommitRequest) {
			alice.requireCommit(newCreate("/show/frame-2", 1))
		}, errcode.Conflict},
		"quota": {func(alice *client, _ *protocol.CommitRequest) {
			alice.requireCommit(newCreate("/show/other", 80))
		}, errcode.QuotaExceeded},
		"transaction": {func(alice *client, request *protocol.CommitRequest) {
			_, err := alice.resolveTransaction(request)
			require.NoError(t, err)
		}, errcode.Aborted},
		"grant": {func(alice *client, _ *protocol.CommitRequest) {
			alice.setGrant("alice", readLevel, "/show")
		}, errcode.PermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			alice := newStagingFixture(t, 1).newClient("alice")
			alice.setQuota("/show", 100)
			alice.requireCommit(newCreate("/source", 10), newMakeDirectory("/show"))
			request := alice.newCommit(newClones("/source", "/show", 3)...)
			alice.runBeforeCommand(linkCommandID, func() { test.change(alice, request) })
			require.ErrorIs(t, alice.sendCommit(request).Refusal.Decode(), test.expected)
			require.Nil(t, alice.lookupFile("/show/frame-0", 0))
		})
	}
}

func TestInterruptedStagingHasNoEffectAndItsResendCommitsOnce(t *testing.T) {
	for _, commandID := range []byte{sliceCommandID, prepareCommandID} {
		f := newStagingFixture(t, 1)
		alice := f.newClient("alice")
		request := alice.newCommit(newCreate("/file", 1))
		f.log.beforePropose = func(command []byte) error {
			if command[0] == commandID {
				return errcode.OutcomeUnknown.Errorf("the leader has changed")
			}
			return nil
		}
		_, err := alice.Commit(alice.ctx, request)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Nil(t, alice.lookupFile("/file", 0))
		f.log.beforePropose = nil
		requireEqualMessages(t, alice.sendCommit(request), alice.sendCommit(request))
		require.Equal(t, []uint64{1}, alice.listHistorySizes("/file"))
	}
}

// The log passes the first reservation while the commit is prepared.
func TestLeaderPreparesAgainAfterAMissedReservation(t *testing.T) {
	f := newStagingFixture(t, 1)
	alice := f.newClient("alice")
	local := f.log.Log
	f.log.Log = logFunc(func(ctx context.Context, command []byte) (any, error) {
		result, err := local.Propose(ctx, command)
		if index, _ := f.machine.GetApplied(); command[0] == prepareCommandID {
			f.machine.Apply(index+1, slices.Repeat([][]byte{nil}, maxUnstagedOperationCount), nil)
		}
		return result, err
	})
	alice.requireCommit(newCreate("/file", 1))
	f.requireLinkCounts(1, 0)
}

type logFunc func(ctx context.Context, command []byte) (any, error)

func (l logFunc) Propose(ctx context.Context, command []byte) (any, error) { return l(ctx, command) }

func (logFunc) ReadBarrier(context.Context) error { return nil }
