package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const livenessTimeout = time.Minute

// history is what any replica has ever applied, and what clients were told. An applied entry counts as acknowledged.
type history struct {
	// hashes holds the state machine's hash at each index.
	hashes    map[uint64]uint64
	lastIndex uint64
	// retainedIndex is the end of the log from which the last era began.
	retainedIndex uint64
	metadata      map[uint64][]byte
	membership    *consensuspb.Membership
	leaders       map[uint64]*process
	// proposals is indexed by the number in each command.
	proposals []*request
}

// request is a proposal or a read.
type request struct {
	isComplete bool
	err        error
	// index is where a proposal was applied, or 0.
	index uint64
}

func (r *request) isAcknowledged() bool { return r.isComplete && r.err == nil }

func (r *request) isRefused() bool { return r.err != nil && !errors.Is(r.err, errcode.OutcomeUnknown) }

func newHistory() history {
	return history{hashes: map[uint64]uint64{}, metadata: map[uint64][]byte{}, leaders: map[uint64]*process{}}
}

func (w *world) checkAppliedEntry(r *replica, state machineState, command []byte) {
	h := &w.history
	if hash, found := h.hashes[state.Index]; found {
		if hash != state.Hash {
			w.failf("%s diverges at index=%d", r.name, state.Index)
		}
		return
	}
	h.hashes[state.Index], h.lastIndex = state.Hash, max(h.lastIndex, state.Index)
	if len(command) > 0 {
		proposal := h.proposals[binary.LittleEndian.Uint32(command)]
		if proposal.index != 0 || proposal.isRefused() {
			w.failf("%s applies a refused or repeated proposal at index=%d: %+v", r.name, state.Index, proposal)
		}
		proposal.index = state.Index
	}
}

func (w *world) checkMetadata(r *replica, state machineState) {
	h := &w.history
	expected, found := h.metadata[state.Index]
	if found && !bytes.Equal(expected, state.Metadata) {
		w.failf("%s has another term or membership at index=%d", r.name, state.Index)
	}
	h.metadata[state.Index] = state.Metadata
	if !found && state.Index == h.lastIndex && !bytes.Equal(h.metadata[state.Index-1], state.Metadata) {
		metadata, err := consensuspb.DecodeMetadata(state.Metadata)
		require.NoError(w.t, err)
		h.membership = metadata.Membership
	}
}

func (w *world) checkLeader(p *process, term uint64) {
	if other := w.history.leaders[term]; other == nil {
		w.history.leaders[term] = p
		w.recordEvent(p.replica, "election")
	} else if other != p {
		w.failf("processes of %s and %s both lead term=%d", other.replica.name, p.replica.name, term)
	}
}

// propose sends a new command to r. onComplete may be nil.
func (w *world) propose(r *replica, onComplete func(*request)) *request {
	proposal := &request{}
	command := binary.LittleEndian.AppendUint32(nil, uint32(len(w.history.proposals)))
	w.history.proposals = append(w.history.proposals, proposal)
	complete := func(result any, err error) {
		w.completeRequest(proposal, "proposal", err)
		if err == nil && result != proposal.index || proposal.isRefused() && proposal.index != 0 {
			w.failf("%s returns result=%v for the proposal %+v", r.name, result, proposal)
		}
		if onComplete != nil {
			onComplete(proposal)
		}
	}
	r.callNode(func(node *core.Engine) { node.Propose(core.Proposal{Command: command, Complete: complete}) })
	return proposal
}

func (w *world) read(r *replica) *request { return w.startRead(r, (*core.Engine).Read, nil) }

// startRead checks linearizability: a successful read sees every entry that any replica had applied when it began.
func (w *world) startRead(r *replica, method func(*core.Engine, func(error)), onComplete func(*request)) *request {
	read, requiredIndex := &request{}, w.history.lastIndex
	r.callNode(func(node *core.Engine) {
		method(node, func(err error) {
			w.completeRequest(read, "read", err)
			if err == nil && node.GetServingTerm() == 0 {
				w.counts["follower read"]++
			}
			if index := r.machine.getState().Index; err == nil && index < requiredIndex {
				w.failf("%s serves a read at index=%d that began after index=%d was applied", r.name, index, requiredIndex)
			}
			if onComplete != nil {
				onComplete(read)
			}
		})
	})
	return read
}

func (w *world) completeRequest(completed *request, kind string, err error) {
	if completed.isComplete {
		w.failf("a %s completes twice", kind)
	}
	completed.isComplete, completed.err = true, err
	switch {
	case err == nil:
		w.counts[kind+" acknowledged"]++
	case completed.isRefused():
		w.counts[kind+" refused"]++
	default:
		w.counts[kind+" with unknown outcome"]++
	}
}

// commitWithin requires a new proposal to be acknowledged, and then a read to succeed, within timeout.
func (w *world) commitWithin(timeout time.Duration) (proposal *request) {
	w.t.Helper()
	var read *request
	var target *process
	w.runUntil(timeout, "a commit and a read succeed", func() bool {
		switch leader := w.findLeader(); {
		case leader == nil:
		case leader.process != target || proposal.err != nil:
			target, proposal, read = leader.process, w.propose(leader, nil), nil
		case proposal.isAcknowledged() && (read == nil || read.err != nil):
			read = w.read(leader)
		}
		return read != nil && read.isAcknowledged()
	})
	return proposal
}

// requireProgress requires all of replicas to be voters and to apply a new entry.
func (w *world) requireProgress(replicas ...*replica) {
	w.t.Helper()
	index := w.commitWithin(livenessTimeout).index
	w.runUntil(livenessTimeout, "the replicas catch up as voters", func() bool {
		return !slices.ContainsFunc(replicas, func(r *replica) bool { return !w.hasCaughtUp(r, index) })
	})
}

func (w *world) hasCaughtUp(r *replica, index uint64) bool {
	statistics, membership := r.getStatistics(), w.history.membership
	return !statistics.IsRecovering && statistics.AppliedIndex >= max(index, membership.Index) &&
		membership.FindByAddress(r.name).IsVoter()
}

// requireNoService sends proposals and reads to every replica for duration, and requires all to be refused.
func (w *world) requireNoService(duration time.Duration) {
	w.t.Helper()
	// A follower holds a read until it forgets its leader.
	var reads []*request
	for deadline := w.now + duration; w.now < deadline; w.runFor(50 * time.Millisecond) {
		for _, r := range w.replicas {
			if r.process == nil {
				continue
			}
			reads = append(reads, w.read(r))
			if !w.propose(r, nil).isRefused() || !w.startRead(r, (*core.Engine).ReadAsLeader, nil).isRefused() {
				w.failf("%s accepts a request", r.name)
			}
		}
	}
	for _, read := range reads {
		if !read.isRefused() {
			w.failf("a read is not refused: %+v", read)
		}
	}
}
