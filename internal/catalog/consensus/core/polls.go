package core

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// pollExchange sends and answers the polls by which replicas compare their disks (R14).
type pollExchange struct {
	engine *Engine
	// reported is the newest membership in any reply, or nil.
	reported *consensuspb.Membership
}

// sendPolls polls the members and the configured peers, which may know a newer membership.
func (x *pollExchange) sendPolls(membership *consensuspb.Membership, poll *consensuspb.Poll) {
	n := x.engine
	addresses := slices.Clone(n.config.Peers)
	for _, member := range membership.GetMembers() {
		addresses = append(addresses, member.Address)
	}
	// Members ping each other, so this finds the group even if all the addresses above have left it.
	for _, p := range n.peers.known {
		if n.env.Now() < p.upDeadline {
			addresses = append(addresses, p.address)
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != n.config.Address {
			header := &consensuspb.Header{Content: &consensuspb.Header_Poll{Poll: poll}}
			n.peers.sendHeader(n.peers.getPeer(address), header)
		}
	}
}

// handlePoll replies after the pending writes: a leader may already have counted the poller's lost acknowledgement of
// an entry that is not yet on its own disk.
func (x *pollExchange) handlePoll(p *peer, poll *consensuspb.Poll) {
	n := x.engine
	if poll.NewRaftId != 0 {
		n.members.replaceRaftID(p.address, poll.OldRaftId, poll.NewRaftId)
	}
	if len(n.writer.queued) > maxQueuedWrites {
		return
	}
	n.processReady()
	n.writer.enqueueWrite(&write{onDurable: func() {
		end := n.storage.getEnd()
		reply := &consensuspb.PollReply{
			Nonce: poll.Nonce, Term: n.storage.state.Term, LastTerm: end.term, LastIndex: end.index,
			Membership: n.storage.getCommittedMembership(), IsLeader: n.election.isLeader(), IsStale: n.fence.isStale,
			LastMembership: n.storage.getLastMembership(), IsEraConfirmed: n.raft != nil && !n.eraCheck.isPending(),
		}
		n.peers.sendHeader(p, &consensuspb.Header{Content: &consensuspb.Header_PollReply{PollReply: reply}})
	}})
}

// pollForReplacement finds out whether a delayed rejoin request or an override has replaced the Raft ID.
func (x *pollExchange) pollForReplacement() {
	x.sendPolls(x.engine.storage.membership, &consensuspb.Poll{})
}

func (x *pollExchange) handlePollReply(p *peer, reply *consensuspb.PollReply) {
	n := x.engine
	x.observeMembership(reply.Membership)
	switch {
	case n.recovery != nil:
		n.recovery.recordPollReply(p, reply)
	case n.raft != nil && x.isReplacedIn(reply.Membership):
		n.beginRecovery("the Raft ID has been replaced", true)
	default:
		n.eraCheck.observePollReply(p.address, reply)
	}
}

// isReplacedIn reports whether membership has a later Raft ID for this replica, which has not been removed since.
func (x *pollExchange) isReplacedIn(membership *consensuspb.Membership) bool {
	n := x.engine
	own := n.storage.getCommittedMembership()
	isRemoved := own.GetIndex() > membership.GetIndex() && own.FindByAddress(n.config.Address) == nil
	return !isRemoved && membership.FindByAddress(n.config.Address).GetAssignedIndex() > n.state.AssignedIndex
}
