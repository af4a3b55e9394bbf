package store

import (
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// tables is the in-memory state of the index: the header, the replicas and the segments. Edits change both together.
type tables struct {
	disk *disk

	// mutex guards the fields below and orders all writes to the index. It is never held during a write to the disk.
	mutex       sync.Mutex
	header      index.Header
	roles       map[block.PartitionID]role
	replicas    map[block.PartitionID]*replica
	sweepStates map[block.Digest]*sharedSweepState
	segments    map[segment.ID]*segmentState
	// quarantined holds sorted extents that are neither used nor dead. See salvager.
	quarantined map[segment.ID][]segment.Extent
	// lastEarlierLease bounds the leases that existed at Open. It is 0 until the first sweep.
	lastEarlierLease block.LeaseID
	// openEpoch is a catalog epoch from after Open, or 0. No ID in laterTransactions was allocated before Open.
	openEpoch         uint64
	laterTransactions frontier.Set
	// isRebuilding keeps the header out of an index that is still incomplete.
	isRebuilding    bool
	lastIncarnation uint64
	totals          totals
	rowCaches       map[*rowCache]struct{}
	// refusedPutSize is the free space at which Usage.IsFull ends, or 0.
	refusedPutSize int64
	// scan is the maintenance scan in progress, if any.
	scan *partitionScan
	// reclaimQueue holds the segments that have new dead extents.
	reclaimQueue []*segmentState
	// maintenanceEdit numbers the edit that maintainIndex must make durable: the latest that deleted a row or whose flush
	// failed. It is 0 if there was none since the last maintainIndex.
	maintenanceEdit uint64
	// editCount numbers the committed edits, and those up to durableEditCount are durable.
	editCount, durableEditCount uint64
	// lastSuspectEdit numbers the latest edit in which a read marked or unmarked a suspect.
	lastSuspectEdit uint64
	// suspectCount is also read without the mutex.
	suspectCount atomic.Int64
}

func newTables(d *disk) *tables {
	return &tables{
		disk:            d,
		lastIncarnation: d.bootID,
		rowCaches:       map[*rowCache]struct{}{},
		roles:           map[block.PartitionID]role{},
		replicas:        map[block.PartitionID]*replica{},
		sweepStates:     map[block.Digest]*sharedSweepState{},
		segments:        map[segment.ID]*segmentState{},
	}
}

// segmentState is the store's view of one segment. tables.mutex guards it.
type segmentState struct {
	segment.Space
	id segment.ID
	// allocatedBytes is the segment's share of totals.segmentBytes.
	allocatedBytes int64
	// lastFreeingEdit numbers the edit that must be durable before the dead extents are deallocated.
	lastFreeingEdit uint64
	isQueued        bool
	// isUnlinked means that its file was removed or replaced. Reclaim then reads its rows once, and sets isVerified.
	isUnlinked, isVerified bool
	// suspectCount is also read without the mutex. A segment with suspects is not compacted.
	suspectCount atomic.Int64
}

// sharedSweepState is the one copy of a sweep state that all replicas in that state reference.
type sharedSweepState struct {
	frontier.SweepState
	referenceCount int
}

func (t *tables) updateAllocatedBytes(state *segmentState) {
	allocatedBytes := state.CountAllocatedBytes()
	t.totals.segmentBytes += allocatedBytes - state.allocatedBytes
	state.allocatedBytes = allocatedBytes
}

// enqueueForReclaim requires tables.mutex.
func (t *tables) enqueueForReclaim(state *segmentState) {
	if !state.isQueued {
		state.isQueued = true
		t.reclaimQueue = append(t.reclaimQueue, state)
	}
}

// cloneSpace returns a segment's Space, and whether its dead extents would also be dead after a crash.
func (t *tables) cloneSpace(state *segmentState) (space segment.Space, isDurable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return state.Clone(), state.lastFreeingEdit <= t.durableEditCount
}

// countQuarantinedBytes requires the mutex.
func (t *tables) countQuarantinedBytes(id segment.ID) (byteCount int64) {
	for _, extent := range t.quarantined[id] {
		byteCount += extent.Length()
	}
	return byteCount
}
