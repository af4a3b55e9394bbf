package state

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// assignmentFixture has a command that sets a counter.
type assignmentFixture struct {
	t        *testing.T
	machine  *Machine
	database *Database
}

var (
	assignedCounter = NewCounter(247)
	assignCommand   = NewIdempotentCommand[protocol.Revision, protocol.Empty](247, "Assign")
)

func newAssignmentFixture(t *testing.T) assignmentFixture {
	machine := openMachine(t, vfs.NewMem())
	assignCommand.Register(machine, func(tx *Tx, request *protocol.Revision) (*protocol.Empty, error) {
		assignedCounter.Set(tx, request.Revision)
		return &protocol.Empty{}, nil
	})
	database := NewDatabase(machine, NewLocalLog(machine))
	require.NoError(t, database.RaiseLevel(t.Context(), feature.Level3))
	return assignmentFixture{t, machine, database}
}

// startRequest returns the context of every try of a new request.
func (f assignmentFixture) startRequest() context.Context {
	revision, _ := f.machine.GetApplied()
	return WithAssignmentCall(f.t.Context(), &protocol.AssignmentCall{StartRevision: revision})
}

// assignValue returns the counter afterwards.
func (f assignmentFixture) assignValue(ctx context.Context, value uint64) (stored uint64, err error) {
	_, err = assignCommand.Propose(ctx, f.database, &protocol.Revision{Revision: value})
	require.NoError(f.t, f.database.ReadLocal(func(reader Reader) error {
		stored = assignedCounter.Get(reader)
		return nil
	}))
	return stored, err
}

func (f assignmentFixture) requireAssignment(ctx context.Context, value, expected uint64) {
	stored, err := f.assignValue(ctx, value)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, stored)
}

func TestResentCommandHasNoEffectAfterALossOfMemory(t *testing.T) {
	f := newAssignmentFixture(t)
	first := f.startRequest()
	f.requireAssignment(first, 1, 1)
	f.requireAssignment(f.startRequest(), 2, 2)
	// A restart and a snapshot do this.
	f.machine.discardEvents()
	later := f.startRequest()
	f.requireAssignment(first, 1, 2)
	f.requireAssignment(later, 1, 1)
}

func TestTryThatOutlastsTheRecordedAssignmentsHasAnUnknownOutcome(t *testing.T) {
	f := newAssignmentFixture(t)
	first := f.startRequest()
	for value := range uint64(maxAssignmentCount + 1) {
		f.requireAssignment(f.startRequest(), value, value)
	}
	f.machine.discardEvents()
	stored, err := f.assignValue(first, 0)
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
	require.EqualValues(t, maxAssignmentCount, stored)
	require.NoError(t, f.database.ReadLocal(func(reader Reader) error {
		rowCount := 0
		for range assignments.Scan(reader, nil, nil) {
			rowCount++
		}
		require.Equal(t, maxAssignmentCount, rowCount)
		return nil
	}))
}

func TestResolvedCallKeepsItsOutcome(t *testing.T) {
	f := newAssignmentFixture(t)
	revision, _ := f.machine.GetApplied()
	applied := &protocol.AssignmentCall{StartRevision: revision, Nonce: 1}
	delayed := &protocol.AssignmentCall{StartRevision: revision, Nonce: 2}
	f.requireAssignment(WithAssignmentCall(t.Context(), applied), 1, 1)
	f.requireAssignment(f.startRequest(), 2, 2)
	for range 2 {
		_, err := f.database.ResolveAssignment(t.Context(), applied)
		require.NoError(t, err)
		_, err = f.database.ResolveAssignment(t.Context(), delayed)
		require.ErrorIs(t, err, errcode.Aborted)
		f.requireAssignment(WithAssignmentCall(t.Context(), applied), 1, 2)
		stored, err := f.assignValue(WithAssignmentCall(t.Context(), delayed), 1)
		require.ErrorIs(t, err, errcode.Aborted)
		require.EqualValues(t, 2, stored)
	}
	_, err := f.database.ResolveAssignment(t.Context(), &protocol.AssignmentCall{StartRevision: 1 << 50, Nonce: 1})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}
