package combiner

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxBatchLength bounds the time that one log entry occupies the state machine.
	maxBatchLength = 1024
	maxQueueLength = 16 * maxBatchLength
	// maxSerialChangeCount bounds the changes of a batch of several serial patches, so that their nodes fit in one put.
	maxSerialChangeCount = 32
)

// patch is one Merge request. Its file's goroutine owns it until answered is closed.
type patch struct {
	request *protocol.MergeRequest
	sender  rpc.Peer
	// arrivalTime orders serial patches.
	arrivalTime time.Duration
	// root is the version that the latest fold gave a serial patch.
	root *protocol.Root
	// isIsolated is set after a batch with this patch has failed as a whole. The patch is then folded with no other.
	isIsolated bool
	// appendShift is how far the latest fold moved the appended bytes.
	appendShift int64
	// refusal is set once the patch is known to fail. It is reported only after the catalog has logged it, because a
	// duplicate of the request could otherwise still commit (R7).
	refusal  *protocol.CommitResult
	outcome  namespace.Outcome
	answered chan struct{}
	// releaseNames may be nil.
	releaseNames func()
}

// setOutcome answers the request, unless outcome is undecided.
func (p *patch) setOutcome(outcome namespace.Outcome) {
	p.outcome = outcome
	if !p.isAnswered() {
		return
	}
	if p.releaseNames != nil {
		p.releaseNames()
	}
	close(p.answered)
}

func (p *patch) isAnswered() bool { return p.outcome.Result != nil || p.outcome.Err != nil }

func (p *patch) isSerial() bool { return p.request.Serial != nil }

// fileQueues holds the waiting patches of each path. The zero value is empty.
type fileQueues struct {
	mutex sync.Mutex
	// queues has an entry, possibly empty, for each path that has a goroutine.
	queues map[string]*fileQueue
}

// fileQueue keeps serial patches apart, because a batch has only one kind. The kinds alternate while both wait.
type fileQueue struct {
	merged, serial []*patch
	isSerialBatch  bool
	// serialBatchCount tells a waiting patch whether the queue advances.
	serialBatchCount uint64
}

func (q *fileQueue) selectList(isSerial bool) *[]*patch {
	if isSerial {
		return &q.serial
	}
	return &q.merged
}

// addPatch reports whether the caller must start the path's goroutine, and returns the queue's serialBatchCount.
func (q *fileQueues) addPatch(path string, added *patch) (wasIdle bool, batchCount uint64, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queues == nil {
		q.queues = map[string]*fileQueue{}
	}
	if wasIdle = q.queues[path] == nil; wasIdle {
		q.queues[path] = &fileQueue{}
	}
	list := q.queues[path].selectList(added.isSerial())
	if len(*list) >= maxQueueLength {
		return false, 0, errcode.Overloaded.Errorf("%d patches are already queued for %q", len(*list), path)
	}
	index := sort.Search(len(*list), func(index int) bool { return (*list)[index].arrivalTime > added.arrivalTime })
	*list = slices.Insert(*list, index, added)
	return wasIdle, q.queues[path].serialBatchCount, nil
}

// withdrawPatch removes a serial patch unless a batch has taken it, and returns the queue's serialBatchCount.
func (q *fileQueues) withdrawPatch(path string, withdrawn *patch) (isWithdrawn bool, batchCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[path]
	if queue == nil || !slices.Contains(queue.serial, withdrawn) {
		return false, 0
	}
	queue.serial = slices.DeleteFunc(queue.serial, func(other *patch) bool { return other == withdrawn })
	return true, queue.serialBatchCount
}

// takeBatch returns the next patches of path, starting with those that the previous batch left undecided. After an
// empty batch the path's goroutine must exit.
//
// A batch has one patch per transaction. A resent request stays queued, and finds the original's result a batch later.
func (q *fileQueues) takeBatch(path string, undecided []*patch) []*patch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[path]
	previous := queue.selectList(queue.isSerialBatch)
	if *previous = slices.Insert(*previous, 0, undecided...); len(*queue.selectList(!queue.isSerialBatch)) > 0 {
		queue.isSerialBatch = !queue.isSerialBatch
	}
	list := queue.selectList(queue.isSerialBatch)
	var batch, remaining []*patch
	transactions, changeCount := map[uint64]bool{}, 0
	for _, next := range *list {
		if queue.isSerialBatch {
			changeCount += max(len(next.request.Changes), 1)
		}
		transaction := next.request.Attempt.Transaction
		if len(batch) == maxBatchLength || len(batch) > 0 && changeCount > maxSerialChangeCount || transactions[transaction] {
			remaining = append(remaining, next)
			continue
		}
		transactions[transaction] = true
		batch = append(batch, next)
	}
	if *list = remaining; len(batch) == 0 {
		delete(q.queues, path)
	} else if queue.isSerialBatch {
		queue.serialBatchCount++
	}
	return batch
}
