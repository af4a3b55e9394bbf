package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
)

// stoppedMachine has applied the entry at applied, in a group that a, b and c founded at index 2.
type stoppedMachine struct {
	StateMachine
	applied position
}

func (m stoppedMachine) GetApplied() (uint64, []byte) {
	membership := &consensuspb.Membership{Index: 2}
	for _, name := range []string{"a", "b", "c"} {
		membership.Members = append(membership.Members, &consensuspb.Member{Name: name, Role: consensuspb.Role_ROLE_VOTER})
	}
	return m.applied.index, consensuspb.EncodeMetadata(m.applied.term, membership)
}

// newStoppedReplica returns a replica that needs the migration, with one entry for each of terms from index 3 on.
func newStoppedReplica(name string, terms ...uint64) StoppedReplica {
	log := raftlog.Contents{FirstIndex: 3}
	for offset, term := range terms {
		log.State.Term = term
		log.Entries = append(log.Entries, &raftpb.Entry{Term: &term, Index: new(uint64(3 + offset)), Data: []byte(name)})
	}
	return StoppedReplica{
		Name: name, Address: name, Log: log, Machine: stoppedMachine{applied: position{1, 2}}, NeedsMigration: true,
	}
}

func markMigrated(replica StoppedReplica, applied position) StoppedReplica {
	replica.Machine, replica.NeedsMigration = stoppedMachine{applied: applied}, false
	return replica
}

func TestMigrationTakesTheHighestLog(t *testing.T) {
	plan, err := PlanMigration([]StoppedReplica{
		newStoppedReplica("a", 2, 2, 2, 2), newStoppedReplica("b", 2, 3), newStoppedReplica("c", 2),
	})
	require.NoError(t, err)
	metadata, err := consensuspb.DecodeMetadata(plan.Metadata)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("b"), []byte("b")}, plan.Commands)
	require.Equal(t, position{4, 7}, position{metadata.AppliedTerm, plan.Index})
}

func TestMigrationKeepsCommitsThatFollowedAnInterruptedOne(t *testing.T) {
	migrated := markMigrated(newStoppedReplica("a", 2, 8), position{9, 5})
	plan, err := PlanMigration([]StoppedReplica{migrated, newStoppedReplica("b", 2, 3), newStoppedReplica("c", 2, 3)})
	require.NoError(t, err)
	require.Equal(t, 1, plan.SourceIndex)
	require.EqualValues(t, 6, plan.Index)

	// Once a majority is migrated, the earlier release cannot have committed anything.
	second := markMigrated(newStoppedReplica("b", 2, 3), position{10, 6})
	plan, err = PlanMigration([]StoppedReplica{migrated, newStoppedReplica("c", 2, 3), second})
	require.NoError(t, err)
	require.Equal(t, 2, plan.SourceIndex)
}

func TestMigrationRefusesTheDirectoriesThatInitLeft(t *testing.T) {
	_, err := PlanMigration([]StoppedReplica{newStoppedReplica("a"), newStoppedReplica("b"), newStoppedReplica("c", 2)})
	require.ErrorContains(t, err, "have never run (a, b)")
}

// v0.1.0 has replaced the disk of a, which therefore has no generation. The disk of b is an old one.
func TestMigrationSharesTheGenerationsWithCurrentDisks(t *testing.T) {
	encodeGenerations := func(generations ...*consensuspb.Generation) []byte {
		return consensuspb.MustMarshal(&consensuspb.LocalState{Generations: generations})
	}
	a, b, c := newStoppedReplica("a", 2), newStoppedReplica("b", 2), newStoppedReplica("c", 2)
	old, known := &consensuspb.Generation{Address: "b", Counter: 1}, &consensuspb.Generation{Address: "b", Counter: 2}
	b.Log.LocalState = encodeGenerations(old)
	c.Log.LocalState = encodeGenerations(&consensuspb.Generation{Address: "a", Counter: 1}, known)
	plan, err := PlanMigration([]StoppedReplica{a, b, c})
	require.NoError(t, err)
	require.Equal(t, [][]byte{c.Log.LocalState, nil, c.Log.LocalState}, plan.LocalStates)
}
