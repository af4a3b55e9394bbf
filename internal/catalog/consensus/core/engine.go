// Package core is the protocol logic of a catalog replica: Raft, recovery of an unverified disk (R14), membership and
// the replacement of a slow leader.
//
// An Engine is deterministic, single-threaded and free of I/O. Its inputs are ticks, envelopes, requests and task
// completions; its outputs are envelopes and tasks, which an Environment executes. The caller must:
//
//  1. Serialize all calls, including Task.Complete.
//  2. Call Tick every TickInterval, and omit the ticks that it missed.
//  3. Call Flush after each group of inputs, and after GetFlushDelay.
//  4. Call Stop and discard the Engine once Flush returns an error.
package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// TickInterval is the period of Engine.Tick.
const TickInterval = 20 * time.Millisecond

const (
	heartbeatTicks = 3
	// checkQuorumTicks is the period of a leader's quorum check, and the timeout of a leadership transfer.
	checkQuorumTicks = 50
	// retryTicks is the period of polls and of every other operation that is repeated until it succeeds.
	retryTicks = 10

	maxInflightMessages = 1024
	// maxInflightBytes bounds the queue that a follower which catches up causes on the leader's link.
	maxInflightBytes = 2 << 20
	maxApplyingBytes = 1 << 20
)

// Config holds an Engine's dependencies and limits.
type Config struct {
	Name, Address string
	// Peers are polled in addition to the members that the disk lists.
	Peers       []string
	Environment Environment
	Log         *raftlog.Log
	Machine     StateMachine
	Cluster     Cluster
	// CountSegments returns the TCP counters of the connection to a replica. It may be nil, and must not block.
	CountSegments func(address string) (sentCount, retransmittedCount uint32)
	// BeforeReadRequest, if not nil, is called before the waiting reads get their index. Until then, each of them also
	// covers the reads that began after it.
	BeforeReadRequest func()
	// Random must not repeat the values of any other process.
	Random *rand.Rand
	// Logger must not block.
	Logger *slog.Logger
	// MaxLogSize bounds the memory of applied entries, in bytes, except while a member is absent or catches up.
	MaxLogSize int
	// GetCatchUpLogSize returns how many more bytes are kept for a member that lags, so that it needs no snapshot. It
	// must not block. If it is nil, none are.
	GetCatchUpLogSize func() int
	// MaxMessageSize bounds the bytes of entries in a Raft message that has more than one.
	MaxMessageSize uint64
	// RejoinTimeout is how long a recovery waits for all replicas before it also asks for a new Raft ID.
	RejoinTimeout time.Duration
}

// Engine is one process of one replica.
type Engine struct {
	config    Config
	env       Environment
	tickCount uint64
	failure   error

	// raft is nil until the disk is known to be current.
	raft *raft.RawNode
	// recovery is nil unless the Engine is establishing that.
	recovery *recovery
	// state includes the writes that are queued; storage has only durable ones.
	state   raftlog.State
	storage *storage
	// lastIndex is the end of Raft's log, including entries that are not durable.
	lastIndex uint64

	peers      peerTable
	router     raftRouter
	pacer      pacer
	polls      pollExchange
	election   election
	transfer   leaderTransfer
	members    membershipChanger
	images     imageCopier
	status     statusReporter
	writer     writer
	applier    applier
	proposals  proposalQueue
	reads      readQueue
	truncation truncation
	monitor    monitor
	fence      fence
	eraCheck   eraCheck
	witnesses  *witnessTracker
	// rollbackWitness names a block server that has stored an entry that this replica lacks, until the next Flush.
	rollbackWitness string
	statistics      Statistics
}

// NewEngine starts a replica from the contents of config.Log and the state of config.Machine.
func NewEngine(config Config, contents raftlog.Contents) (*Engine, error) {
	storage, isComplete, err := loadStorage(contents, config.Machine)
	if err != nil {
		return nil, err
	}
	n := &Engine{config: config, env: config.Environment, storage: storage, state: storage.state}
	local := &consensuspb.LocalState{}
	if err := proto.Unmarshal(contents.LocalState, local); err != nil {
		return nil, fmt.Errorf("decode the replica's local state: %w", err)
	}
	n.createComponents(local)
	n.checkDisk(contents, isComplete, local.IsStale)
	n.monitor.report = n.status.describeState()
	return n, nil
}

func (n *Engine) createComponents(local *consensuspb.LocalState) {
	n.fence = fence{engine: n, level: feature.Decode(local.FeatureLevel), generations: local.Generations}
	n.peers, n.witnesses, n.eraCheck = peerTable{engine: n, processID: n.drawID()}, newWitnessTracker(n), newEraCheck(n)
	n.router.engine, n.polls.engine, n.election.engine, n.transfer.engine, n.members.engine = n, n, n, n, n
	n.images.engine, n.status.engine, n.writer.engine, n.applier.engine, n.proposals.engine = n, n, n, n, n
	n.reads, n.pacer = readQueue{engine: n, requestID: n.peers.processID}, pacer{engine: n}
	n.truncation = truncation{
		engine: n, checkpoints: []checkpoint{{index: n.storage.applied.index}},
		appliedSize: n.storage.measureAppliedEntries(),
	}
	n.monitor = monitor{engine: n, lastTickTime: n.env.Now(), periodStart: n.env.Now()}
}

// checkDisk begins a recovery, or else an ordinary start.
func (n *Engine) checkDisk(contents raftlog.Contents, isComplete, isStale bool) {
	storage := n.storage
	switch {
	case !isComplete:
		n.beginRecovery(fmt.Sprintf("the log lacks entries %d to %d", storage.applied.index+1, contents.FirstIndex-1), true)
	case n.state.RaftID == 0:
		n.beginRecovery("the log is empty", true)
	case n.fence.level < feature.MinLevel && len(storage.getCommittedMembership().GetWitnesses()) > 0:
		n.fence.level = feature.MinLevel
		n.beginRecovery("the disk lacks its generations", true)
	case contents.Freshness == raftlog.Stale && !isStale && storage.isNewlyRestored():
		n.beginRecovery("the restart marker predates the restore", false)
	case contents.Freshness == raftlog.Stale || isStale:
		n.beginRecovery("the disk lacks writes of an earlier process", true)
	case contents.Freshness == raftlog.Unverified:
		n.beginRecovery("there is no restart marker", false)
	default:
		n.beginIncarnation(&write{}, func() {
			n.startRaft()
			n.eraCheck.pollWitnesses()
		})
	}
}

// drawID returns a random value that is not 0 and not one of the Raft IDs that the library reserves.
func (n *Engine) drawID() uint64 { return 1 + n.config.Random.Uint64N(1<<63) }

// beginIncarnation stores n.state and first under a new incarnation, and then calls next.
func (n *Engine) beginIncarnation(first *write, next func()) {
	n.state.Incarnation = n.drawID()
	if first.base == nil && n.storage.needsReset {
		first.base = new(n.storage.applied)
	}
	first.mustSync, first.onDurable = true, n.bindToRecovery(next)
	n.writer.enqueueWrite(first)
}

func (n *Engine) startRaft() {
	n.status.recoveredMembership = n.status.getNewestMembership()
	n.recovery, n.lastIndex = nil, n.storage.getEnd().index
	n.applier.restart(n.storage.applied, n.storage.membership)
	n.raft, n.failure = raft.NewRawNode(&raft.Config{
		ID:                        n.state.RaftID,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   n.storage,
		Applied:                   n.storage.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             n.config.MaxMessageSize,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(n.config.Logger),
	})
	n.election.campaignTicks = n.election.drawCampaignOffset()
	n.config.Logger.Info("started Raft", "raft_id", n.state.RaftID, "term", n.state.Term,
		"applied_index", n.storage.applied.index, "last_index", n.lastIndex)
}

// Tick advances the timers. cpuTime is the CPU time that the process has used since it started.
func (n *Engine) Tick(cpuTime time.Duration) {
	n.processReady()
	n.tickCount++
	n.monitor.tickMonitor(cpuTime)
	n.router.tickCommit = n.state.Commit
	if n.election.isLeader() {
		n.raft.Tick()
	} else if n.raft != nil {
		n.election.tickElection()
	}
	n.processReady()
	n.reads.repeatLateRequest()
	n.proposals.expireProposals()
	n.witnesses.tick()
	if n.tickCount%retryTicks == 0 {
		n.retryOperations()
	}
}

func (n *Engine) retryOperations() {
	n.writer.retryWrite()
	n.truncation.maintainLog()
	switch {
	case n.recovery != nil:
		n.recovery.retryPolls()
	case n.election.isLeader():
		n.images.retrySnapshots()
		n.reads.retryReads()
		n.members.advanceMembership()
	case n.raft != nil && n.election.leaderID == raft.None:
		n.election.repeatVoteRequests()
		n.polls.pollForReplacement()
		n.eraCheck.pollWitnesses()
	default:
		n.reads.expireReads()
	}
}

// Flush turns the inputs since the last call into envelopes and tasks. It returns an error if storage has failed.
func (n *Engine) Flush() error {
	n.processReady()
	if name := n.rollbackWitness; name != "" {
		n.rollbackWitness = ""
		n.beginRecovery("block server "+name+" has seen a later catalog", true)
	}
	isRoundDue := n.pacer.isRoundDue()
	mayStartRequests := isRoundDue && !n.transfer.probe.isRunning()
	n.proposals.flushProposals(mayStartRequests)
	n.reads.flushReads(mayStartRequests)
	for n.failure == nil {
		n.processReady()
		if !n.writer.flushWrites() {
			break
		}
	}
	if isRoundDue && n.failure == nil {
		n.pacer.sendRound()
	}
	return n.failure
}

// Stop ends Raft and fails every pending request.
func (n *Engine) Stop() {
	if n.recovery != nil {
		n.recovery.abortOverride()
	}
	n.raft = nil
	n.election.observeRole(raft.SoftState{})
	n.proposals.abandonProposals()
	n.proposals.flushProposals(false)
	n.reads.flushReads(false)
	n.pacer.discardMessages()
}

// processReady takes Raft's output. The fields that mirror Raft's state are exact only directly after it.
func (n *Engine) processReady() {
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		if state := ready.HardState; state != nil {
			n.state.Term, n.state.Vote, n.state.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		}
		if ready.SoftState != nil {
			n.election.observeRole(*ready.SoftState)
		}
		n.reads.confirmReads(ready.ReadStates)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				n.writer.enqueueAppend(message, ready.MustSync)
			case raftpb.MsgStorageApply:
				n.applier.submitApply(message)
			case raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				n.router.sendRaftMessage(message)
			}
		}
		if len(voteRequests) > 0 {
			// The library releases MsgVote before the term is durable. A candidate that won and then lost the term in a
			// crash could win it again, and append different entries under the same term and index.
			held := n.router.holdMessages(voteRequests)
			n.writer.enqueueWrite(&write{messages: held, onDurable: func() { n.election.voteRequests = held }})
		}
	}
}

func (n *Engine) recordFailure(operation string, err error) {
	if n.failure == nil {
		n.failure = fmt.Errorf("%s: %w", operation, err)
	}
}
