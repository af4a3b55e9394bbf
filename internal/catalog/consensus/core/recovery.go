package core

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// recovery is the state of a replica whose disk is not known to be current (R14). It ends with a disk that has every
// vote and entry that an earlier process may have acknowledged, or with a Raft ID that has acknowledged nothing.
type recovery struct {
	engine *Engine
	reason string
	// isVerified is true if Raft was stopped only for an override.
	isVerified bool
	// isFinishing is true while the result is being stored.
	isFinishing bool
	startTime   time.Duration
	// unusedRaftID is the ID that a rejoin requests. No Raft instance has run under it.
	unusedRaftID uint64
	// membership is the newest committed one that any replica or witness has reported.
	membership *consensuspb.Membership
	// observedServers have sent a heartbeat to this replica.
	observedServers      []BlockServer
	round, previousRound *pollRound
	// override is nil unless the operator has run trust-disk.
	override *override
}

// beginRecovery ends Raft or the recovery in progress, and fences every earlier machine of this replica.
func (n *Engine) beginRecovery(reason string, isStale bool) {
	n.config.Logger.Warn("verifying the disk against the other catalog replicas", "reason", reason)
	n.enterRecovery(reason)
	if isStale {
		n.fence.markStale()
	}
	n.fence.drawGeneration(0)
	n.recovery.restartRounds()
	n.recovery.evaluateRound()
}

func (n *Engine) enterRecovery(reason string) {
	n.processReady()
	n.Stop()
	n.recovery = &recovery{
		engine: n, reason: reason, startTime: n.env.Now(), unusedRaftID: n.drawID(),
		membership: n.storage.getCommittedMembership(),
	}
}

// isActive is false once the recovery has ended or been replaced, after which its pending callbacks do nothing.
func (r *recovery) isActive() bool { return r.engine.recovery == r }

// restartRounds discards every reply, unless an override is acting on them.
func (r *recovery) restartRounds() {
	if r.override != nil && r.override.isExecuting {
		return
	}
	r.round = &pollRound{}
	r.beginRound()
}

func (r *recovery) beginRound() {
	r.previousRound, r.round = r.round, newPollRound(r.engine.drawID(), r.engine.env.Now())
	r.sendPolls()
}

func (r *recovery) retryPolls() {
	r.evaluateRound()
	if !r.engine.images.isFetching && !r.isFinishing {
		r.sendPolls()
	}
}

func (r *recovery) sendPolls() {
	n, poll := r.engine, &consensuspb.Poll{Nonce: r.round.nonce}
	// Only a round that a leader has answered, and that is still incomplete, asks. Otherwise the return of the silent
	// replica would both complete the round and replace the ID.
	isOverdue := n.env.Now()-r.startTime >= n.config.RejoinTimeout && r.round.findLeader(0) != ""
	if raftID, _ := r.getNewestIdentity(); isOverdue && raftID != r.unusedRaftID {
		poll.OldRaftId, poll.NewRaftId = raftID, r.unusedRaftID
	}
	n.polls.sendPolls(r.membership, poll)
	for _, witness := range r.membership.GetWitnesses() {
		r.pollWitness(witness.Address)
	}
	for _, server := range r.observedServers {
		r.pollWitness(server.Address)
	}
}

func (r *recovery) pollWitness(address string) {
	round := r.round
	if round.isCallPending[address] {
		return
	}
	round.isCallPending[address] = true
	r.engine.env.CallWitness(address, &protocol.SyncWitnessRequest{}, func(state *protocol.WitnessState, err error) {
		delete(round.isCallPending, address)
		if err != nil || round != r.round || !r.acceptsReplies() {
			return
		}
		if r.membership, err = r.membership.SelectNewest(state.Record); err == nil {
			round.witnesses[state.Name] = witnessReply{state, address}
			r.evaluateRound()
		}
	})
}

// ObserveBlockServer tells a replica that needs its witnesses of a running block server. It needs one if its
// membership lists no witness, or lists one at an address that has changed.
func (n *Engine) ObserveBlockServer(server BlockServer) {
	if n.eraCheck.isPending() {
		n.eraCheck.pollWitness(server)
	}
	r := n.recovery
	if r == nil || slices.Contains(r.observedServers, server) {
		return
	}
	if len(r.membership.GetWitnesses()) == 0 || r.membership.FindWitness(server.Name) != nil {
		r.observedServers = append(r.observedServers[max(0, len(r.observedServers)+1-MaxWitnessCount):], server)
	}
}

// acceptsReplies is false while the recovery acts on the replies that it has.
func (r *recovery) acceptsReplies() bool {
	return r.isActive() && !r.isFinishing && !r.engine.images.isFetching && (r.override == nil || !r.override.isExecuting)
}

func (r *recovery) recordPollReply(p *peer, reply *consensuspb.PollReply) {
	if reply.Nonce != r.round.nonce || !r.acceptsReplies() {
		return
	}
	if reply.Membership.GetIndex() > r.membership.GetIndex() {
		r.membership = reply.Membership
	}
	r.round.replies[p.address] = pollReply{reply, p.processID}
	r.evaluateRound()
}

// getNewestIdentity returns this replica's Raft ID, or 0 if neither its disk nor a reply has one.
func (r *recovery) getNewestIdentity() (raftID, assignedIndex uint64) {
	state := r.engine.state
	if member := r.membership.FindByAddress(r.engine.config.Address); member.GetAssignedIndex() > state.AssignedIndex {
		return member.RaftId, member.AssignedIndex
	}
	return state.RaftID, state.AssignedIndex
}

func (r *recovery) evaluateRound() {
	n := r.engine
	raftID, assignedIndex := r.getNewestIdentity()
	knowsMembers := raftID != 0 && assignedIndex <= r.membership.GetIndex()
	switch {
	case !r.acceptsReplies() || n.writer.hasChanges() || n.applier.taskCount > 0:
	case raftID == r.unusedRaftID:
		n.statistics.RejoinCount++
		r.storeResult(&write{})
	case r.override != nil && r.membership.FindByAddress(n.config.Address) == nil:
		r.override.evaluateRound() // It refuses a removed replica, whose recovery never ends.
	case !knowsMembers || r.findObstacle() != nil:
		if r.override != nil {
			r.override.evaluateRound()
		}
	case r.hasStableReplies():
		r.copyHighestLog(r.finishPoll)
	default:
		r.beginRound()
	}
}

// copyHighestLog passes complete the highest term, and the write that gives this replica the highest log. If the copy
// fails, it begins another round instead.
func (r *recovery) copyHighestLog(complete func(term uint64, copied *write)) {
	n := r.engine
	term, end, source := r.round.summarizeReplies(n.state.Term, n.storage.getEnd())
	if source == "" {
		complete(term, &write{})
		return
	}
	address := n.config.Address
	if r.membership.FindByAddress(address) == nil && r.round.replies[source].Membership.FindByAddress(address) == nil {
		return // The source would refuse a replica that has been removed.
	}
	n.images.fetchImage(source, true, func(image *Image) {
		if !r.isActive() {
			return
		}
		if image == nil {
			r.beginRound()
			return
		}
		copied, copiedEnd := &write{entries: image.Entries, snapshot: image.Header.SnapshotMetadata}, n.storage.applied
		if copied.snapshot != nil {
			copiedEnd = position{copied.snapshot.AppliedTerm, image.Header.BaseIndex}
			copied.base = new(copiedEnd)
		}
		if len(image.Entries) > 0 {
			copiedEnd = getPosition(image.Entries[len(image.Entries)-1])
		}
		if copiedEnd.isBelow(end) || image.Header.BaseIndex < n.storage.applied.index {
			r.beginRound() // The source has lost the log that it reported.
			return
		}
		n.statistics.LogCopyCount++
		n.state.Commit = min(max(n.state.Commit, image.Header.CommitIndex, image.Header.BaseIndex), copiedEnd.index)
		complete(max(term, image.Header.Term), copied)
	})
}

// finishPoll records a vote for this replica, because an earlier process may have voted for another one in term.
func (r *recovery) finishPoll(term uint64, result *write) {
	r.engine.state.Term, r.engine.eraCheck.isConfirmed = term, true
	r.engine.state.Vote, _ = r.getNewestIdentity()
	r.storeResult(result)
}

// storeResult ends the recovery. The disk stays stale until result is durable.
func (r *recovery) storeResult(result *write) {
	n := r.engine
	n.state.RaftID, n.state.AssignedIndex = r.getNewestIdentity()
	r.isFinishing = true
	n.statistics.RecoveryCount++
	n.beginIncarnation(result, func() {
		if n.fence.isStale {
			n.fence.isStale = false
			n.fence.saveState()
		}
		n.writer.enqueueWrite(&write{onDurable: n.bindToRecovery(func() {
			n.startRaft()
			r.completeOverride(nil)
		})})
	})
}

// bindToRecovery returns a function that calls step unless another recovery has begun since.
func (n *Engine) bindToRecovery(step func()) func() {
	current := n.recovery
	return func() {
		if n.recovery == current {
			step()
		}
	}
}

func (r *recovery) completeOverride(err error) {
	if pending := r.override; pending != nil {
		r.override = nil
		pending.complete(err)
	}
}

func (r *recovery) abortOverride() {
	r.completeOverride(errcode.OutcomeUnknown.Errorf(
		"catalog replica %s was interrupted: run the command again", r.engine.config.Name))
}
