// Package consensus replicates the catalog's state machine with Raft.
//
// Package core holds the protocol logic, and package raftlog the durable log. This package runs them: one goroutine
// feeds the core ticks and requests, one executes each of its task queues, and one sends to each peer.
package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/cputime"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	maxMessageSize     = 256 << 10
	rejoinTimeout      = 3 * time.Second
	spaceProbeInterval = time.Second
)

// Replica is one member of the catalog's Raft group. It is safe for concurrent use.
type Replica struct {
	name        string
	log         *raftlog.Log
	isDiskFull  func() bool
	cluster     core.Cluster
	isSimulated bool
	// inputs are executed in order by Run.
	inputs      *queue[func()]
	environment *environment
	images      *imageServer

	reads, leaderReads readBarrier
	// queryLock locks mutex for the requests that only read node, of which any number can be concurrent.
	queryLock   queryLock
	replicaList sharedReplicaList
	// needsWitnesses is core.Engine.NeedsWitnesses as of the last flush.
	needsWitnesses atomic.Bool

	mutex      sync.Mutex // guards the fields below
	node       *core.Engine
	leadership leadership
	// isRunning is true from the start of Run until the node fails or stops.
	isRunning bool
	// flushTime is when a timer wakes Run, for core.Engine.GetFlushDelay.
	flushTime time.Duration
}

// Open loads a replica, which Run then starts. With an empty directory, it copies the catalog from options.Peers.
func Open(options Options) (*Replica, error) {
	options = options.applyDefaults()
	log, contents, err := raftlog.Open(options.buildLogOptions())
	if err != nil {
		return nil, err
	}
	r := &Replica{
		name: options.Name, log: log, cluster: options.Cluster, inputs: newQueue[func()](), images: newImageServer(),
		leadership: newLeadership(0), isDiskFull: func() bool { return fulldisk.IsFull(options.FS, options.Directory) },
		isSimulated: options.IsSimulated,
	}
	r.queryLock.engineMutex = &r.mutex
	r.reads = readBarrier{replica: r, startRead: (*core.Engine).Read}
	r.leaderReads = readBarrier{replica: r, startRead: (*core.Engine).ReadAsLeader}
	r.environment = newEnvironment(options, r.executeInput, func(address string) {
		r.node.ReportUnreachable(address)
	})
	r.environment.queueInput = r.inputs.push
	r.node, err = core.NewEngine(core.Config{
		Name: options.Name, Address: options.Address, Peers: options.Peers,
		Environment: r.environment, Log: log, Machine: options.Machine, Cluster: options.Cluster,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: options.Logger,
		CountSegments: options.CountSegments,
		BeforeReadRequest: func() {
			r.reads.closeGroup()
			r.leaderReads.closeGroup()
		},
		MaxLogSize: options.MaxLogSize, GetCatchUpLogSize: options.computeCatchUpLogSize,
		MaxMessageSize: maxMessageSize, RejoinTimeout: rejoinTimeout,
	}, contents)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return r, nil
}

// Run runs the replica until ctx ends, when it returns nil, or until its storage fails. It must be called once. After
// it returns, the log is closed and the state machine is no longer in use.
func (r *Replica) Run(ctx context.Context) error {
	r.environment.start()
	r.environment.workers.Go(r.probeSpace)
	err := r.processInputs(ctx)

	r.mutex.Lock()
	r.isRunning = false
	r.node.Stop()
	r.setLeadership(stoppedTerm)
	r.mutex.Unlock()
	r.environment.stop()
	r.inputs.close()
	// The remaining inputs hold requests that must be refused, and snapshots that must be closed.
	r.mutex.Lock()
	r.inputs.consume(func(input func()) { input() })
	r.node.Stop()
	r.mutex.Unlock()
	r.images.close()
	return errors.Join(err, r.log.Close())
}

func (r *Replica) probeSpace() {
	for sched.Sleep(r.environment.ctx, sched.System, spaceProbeInterval) == nil {
		isFull := r.isDiskFull()
		r.inputs.push(func() { r.node.SetDiskFull(isFull) })
	}
}

func (r *Replica) processInputs(ctx context.Context) error {
	probe, err := newPollProbe(r.isSimulated)
	if err != nil {
		return err
	}
	defer probe.close()
	go probe.receiveTimestamps(func(sendTime time.Duration) { r.inputs.push(func() { r.node.ReceiveProbe(sendTime) }) })
	ticker := time.NewTicker(core.TickInterval)
	defer ticker.Stop()
	tick := func() {
		probe.sendTimestamp(r.environment.Now())
		var cpuTime time.Duration
		if !r.isSimulated {
			cpuTime = cputime.Read()
		}
		r.node.Tick(cpuTime)
	}
	var inputs []func()
	for {
		if err := r.executeInputs(inputs); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.inputs.ready:
			inputs = r.inputs.takeAll(inputs)
		case <-ticker.C:
			// The tick comes last, so that no timeout expires while the message that resets it is in the queue.
			inputs = append(r.inputs.takeAll(inputs), tick)
		}
	}
}

func (r *Replica) executeInputs(inputs []func()) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, input := range inputs {
		input()
	}
	return r.flushNode()
}

// executeInput runs input in the calling goroutine, which saves a wake-up at each step of a commit. Client requests use
// the queue instead, where they form batches.
func (r *Replica) executeInput(input func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRunning {
		r.inputs.push(input)
		return
	}
	input()
	_ = r.flushNode() // The node returns the same error to Run at the next tick.
}

func (r *Replica) flushNode() error {
	err := r.node.Flush()
	r.environment.flushPackets()
	// A timer that expires earlier only causes another Flush.
	now := r.environment.Now()
	if delay := r.node.GetFlushDelay(); delay > 0 && (r.flushTime <= now || now+delay < r.flushTime) {
		r.flushTime = now + delay
		// Resetting one timer would make the runtime scan its whole heap of timers.
		time.AfterFunc(delay, func() { r.inputs.push(func() {}) })
	}
	r.isRunning = err == nil
	r.needsWitnesses.Store(r.node.NeedsWitnesses())
	r.setLeadership(r.node.GetServingTerm())
	return err
}

// ReportStatus adds the leader's name, the catalog nodes and their alerts. It needs no leader and performs no I/O.
func (r *Replica) ReportStatus(status *protocol.ClusterStatus) {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	r.node.ReportStatus(status)
}

// Statistics returns the replica's gauges and counters.
func (r *Replica) Statistics() Statistics {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.Statistics()
}

// ListOtherVoters is core.Engine.ListOtherVoters.
func (r *Replica) ListOtherVoters() []*protocol.CatalogReplica {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.ListOtherVoters()
}

// IsLearner reports whether the newest membership lists name without a vote.
func (r *Replica) IsLearner(name string) bool {
	member := r.getMembership().FindByName(name)
	return member != nil && !member.IsVoter()
}

func (r *Replica) getMembership() *consensuspb.Membership {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.GetMembership()
}

// ListPeerAddresses returns the addresses of the other members and of the witnesses.
func (r *Replica) ListPeerAddresses() (addresses []string) {
	membership := r.getMembership()
	for _, member := range membership.GetMembers() {
		if member.Name != r.name {
			addresses = append(addresses, member.Address)
		}
	}
	for _, witness := range membership.GetWitnesses() {
		addresses = append(addresses, witness.Address)
	}
	return addresses
}

// ListCommands is core.Engine.ListCommands.
func (r *Replica) ListCommands(baseIndex uint64) ([][]byte, error) {
	r.queryLock.Lock()
	defer r.queryLock.Unlock()
	return r.node.ListCommands(baseIndex, nil)
}
