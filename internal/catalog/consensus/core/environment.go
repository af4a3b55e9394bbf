package core

import (
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// StateMachine is the replicated state.
type StateMachine interface {
	// Apply executes consecutive entries as one atomic, unsynced batch, and returns a result for each. An empty command
	// changes nothing. Unless metadata is nil, it replaces the stored metadata in the same batch.
	Apply(firstIndex uint64, commands [][]byte, metadata []byte) []any
	// Prefetch announces a command that has been appended. It must not block, and may run concurrently with
	// every other method.
	Prefetch(command []byte)
	// GetReservedIndex returns the index at which command applies fastest, or 0. It must not block, and may run
	// concurrently with every other method.
	GetReservedIndex(command []byte) uint64
	// GetApplied returns the end of the last batch. After a crash, that is a batch at or after the last Sync.
	GetApplied() (index uint64, metadata []byte)
	// Sync makes the applied batches durable. It may run concurrently with every other method.
	Sync() error
	// OpenSnapshot returns the state at one index. The content stays readable while later batches are applied.
	OpenSnapshot() (index uint64, metadata []byte, content io.ReadCloser)
	// StageSnapshot verifies content and stores it beside the state, in place of any snapshot staged before.
	StageSnapshot(content io.Reader) error
	// InstallSnapshot replaces the state with the staged snapshot, atomically and durably. It never overlaps Apply.
	InstallSnapshot() error
}

// Environment performs an Engine's I/O. Only FetchImage may block, and no method calls the Engine before it returns.
type Environment interface {
	// Now reads a monotonic clock.
	Now() time.Duration
	// Send may lose, delay, duplicate or reorder envelopes. It must not modify them. Consecutive ones that share a
	// Header belong in one packet.
	Send(address string, envelope Envelope)
	// Submit runs the tasks of one queue in order, one at a time.
	Submit(queue Queue, task Task)
	// FetchImage calls OpenImage on the replica at address. Only a task of TransferQueue calls it.
	FetchImage(address string, request *consensuspb.ImageRequest) (*Image, error)
	// CallWitness calls protocol.SyncWitness with a timeout. complete is an input of the Engine.
	CallWitness(address string, request *protocol.SyncWitnessRequest, complete func(*protocol.WitnessState, error))
}

// Cluster is what an Engine needs to know about the content of its state machine. Only tasks call it.
type Cluster interface {
	// ListBlockServers returns the applied feature level, and the servers that have a store and are not removed, in a
	// deterministic order.
	ListBlockServers() (feature.Level, []BlockServer, error)
	// PlanEra asks the block servers what a new era must preserve. Unless isForced, it fails without their majority.
	PlanEra(isForced bool) (EraPlan, error)
}

// BlockServer is a possible witness.
type BlockServer struct{ Name, Address, Rack string }

// EraPlan is the result of Cluster.PlanEra.
type EraPlan struct {
	// SeenRevision is the highest index that a block server has seen.
	SeenRevision uint64
	// Apply is StateMachine.Apply for the next entries. The same atomic batch then begins the era of index, which becomes
	// the applied index.
	Apply func(commands [][]byte, index uint64, metadata []byte)
}

// Queue names a sequence of tasks. A task that blocks delays only its own queue.
type Queue int

// The queues.
const (
	LogQueue Queue = iota
	ApplyQueue
	MaintenanceQueue
	TransferQueue
	QueueCount
)

// Task is one blocking operation.
type Task struct {
	// Run may execute concurrently with the Engine, so it uses none of the Engine's mutable state.
	Run func() error
	// Complete is an input of the Engine. It receives the result and the duration of Run.
	Complete func(err error, elapsed time.Duration)
}

// Envelope is a one-way message between replicas.
type Envelope struct {
	Header *consensuspb.Header
	// Message is nil unless the envelope carries a Raft message.
	Message *raftpb.Message
}

// MeasureEntries returns the approximate memory of the envelope's log entries, which exceeds their encoded size.
func (e Envelope) MeasureEntries() int { return measureEntries(e.Message.GetEntries()) }

// Image is a copy of a replica's state: a snapshot, the entries after it, or both.
type Image struct {
	Header  *consensuspb.ImageHeader
	Entries []*raftpb.Entry
	// Snapshot is empty if the header has no snapshot metadata. The receiver of the Image closes it.
	Snapshot io.ReadCloser
}
