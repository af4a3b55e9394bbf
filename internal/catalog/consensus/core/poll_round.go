package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// pollRound holds the latest reply of each replica and block server to the polls with one nonce.
type pollRound struct {
	nonce     uint64
	startTime time.Duration
	// replies and isCallPending are keyed by address, and witnesses by name.
	replies       map[string]pollReply
	witnesses     map[string]witnessReply
	isCallPending map[string]bool
}

type pollReply struct {
	*consensuspb.PollReply
	processID uint64
}

type witnessReply struct {
	*protocol.WitnessState
	address string
}

func newPollRound(nonce uint64, now time.Duration) *pollRound {
	return &pollRound{
		nonce: nonce, startTime: now,
		replies: map[string]pollReply{}, witnesses: map[string]witnessReply{}, isCallPending: map[string]bool{},
	}
}

// summarizeReplies returns the highest term and log end. source is empty if no reply has a log above ownEnd.
func (p *pollRound) summarizeReplies(ownTerm uint64, ownEnd position) (term uint64, end position, source string) {
	term, end = ownTerm, ownEnd
	for _, address := range slices.Sorted(maps.Keys(p.replies)) {
		reply := p.replies[address]
		term = max(term, reply.Term)
		if reported := (position{reply.LastTerm, reply.LastIndex}); end.isBelow(reported) {
			end, source = reported, address
		}
	}
	// The leader has the highest log too, and retains the entries that follow an image that it has served.
	if source != "" {
		source = cmp.Or(p.findLeader(term), source)
	}
	return term, end, source
}

// findLeader returns the address of a replica that answered as leader of minTerm or later, or "".
func (p *pollRound) findLeader(minTerm uint64) (leaderAddress string) {
	for address, reply := range p.replies {
		if reply.IsLeader && reply.Term >= minTerm {
			leaderAddress = max(leaderAddress, address)
		}
	}
	return leaderAddress
}

// getWitnessedEnd returns the highest entry that a block server reported.
func (p *pollRound) getWitnessedEnd() (end position) {
	for _, reply := range p.witnesses {
		if reported := getRecordPosition(reply.Record); end.isBelow(reported) {
			end = reported
		}
	}
	return end
}

func getRecordPosition(record *protocol.WitnessRecord) position {
	return position{record.GetTerm(), record.GetIndex()}
}
