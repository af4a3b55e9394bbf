package core

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A round collects replies for overrideRoundDuration, and for silentMemberTimeout while a member's is missing.
	overrideRoundDuration = time.Second
	silentMemberTimeout   = 5 * time.Second
)

// override ends a recovery on the operator's word. Commits may be lost, so it begins an era, as a restore does.
type override struct {
	*recovery
	isForced bool
	// runningAddresses are those of the members at which a process listened when the command began.
	runningAddresses []string
	complete         func(error)
	// isExecuting is true once the highest log has been chosen.
	isExecuting bool
}

// TrustDisk makes this replica the only voter of a new era, whose state is that of the highest log among the replicas
// that answer. isForced waives the block servers that do not answer, and the replicas that do not although they send
// pings or are at runningAddresses. complete is called once, and must not block.
func (n *Engine) TrustDisk(isForced bool, complete func(error), runningAddresses ...string) {
	n.processReady()
	switch {
	case n.election.leaderID != raft.None:
		complete(newLeaderExistsError())
		return
	case n.recovery == nil:
		n.enterRecovery("the operator ran trust-disk")
		n.recovery.isVerified = true
	case n.recovery.override != nil:
		complete(errcode.Conflict.Errorf("catalog replica %s is already executing trust-disk", n.config.Name))
		return
	}
	n.config.Logger.Warn("the operator accepted the loss of the commits that only silent replicas have")
	n.recovery.override = &override{recovery: n.recovery, isForced: isForced, complete: complete}
	n.recovery.override.runningAddresses = runningAddresses
	n.recovery.restartRounds()
}

func newLeaderExistsError() error {
	return errcode.Conflict.Errorf(
		"the catalog has a leader: use `cowstore catalog remove` for the replicas that will not return")
}

func (o *override) isActive() bool { return o.override == o }

// reportFailure also restarts Raft if the override interrupted it and has changed nothing.
func (o *override) reportFailure(err error) {
	if !o.isActive() {
		return
	}
	o.completeOverride(err)
	raftID, _ := o.getNewestIdentity()
	if n := o.engine; o.isVerified && !n.fence.isStale && raftID == n.state.RaftID {
		o.storeResult(&write{})
	}
}

func (o *override) evaluateRound() {
	n := o.engine
	_, _, source := o.round.summarizeReplies(0, n.storage.getEnd())
	elapsed, stalledNames := n.env.Now()-o.round.startTime, o.listStalledMembers()
	switch obstacle := o.checkWitnessQuorum(); {
	case elapsed < overrideRoundDuration:
	case o.round.findLeader(0) != "":
		o.reportFailure(newLeaderExistsError())
	case o.membership.FindByAddress(n.config.Address) == nil:
		o.reportFailure(errcode.Conflict.Errorf("the newest membership of the catalog does not list %s", n.config.Name))
	case elapsed < silentMemberTimeout && len(o.listSilentMembers()) > 0:
	case len(stalledNames) > 0 && !o.isForced:
		o.reportFailure(errcode.Unreachable.Errorf("the catalog replicas %s run, but have not reported their logs: "+
			"run the command again, or power them off to give up their commits", strings.Join(stalledNames, ", ")))
	case o.getHighestEnd().index == 0:
		o.reportFailure(errcode.Conflict.Errorf(
			"every catalog replica that answers has an empty disk: use `cowstore catalog restore`"))
	case source != "" && o.round.replies[source].Membership.FindByAddress(n.config.Address) == nil:
		o.reportFailure(errcode.Conflict.Errorf(
			"the catalog replica at %s has the highest log, which does not list %s: trust that replica's disk, or stop it",
			source, n.config.Name))
	case obstacle != nil && !o.isForced:
		o.reportFailure(errcode.Unreachable.Errorf(
			"catalog replica %s cannot choose an unused era %s: %s, or pass --force if that is impossible",
			n.config.Name, obstacle.Description, obstacle.Remedy))
	default:
		o.copyHighestLog(o.storeLog)
	}
}

func (o *override) listStalledMembers() []string {
	n := o.engine
	return o.membership.ListNames(func(member *consensuspb.Member) bool {
		return !n.isSelf(member) && o.round.replies[member.Address].PollReply == nil &&
			(slices.Contains(o.runningAddresses, member.Address) || n.status.getHealth(member.Address) != nil)
	})
}

// storeLog stores the highest log, if it is another replica's, without letting the marker accept it.
func (o *override) storeLog(term uint64, copied *write) {
	n := o.engine
	o.isExecuting = true
	if copied.snapshot != nil || len(copied.entries) > 0 {
		n.fence.markStale()
		n.state.Term, copied.isStale = term, true
		n.beginIncarnation(copied, o.surveyServers)
	} else {
		o.surveyServers()
	}
}

// surveyServers first applies the committed entries, which may register block servers.
func (o *override) surveyServers() {
	n := o.engine
	n.applier.restart(n.storage.applied, n.storage.membership)
	if entries := n.storage.getEntries(n.storage.applied.index, n.state.Commit); len(entries) > 0 {
		n.applier.submitApply(&raftpb.Message{Entries: entries})
	}
	var plan EraPlan
	o.submitStep(func() (err error) {
		plan, err = n.config.Cluster.PlanEra(o.isForced)
		return err
	}, func() { o.announceEra(plan) })
}

// submitStep runs a task that uses the state machine, and then next. An error fails the override.
func (o *override) submitStep(run func() error, next func()) {
	n := o.engine
	n.applier.taskCount++
	n.env.Submit(ApplyQueue, Task{Run: run, Complete: func(err error, _ time.Duration) {
		n.applier.taskCount--
		if err != nil {
			o.reportFailure(err)
		} else {
			next()
		}
	}})
}

// announceEra stores the era on a majority of the witnesses before the state changes. From then on no later override
// can choose it, and no disk of an earlier era can recover without it.
func (o *override) announceEra(plan EraPlan) {
	n, end := o.engine, o.engine.storage.getEnd()
	revision, err := block.SkipToNextEra(end.index,
		max(plan.SeenRevision, o.round.getWitnessedEnd().index, o.membership.Index, n.state.AssignedIndex))
	if err != nil || !o.isActive() {
		o.reportFailure(err)
		return
	}
	n.fence.markStale()
	next := o.buildMembership(revision + 1)
	o.syncWitnesses(next.BuildWitnessRecord(next.GetFoundingTerm(), next.Index), func(hasStored map[string]bool) {
		missing := next.ListMissingWitnesses(func(name string) bool { return hasStored[name] })
		if len(missing) > 0 {
			o.reportFailure(errcode.Unavailable.Errorf(
				"the block servers %s did not store the new era: run the command again", strings.Join(missing, ", ")))
			return
		}
		n.writer.enqueueWrite(&write{onDurable: func() { o.beginEra(plan, next) }})
	})
}

// buildMembership gives every member a new Raft ID, so that no message of an earlier era reaches a Raft of this one.
func (o *override) buildMembership(index uint64) *consensuspb.Membership {
	next := proto.CloneOf(o.membership)
	next.Index = index
	for _, member := range next.Members {
		member.RaftId, member.AssignedIndex, member.Role = o.engine.drawID(), index, consensuspb.Role_ROLE_LEARNER
		if o.engine.isSelf(member) {
			member.Role, member.IsLeaving = consensuspb.Role_ROLE_VOTER, false
		}
	}
	if o.checkWitnessQuorum() != nil {
		next.Witnesses = slices.DeleteFunc(next.Witnesses, func(witness *consensuspb.Witness) bool {
			return o.round.witnesses[witness.Name].WitnessState == nil
		})
	}
	return next
}

// syncWitnesses sends record to the block servers that answered the round, and reports which have stored it, by name.
func (o *override) syncWitnesses(record *protocol.WitnessRecord, complete func(hasStored map[string]bool)) {
	replies, hasStored := o.round.witnesses, map[string]bool{}
	if len(replies) == 0 {
		complete(hasStored)
	}
	for _, name := range slices.Sorted(maps.Keys(replies)) {
		request := &protocol.SyncWitnessRequest{Record: record, ProcessId: replies[name].ProcessId, IsNewEra: true}
		o.engine.env.CallWitness(replies[name].address, request, func(state *protocol.WitnessState, err error) {
			if hasStored[name] = err == nil && proto.Equal(state.Record, record); len(hasStored) == len(replies) {
				complete(hasStored)
			}
		})
	}
}

// beginEra also applies the entries that are not known to be committed, because they may have been acknowledged,
// up to the first that a witness knows to have been overwritten.
func (o *override) beginEra(plan EraPlan, next *consensuspb.Membership) {
	if !o.isActive() {
		return
	}
	n, s, base := o.engine, o.engine.storage, position{next.GetFoundingTerm(), next.Index}
	entries := s.getEntries(s.applied.index, s.getEnd().index)
	for _, reply := range o.round.witnesses {
		entries = dropOverwrittenEntries(entries, reply.GetTermStarts())
	}
	commands, _ := splitEntries(entries, nil)
	var syncError error
	o.submitStep(func() error {
		plan.Apply(commands, next.Index, consensuspb.EncodeMetadata(base.term, next))
		syncError = n.config.Machine.Sync()
		return nil
	}, func() {
		if syncError != nil || !o.isActive() {
			// The state machine is ahead of the log, and only a start reconciles the two.
			n.recordFailure("begin an era", cmp.Or(syncError, errors.New("another machine has run as this replica")))
			return
		}
		s.applied, s.membership, o.membership, n.state.Commit = base, next, next, base.index
		s.resetEntries(base)
		n.config.Logger.Warn("began an era", "era", block.GetEra(base.index))
		n.fence.drawGeneration(block.GetEra(base.index))
		o.finishPoll(base.term, &write{base: &base})
	})
}
