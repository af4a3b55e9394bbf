package statecheck

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

func (g *testGroup) copyLeaderState(t *testing.T, replicaIndex int) {
	_, _, content := g.machines[0].OpenSnapshot()
	defer content.Close()
	require.NoError(t, g.machines[replicaIndex].StageSnapshot(content))
	require.NoError(t, g.machines[replicaIndex].InstallSnapshot())
}

func pollDivergence(service *Service) error {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return service.WaitForDivergence(ended)
}

func TestCopyOfADivergentLeaderIsNoEvidence(t *testing.T) {
	g := newTestGroup(t)
	g.setRow(0, 1)
	g.copyLeaderState(t, 2)
	g.gcDigests[1] = 1
	require.ErrorIs(t, g.confirmInput(), errcode.Corrupt)
	g.network.Detach("1")
	g.compareRanges(10)
	require.ErrorIs(t, g.confirmInput(), errcode.Unavailable)
}

func TestDivergentLeaderAndItsCopyOutvoteNobody(t *testing.T) {
	g := newTestGroup(t)
	g.setRow(0, 1)
	g.copyLeaderState(t, 2)
	require.Equal(t, []string{Disputed, Disputed, Disputed}, g.compareRanges(10))
	require.NoError(t, pollDivergence(g.services[1]))
}

func TestCopyCountsAfterAWholePass(t *testing.T) {
	g := newTestGroup(t)
	g.copyLeaderState(t, 1)
	g.copyLeaderState(t, 2)
	require.NoError(t, g.confirmInput())
	require.Equal(t, []string{Match, Match, Match}, g.compareRanges(5))
	g.setRow(0, 1)
	require.Equal(t, []string{Divergent, Match, Match}, g.compareRanges(10))
}

// pauseSkipper skips the pauses between comparisons, and ends the leader's task at the first of an hour.
type pauseSkipper struct {
	sched.Scheduler
	cancel context.CancelFunc
}

func (r pauseSkipper) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	if timeout == time.Hour {
		r.cancel()
	}
	return signal != nil && r.Scheduler.Wait(ctx, signal, timeout)
}

func TestCopyIsComparedWithoutTheUsualPauses(t *testing.T) {
	g := newTestGroup(t)
	g.copyLeaderState(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := &g.leader.options
	options.Scheduler, options.Interval = pauseSkipper{sched.System, cancel}, time.Hour
	options.GetSettings = func(state.Reader) settings.Settings { return settings.Settings{} }
	g.leader.RunLeader(ctx)
	require.Zero(t, g.machines[2].GetCopyIndex())
}

func TestCoverageNeedsEveryKey(t *testing.T) {
	var coverage copyCoverage
	addRange := func(copyIndex uint64, startKey, nextKey string) bool {
		return coverage.addRange(copyIndex, &protocol.AgreedRange{StartKey: []byte(startKey), NextKey: []byte(nextKey)})
	}
	require.False(t, addRange(1, "a", "z"))
	require.False(t, addRange(2, "m", ""))
	require.False(t, addRange(2, "", "c"), "the range of an earlier copy does not count")
	require.False(t, addRange(2, "d", "n"))
	require.True(t, addRange(2, "c", "d"))
}

func TestDamagedStateIsDiscardedOnlyIfOtherVotersHaveOne(t *testing.T) {
	for name, test := range map[string]struct {
		voters   []*protocol.CatalogReplica
		expected error
	}{
		"the others are learners": {},
		"the others are empty":    {voters: []*protocol.CatalogReplica{{Up: true}, {Up: true}}},
		"one other is down":       {voters: []*protocol.CatalogReplica{{Current: true}, {}}},
		"the others are current":  {[]*protocol.CatalogReplica{{Current: true}, {Current: true}}, ErrDivergent},
	} {
		g := newTestGroup(t)
		g.leader.options.ListOtherVoters = func() []*protocol.CatalogReplica { return test.voters }
		g.machines[0].Damage().Notify()
		require.Equal(t, test.expected, pollDivergence(g.leader), name)
	}
}

func TestPanicIsADivergenceOnlyIfAnotherVoterAppliedTheEntry(t *testing.T) {
	command := state.NewCommand[protocol.Empty, uint64](2, "ReadMissingRow")
	applyCommand := func(voters ...*protocol.CatalogReplica) error {
		g := newTestGroup(t)
		machine := g.machines[0]
		command.Register(machine, func(tx *state.Tx, _ *protocol.Empty) (*uint64, error) {
			return new(testTable.Get(tx, state.NewKey(testRowCount)).Revision), nil
		})
		g.leader.options.ListOtherVoters = func() []*protocol.CatalogReplica { return voters }
		machine.SetPanicCheck(g.leader.IsAppliedElsewhere)
		_, err := command.Propose(t.Context(), state.NewDatabase(machine, state.NewLocalLog(machine)), &protocol.Empty{})
		require.ErrorIs(t, err, errcode.OutcomeUnknown)
		return pollDivergence(g.leader)
	}
	require.ErrorIs(t, applyCommand(&protocol.CatalogReplica{Current: true, AppliedIndex: 2}), ErrDivergent)
	require.Panics(t, func() { _ = applyCommand(&protocol.CatalogReplica{Current: true, AppliedIndex: 1}) })
}

func TestGCInputNeedsNoLearnerThatIsDown(t *testing.T) {
	g := newTestGroup(t)
	isSecondUp := false
	g.leader.options.ReportReplicas = func(status *protocol.ClusterStatus) {
		reportReplicas(status)
		status.Nodes[1].Up, status.Nodes[2].Up = isSecondUp, false
	}
	g.leader.options.IsLearner = func(name string) bool { return name == "2" }
	require.ErrorIs(t, g.confirmInput(), errcode.Unavailable, "a voter that is down counts")
	g.leader.options.IsLearner = func(name string) bool { return name != "0" }
	require.NoError(t, g.confirmInput())
	isSecondUp, g.gcDigests[1] = true, 1
	require.ErrorIs(t, g.confirmInput(), errcode.Corrupt, "a learner that is up counts")
}
