package core

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// MaxWitnessCount bounds the size of a membership, and the disk writes and calls that keep the witnesses current.
	MaxWitnessCount = 15
	// witnessSyncTicks is the period at which a leader sends its commit index to the witnesses.
	witnessSyncTicks = 50
	// serverListingTicks is the period at which a leader with few block servers looks for more, so that a new cluster
	// does not depend on its first one for long.
	serverListingTicks = 3
	// maxWitnessFailureCount consecutive failed calls let another block server take a witness's place in a full list.
	maxWitnessFailureCount = 30
)

// witnessTracker is a leader's view of the block servers. It keeps their records current, and chooses the witnesses.
type witnessTracker struct {
	engine *Engine
	// servers are those of the cluster map. It is valid once isLoaded is true.
	servers                           []BlockServer
	isLoaded, isLoading, isConfirming bool
	// progress is keyed by name.
	progress map[string]*witnessProgress
}

type witnessProgress struct {
	// state is the last reply, or nil.
	state         *protocol.WitnessState
	isCallPending bool
	failureCount  int
}

func newWitnessTracker(engine *Engine) *witnessTracker {
	return &witnessTracker{engine: engine, progress: map[string]*witnessProgress{}}
}

// isActive is false outside the term of leadership for which the tracker was created.
func (t *witnessTracker) isActive() bool {
	return t.engine.witnesses == t && t.engine.GetServingTerm() != 0
}

func (t *witnessTracker) getProgress(name string) *witnessProgress {
	if t.progress[name] == nil {
		t.progress[name] = &witnessProgress{}
	}
	return t.progress[name]
}

// findServer returns the block server of the cluster map with the given name, or nil.
func (t *witnessTracker) findServer(name string) *BlockServer {
	if index := slices.IndexFunc(t.servers, func(server BlockServer) bool { return server.Name == name }); index >= 0 {
		return &t.servers[index]
	}
	return nil
}

// tick reads the cluster map, and then syncs the witnesses.
func (t *witnessTracker) tick() {
	n := t.engine
	isSyncDue := !t.isLoaded || n.tickCount%witnessSyncTicks == 0
	isListingDue := isSyncDue || len(t.servers) < MaxWitnessCount && n.tickCount%serverListingTicks == 0
	if !isListingDue || !t.isActive() || t.isLoading {
		return
	}
	t.isLoading = true
	var level feature.Level
	var servers []BlockServer
	n.env.Submit(TransferQueue, Task{
		Run: func() (err error) {
			level, servers, err = n.config.Cluster.ListBlockServers()
			return err
		},
		Complete: func(err error, _ time.Duration) {
			if t.isLoading = false; err == nil && (isSyncDue || level > n.fence.level || !slices.Equal(servers, t.servers)) {
				t.servers, t.isLoaded = servers, true
				n.fence.raiseLevel(level)
				t.syncRecords()
			}
		},
	})
}

// listTargets returns the witnesses, and the other block servers that lack the membership: a disk from before the
// first witness was listed may ask any of them.
func (t *witnessTracker) listTargets() []BlockServer {
	membership := t.engine.storage.membership
	targets := slices.DeleteFunc(slices.Clone(t.servers), func(server BlockServer) bool {
		return membership.FindWitness(server.Name) == nil && t.hasMembership(server.Name)
	})
	for _, witness := range membership.Witnesses {
		if t.findServer(witness.Name) == nil {
			targets = append(targets, BlockServer{Name: witness.Name, Address: witness.Address})
		}
	}
	return targets
}

func (t *witnessTracker) hasMembership(name string) bool {
	return t.getProgress(name).state.GetRecord().GetIndex() >= t.engine.storage.membership.Index
}

// syncRecords sends the applied entry after a read barrier, to the processes that had answered before that barrier.
func (t *witnessTracker) syncRecords() {
	n := t.engine
	if !t.isActive() || !t.isLoaded || t.isConfirming {
		return
	}
	targets := t.listTargets()
	states := make([]*protocol.WitnessState, len(targets))
	for index, target := range targets {
		states[index] = t.getProgress(target.Name).state
	}
	t.isConfirming = true
	n.ReadAsLeader(func(err error) {
		if t.isConfirming = false; err != nil {
			return
		}
		applied := n.storage.applied
		record := n.storage.membership.BuildWitnessRecord(applied.term, applied.index)
		var known []*protocol.TermStart
		for _, state := range states[:min(len(states), MaxWitnessCount)] {
			known = append(known, state.GetTermStarts()...)
		}
		starts := n.storage.extendTermStarts(known)
		for index, target := range targets {
			if applied.isBelow(getRecordPosition(states[index].GetRecord())) {
				n.rollbackWitness = target.Name
			}
			t.callWitness(target, &protocol.SyncWitnessRequest{
				Record: record, ProcessId: states[index].GetProcessId(), TermStarts: starts,
			})
		}
	})
}

func (t *witnessTracker) callWitness(server BlockServer, request *protocol.SyncWitnessRequest) {
	n, progress := t.engine, t.getProgress(server.Name)
	if progress.isCallPending {
		return
	}
	progress.isCallPending = true
	n.env.CallWitness(server.Address, request, func(state *protocol.WitnessState, err error) {
		if progress.isCallPending = false; err != nil || state.Name != server.Name {
			progress.failureCount++
			return
		}
		if progress.state = state; state.Record.GetIndex() >= request.Record.Index {
			progress.failureCount = 0
		} else if state.ProcessId == request.ProcessId {
			progress.failureCount++ // Its disk hangs.
		}
		if state.ProcessId != request.ProcessId || request.Record.Index < n.storage.membership.GetIndex() {
			t.syncRecords()
		}
		// The replies of a large cluster's other servers are left to the periodic call.
		membership := n.storage.membership
		mayAllowChange := len(membership.Witnesses) < MaxWitnessCount || membership.FindWitness(server.Name) != nil
		if t.isActive() && mayAllowChange {
			n.members.advanceMembership()
		}
	})
}

// checkMajority returns nil once a majority of the witnesses has the membership, which must precede the next change. A
// witness that the operator has removed, and that does not answer, is skipped.
func (t *witnessTracker) checkMajority() error {
	missing := t.engine.storage.membership.ListMissingWitnesses(func(name string) bool {
		return t.hasMembership(name) || t.getProgress(name).failureCount > 0 && t.findServer(name) == nil
	})
	if len(missing) == 0 {
		return nil
	}
	return errcode.Unavailable.Errorf("a majority of the catalog's witnesses must store its membership first: "+
		"start the block servers %s, or use `cowstore server remove` for those that are gone", strings.Join(missing, ", "))
}

// planChange returns the list of witnesses with one addition, removal or new address, or nil.
func (t *witnessTracker) planChange() []*consensuspb.Witness {
	listed := t.engine.storage.membership.Witnesses
	candidate := t.findCandidate()
	if candidate != nil && len(listed) < MaxWitnessCount {
		if !t.hasMembership(candidate.Name) {
			return nil // Its reply will tell whether it is still running.
		}
		return append(slices.Clone(listed), candidate)
	}
	for index, witness := range listed {
		server, failureCount := t.findServer(witness.Name), t.getProgress(witness.Name).failureCount
		isReplaceable := candidate != nil && (failureCount >= maxWitnessFailureCount ||
			countInRack(listed, witness.Rack) > countInRack(listed, candidate.Rack)+1)
		switch {
		case t.isLoaded && len(listed) > 1 && (server == nil || isReplaceable):
			return slices.Delete(slices.Clone(listed), index, index+1)
		case server != nil && !proto.Equal(witness, server.buildWitness()):
			return slices.Replace(slices.Clone(listed), index, index+1, server.buildWitness())
		}
	}
	return nil
}

// findCandidate returns an unlisted block server that has stored a record, from the rack with the fewest
// witnesses, or nil.
func (t *witnessTracker) findCandidate() (best *consensuspb.Witness) {
	membership := t.engine.storage.membership
	for _, server := range t.servers {
		progress := t.getProgress(server.Name)
		if progress.state.GetRecord() != nil && progress.failureCount == 0 && membership.FindWitness(server.Name) == nil &&
			(best == nil || countInRack(membership.Witnesses, server.Rack) < countInRack(membership.Witnesses, best.Rack)) {
			best = server.buildWitness()
		}
	}
	return best
}

func countInRack(witnesses []*consensuspb.Witness, rack string) (count int) {
	for _, witness := range witnesses {
		if witness.Rack == rack {
			count++
		}
	}
	return count
}

func (s BlockServer) buildWitness() *consensuspb.Witness {
	return &consensuspb.Witness{Name: s.Name, Address: s.Address, Rack: s.Rack}
}
