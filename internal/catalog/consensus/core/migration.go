package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
)

// StoppedReplica is the disk of a replica that is not running.
type StoppedReplica struct {
	Name, Address string
	Log           raftlog.Contents
	Machine       StateMachine
	// NeedsMigration is true if the state is at a feature level at which this release does not run.
	NeedsMigration bool
}

// Migration describes the state that the replicas of a stopped group must all get. To Raft it is a snapshot from a
// leader that had the highest log, so no log changes, and a replica that receives it loses nothing that was committed.
type Migration struct {
	// SourceIndex selects the replica that has the highest log.
	SourceIndex int
	// If that replica needs the migration, it applies Commands and moves to Index and Metadata in one atomic batch.
	Commands [][]byte
	Index    uint64
	Metadata []byte
	// LocalStates has nil or a new raftlog.Contents.LocalState for each replica. They are written first.
	LocalStates [][]byte
}

type replicaFilter func(*inspectedReplica) bool

type inspectedReplica struct {
	StoppedReplica
	*storage
	local    *consensuspb.LocalState
	isIntact bool
}

// PlanMigration applies the conditions of a recovery (R14) to stopped replicas. It also plans the remainder of an
// interrupted migration, even if the earlier release has since run on the other replicas.
func PlanMigration(stopped []StoppedReplica) (plan Migration, err error) {
	replicas := make([]*inspectedReplica, len(stopped))
	var term uint64
	for index := range stopped {
		if replicas[index], err = inspectReplica(stopped[index]); err != nil {
			return plan, fmt.Errorf("catalog replica %s: %w", stopped[index].Name, err)
		}
		// The new position exceeds every other in both parts, so Raft replaces the result of an earlier attempt.
		term, plan.Index = max(term, replicas[index].state.Term+1), max(plan.Index, replicas[index].getEnd().index+1)
	}
	plan.LocalStates = shareGenerations(replicas)
	// Replicas that an interrupted migration has changed are outdated if the others could commit without them.
	source := findHighestLog(replicas, func(r *inspectedReplica) bool { return r.NeedsMigration || r.hasEntries() })
	commands, membership := source.listUnappliedCommands()
	if !hasQuorum(membership, replicas, func(r *inspectedReplica) bool { return r.NeedsMigration && r.isIntact }) {
		source = findHighestLog(replicas, func(*inspectedReplica) bool { return true })
		commands, membership = source.listUnappliedCommands()
	}
	plan.SourceIndex, plan.Commands = slices.Index(replicas, source), commands
	plan.Metadata = consensuspb.EncodeMetadata(term, membership)
	return plan, checkDisks(membership, replicas)
}

func inspectReplica(stopped StoppedReplica) (*inspectedReplica, error) {
	local := &consensuspb.LocalState{}
	loaded, isComplete, err := loadStorage(stopped.Log, stopped.Machine)
	if err := cmp.Or(err, proto.Unmarshal(stopped.Log.LocalState, local)); err != nil {
		return nil, err
	}
	// The directory that `init` wrote may have been copied to the replica's machine and left behind.
	first := loaded.membership
	hasRun := first != nil && loaded.getEnd() != position{first.GetFoundingTerm(), first.Index}
	isIntact := isComplete && hasRun && stopped.Log.Freshness != raftlog.Stale && !local.IsStale
	return &inspectedReplica{stopped, loaded, local, isIntact}, nil
}

// shareGenerations gives the intact replicas every known generation. v0.1.0 recovered a disk without drawing one, so
// the generation that another replica remembers would fence a current disk. Only a lower one proves that a disk is old.
func shareGenerations(replicas []*inspectedReplica) (localStates [][]byte) {
	var known consensuspb.Generations
	for _, r := range replicas {
		known, _ = known.Merge(r.local.Generations...)
	}
	localStates = make([][]byte, len(replicas))
	for index, r := range replicas {
		if own := consensuspb.Generations(r.local.Generations).Find(r.Address); own != nil {
			r.isIntact = r.isIntact && !own.IsBelow(known.Find(r.Address))
		}
		if r.isIntact && r.NeedsMigration {
			r.local.Generations = known
			localStates[index] = consensuspb.MustMarshal(r.local)
		}
	}
	return localStates
}

func (r *inspectedReplica) hasEntries() bool { return r.getEnd().index > r.getBaseIndex() }

func (r *inspectedReplica) listUnappliedCommands() ([][]byte, *consensuspb.Membership) {
	return splitEntries(r.getEntries(r.applied.index, r.getEnd().index), r.membership)
}

// findHighestLog considers the other replicas only if none matches isCandidate.
func findHighestLog(replicas []*inspectedReplica, isCandidate replicaFilter) *inspectedReplica {
	highest := replicas[0]
	for _, r := range replicas {
		if isCandidate(r) == isCandidate(highest) && highest.getEnd().isBelow(r.getEnd()) ||
			isCandidate(r) && !isCandidate(highest) {
			highest = r
		}
	}
	return highest
}

func containsMember(replicas []*inspectedReplica, member *consensuspb.Member, matches replicaFilter) bool {
	return slices.ContainsFunc(replicas, func(r *inspectedReplica) bool { return r.Name == member.Name && matches(r) })
}

func hasQuorum(membership *consensuspb.Membership, replicas []*inspectedReplica, matches replicaFilter) bool {
	return membership.HasQuorum(func(member *consensuspb.Member) bool { return containsMember(replicas, member, matches) })
}

func checkDisks(membership *consensuspb.Membership, replicas []*inspectedReplica) error {
	listLacking := func(matches replicaFilter) string {
		return strings.Join(membership.ListNames(func(member *consensuspb.Member) bool {
			return !containsMember(replicas, member, matches)
		}), ", ")
	}
	if names := listLacking(func(*inspectedReplica) bool { return true }); names != "" {
		return errcode.Conflict.Errorf("the catalog also has the replicas %s, which may have the last commits: "+
			"add their directories", names)
	}
	if isIntact := func(r *inspectedReplica) bool { return r.isIntact }; !hasQuorum(membership, replicas, isIntact) {
		return errcode.Conflict.Errorf("half or more of the catalog's data directories are empty, outdated or have "+
			"never run (%s): use the directories from the replicas' machines, or `cowstore catalog restore`",
			cmp.Or(listLacking(isIntact), "all"))
	}
	return nil
}
