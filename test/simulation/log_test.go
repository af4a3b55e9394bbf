package simulation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// firstLogIndex follows the entries with which openMachine initializes a state.
const firstLogIndex = 3

// readRefusalProbability is how often the leader claims to be overloaded, which sends the client to the followers.
const readRefusalProbability = 0.2

// replicatedLog stands in for Raft, which has its own simulation. It keeps one sequence of committed entries, and shows
// the catalog services every behaviour that catalogserver.Log permits.
type replicatedLog struct {
	*simulation
	entries  [][]byte
	replicas [catalogCount]*logReplica
	// newestTerm is the only term that can commit.
	newestTerm *term
	// diskLatency bounds an additional delay of each round of replication.
	diskLatency time.Duration
}

type term struct {
	leader *logReplica
	// ctx is nil until the leader has caught up.
	ctx      context.Context
	hasEnded bool
	// uncommitted holds the proposals and read barriers that wait for a quorum.
	uncommitted []*proposal
}

type proposal struct {
	// command is nil for a read barrier.
	command []byte
	// done is closed once the result is known, or the term has ended.
	done      chan struct{}
	index     uint64
	isApplied bool
	result    any
}

func (l *replicatedLog) getLastIndex() uint64 { return uint64(len(l.entries)) + firstLogIndex - 1 }

func (l *replicatedLog) commitProposals(proposals []*proposal) {
	for _, committed := range proposals {
		if committed.command != nil {
			l.entries = append(l.entries, committed.command)
			committed.index = l.getLastIndex()
			l.oracle.applyEntry(committed.index, committed.command)
		}
	}
}

// scheduleElection is called after each event that may change which replicas have a quorum.
func (l *replicatedLog) scheduleElection() {
	l.control.Go(func() {
		l.control.Sleep(l.DrawDuration(100*time.Millisecond, 3*time.Second))
		if current := l.newestTerm; current == nil || current.hasEnded || !current.leader.hasQuorum() {
			l.electLeader()
		}
	})
}

// electLeader starts a term if any replica has a quorum. The new leader inherits a random prefix of the uncommitted
// entries. The previous leader is not told.
func (l *replicatedLog) electLeader() bool {
	candidates := slices.DeleteFunc(slices.Clone(l.replicas[:]), func(replica *logReplica) bool {
		return !replica.hasQuorum()
	})
	if len(candidates) == 0 {
		l.countEvent(eventNoQuorum)
		return false
	}
	if previous := l.newestTerm; previous != nil {
		tail := slices.DeleteFunc(slices.Clone(previous.uncommitted), func(entry *proposal) bool {
			return entry.command == nil
		})
		inheritedCount := l.Random.IntN(len(tail) + 1)
		l.commitProposals(tail[:inheritedCount])
		l.countEventIf(inheritedCount > 0, eventEntryCommittedLate)
		l.countEventIf(inheritedCount < len(tail), eventEntryDiscarded)
		l.countEventIf(l.oracle.isMarking, eventElectionDuringMark)
	}
	leader := pickRandom(l.Random, candidates...)
	l.logf("elect %s", leader.process.Name)
	l.newestTerm = &term{leader: leader}
	leader.process.Notify(leader.wakeup)
	return true
}

// logReplica implements catalogserver.Log for one process.
type logReplica struct {
	*replicatedLog
	process         *virtual.Process
	machine         *state.Machine
	wakeup, elected sched.Signal
	// ownTerm is set while the replica believes that it leads.
	ownTerm *term
}

func (l *replicatedLog) startReplica(index int, process *virtual.Process, machine *state.Machine) *logReplica {
	replica := &logReplica{
		replicatedLog: l, process: process, machine: machine, wakeup: sched.NewSignal(), elected: sched.NewSignal(),
	}
	l.replicas[index] = replica
	// What a crash preserves depends on Pebble's background flushes. An immediate replay hides that from the run.
	appliedIndex, _ := machine.GetApplied()
	l.countEventIf(appliedIndex < l.getLastIndex(), eventLogReplayed)
	replica.catchUp()
	process.Go(replica.runRoles)
	return replica
}

func (r *logReplica) hasQuorum() bool {
	return r.process.IsRunning() && slices.ContainsFunc(r.replicas[:], func(other *logReplica) bool {
		return other != r && other.process.IsRunning() && r.network.IsConnected(r.process.Name, other.process.Name)
	})
}

func (r *logReplica) runRoles() {
	for {
		if elected := r.newestTerm; elected != nil && elected.leader == r && !elected.hasEnded {
			r.catchUp()
			r.leadTerm(elected)
		} else if !r.process.Wait(context.Background(), r.wakeup, r.DrawDuration(20*time.Minute, 4*time.Hour)) &&
			r.hasQuorum() {
			r.catchUp()
		}
	}
}

// catchUp reaches the last committed entry by replay or by a snapshot, and compares the state with the reference.
func (r *logReplica) catchUp() {
	reference := r.oracle.reference.machine
	if r.DrawBool(0.3) {
		_, _, snapshot := reference.OpenSnapshot()
		panicOnError(errors.Join(r.machine.StageSnapshot(snapshot), snapshot.Close(), r.machine.InstallSnapshot()))
		r.countEvent(eventSnapshotInstalled)
	}
	r.applyEntries(1 + r.Random.IntN(200))
	index, digest := r.machine.ComputeHash()
	if expectedIndex, expected := reference.ComputeHash(); !bytes.Equal(digest, expected) {
		r.Failf("%s has state hash=%x at index=%d, expected %x at index=%d",
			r.process.Name, digest, index, expected, expectedIndex)
	}
}

// applyEntries applies the remaining committed entries, and returns their results from firstIndex on.
func (r *logReplica) applyEntries(batchLength int) (firstIndex uint64, results []any) {
	appliedIndex, _ := r.machine.GetApplied()
	firstIndex = appliedIndex + 1
	for batch := range slices.Chunk(r.entries[firstIndex-firstLogIndex:], batchLength) {
		results = append(results, applyBatch(r.machine, firstIndex+uint64(len(results)), batch)...)
	}
	return firstIndex, results
}

// applyBatch also syncs the machine periodically, as log truncation does.
func applyBatch(machine *state.Machine, firstIndex uint64, commands [][]byte) []any {
	const syncInterval = 512
	results := machine.Apply(firstIndex, commands, nil)
	if firstIndex%syncInterval < uint64(len(commands)) {
		panicOnError(machine.Sync())
	}
	return results
}

func (r *logReplica) leadTerm(led *term) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	led.ctx, r.ownTerm = ctx, led
	r.elected.Notify()
	for r.waitForQuorum(led) {
		batch := led.uncommitted
		led.uncommitted = nil
		r.commitProposals(batch)
		r.answerProposals(batch)
	}
	led.hasEnded, r.ownTerm = true, nil
	for _, unanswered := range led.uncommitted {
		close(unanswered.done)
	}
	r.scheduleElection()
}

// waitForQuorum waits for a proposal and a round of replication. It returns false once the leader steps down, which
// may be long after it was deposed.
func (r *logReplica) waitForQuorum(led *term) bool {
	r.process.Wait(context.Background(), r.wakeup, sched.NoTimeout)
	r.process.Sleep(r.network.DrawLatency() + time.Duration(r.Random.Int64N(int64(r.diskLatency)+1)))
	canCommit := func() bool { return r.newestTerm == led && r.hasQuorum() }
	if !canCommit() {
		r.process.Sleep(r.DrawDuration(10*time.Millisecond, time.Minute))
		r.countEventIf(r.newestTerm.leader != r, eventDeposedLeaderRan)
	}
	return canCommit()
}

func (r *logReplica) answerProposals(batch []*proposal) {
	var firstIndex uint64
	var results []any
	if slices.ContainsFunc(batch, func(entry *proposal) bool { return entry.command != nil }) {
		firstIndex, results = r.applyEntries(len(batch))
	}
	for _, answered := range batch {
		if answered.isApplied = true; answered.command != nil {
			answered.result = results[answered.index-firstIndex]
		}
		close(answered.done)
	}
}

func (r *logReplica) Propose(ctx context.Context, command []byte) (any, error) {
	if r.ownTerm == nil {
		return nil, r.newRefusal()
	}
	appended := &proposal{command: command, done: make(chan struct{})}
	r.ownTerm.uncommitted = append(r.ownTerm.uncommitted, appended)
	r.wakeup.Notify()
	if !r.process.Wait(ctx, appended.done, sched.NoTimeout) || !appended.isApplied {
		return nil, errcode.OutcomeUnknown
	}
	return appended.result, nil
}

func (r *logReplica) ReadBarrier(ctx context.Context) error {
	switch {
	case !state.IsFollowerReadAllowed(ctx):
	case r.ownTerm == nil:
		return r.readAsFollower()
	case r.DrawBool(readRefusalProbability):
		return errcode.Overloaded
	}
	if _, err := r.Propose(ctx, nil); err != nil {
		return r.newRefusal()
	}
	return nil
}

// readAsFollower gets the commit index from the newest leader, and applies no entry beyond it.
func (r *logReplica) readAsFollower() error {
	newest, readIndex := r.newestTerm, r.getLastIndex()
	r.process.Sleep(r.network.DrawLatency())
	if newest == nil || newest != r.newestTerm || newest.hasEnded || newest.leader == r || !newest.leader.hasQuorum() ||
		!r.network.IsConnected(r.process.Name, newest.leader.process.Name) {
		return r.newRefusal()
	}
	if appliedIndex, _ := r.machine.GetApplied(); appliedIndex < readIndex {
		applyBatch(r.machine, appliedIndex+1, r.entries[appliedIndex+1-firstLogIndex:readIndex+1-firstLogIndex])
		r.countEvent(eventFollowerRead)
	}
	return nil
}

func (r *logReplica) newRefusal() error {
	if newest := r.newestTerm; newest != nil && newest.leader != r && r.hasQuorum() {
		return &errcode.Error{Code: errcode.NotLeader, Message: "not the leader", LeaderAddress: newest.leader.process.Name}
	}
	return errcode.NoQuorum
}

func (r *logReplica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for r.ownTerm == nil {
		if !r.process.Wait(ctx, r.elected, sched.NoTimeout) {
			return nil, ctx.Err()
		}
	}
	r.elected.Notify() // Each leader task waits separately.
	return r.ownTerm.ctx, nil
}

func (r *logReplica) ReportStatus(*protocol.ClusterStatus) {}
