package combiner

import (
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxBatchLength bounds the time that one log entry occupies the state machine.
	maxBatchLength = 1024
	maxQueueLength = 16 * maxBatchLength
)

// patch is one Merge request. Its file's goroutine owns it until answered is closed.
type patch struct {
	request *protocol.MergeRequest
	sender  rpc.Peer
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

// fileQueues holds the waiting patches of each path. The zero value is empty.
type fileQueues struct {
	mutex sync.Mutex
	// waiting has an entry, possibly empty, for each path that has a goroutine.
	waiting map[string][]*patch
}

// addPatch reports whether the caller must start the path's goroutine.
func (q *fileQueues) addPatch(path string, added *patch) (wasIdle bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue, isActive := q.waiting[path]
	if len(queue) >= maxQueueLength {
		return false, errcode.Overloaded.Errorf("%d patches are already queued for %q", len(queue), path)
	}
	if q.waiting == nil {
		q.waiting = map[string][]*patch{}
	}
	q.waiting[path] = append(queue, added)
	return !isActive, nil
}

// takeBatch returns the next patches of path, starting with those that the previous batch left undecided. After an
// empty batch the path's goroutine must exit.
//
// A batch has one patch per transaction. A resent request stays queued, and finds the original's result a batch later.
func (q *fileQueues) takeBatch(path string, undecided []*patch) []*patch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var batch, remaining []*patch
	transactions := map[uint64]bool{}
	for _, next := range slices.Concat(undecided, q.waiting[path]) {
		transaction := next.request.Attempt.Transaction
		if len(batch) == maxBatchLength || transactions[transaction] {
			remaining = append(remaining, next)
			continue
		}
		transactions[transaction] = true
		batch = append(batch, next)
	}
	if len(batch) == 0 {
		delete(q.waiting, path)
	} else {
		q.waiting[path] = remaining
	}
	return batch
}
