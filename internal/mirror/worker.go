package mirror

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// claimInterval is the longest time between two of a worker's heartbeats.
const claimInterval = 200 * time.Millisecond

// stepWorker runs the tasks that the destination's catalog grants it, and publishes the step if it is the last.
type stepWorker struct {
	*step
	state      *protocol.MirrorState
	group      *sched.Group
	changed    sched.Signal
	stagedTime time.Duration

	mutex sync.Mutex
	// running has the bytes that each task has yet to send.
	running     map[uint32]*atomic.Int64
	finished    []uint32
	isPublished bool
	failure     error
}

// runTasks succeeds once this worker has published the step. It returns when all tasks were finished. isOwn means that
// this worker has just begun the step.
func (s *step) runTasks(ctx context.Context, state *protocol.MirrorState, isOwn bool) (time.Duration, error) {
	w := &stepWorker{
		step: s, state: state, group: sched.NewGroup(s.scheduler, 0), changed: sched.NewSignal(),
		running: map[uint32]*atomic.Int64{},
	}
	s.latestState = state
	clear(s.knownFiles.files)
	ctx, cancel := context.WithCancel(ctx)
	if isOwn {
		w.group.Go(func() error { return s.prefetchExistingFiles(ctx) })
	}
	isSoleWorker := isOwn && s.workerCount == 1
	if isSoleWorker {
		// Waiting for these claims would only add a round trip. A worker that joins now may repeat them once.
		for index := range min(w.countAffordableTasks(0, 0), s.independentTaskCount) {
			w.startStaging(ctx, uint32(index))
		}
	}
	err := w.claimTasks(ctx, isSoleWorker && len(s.tasks) == 0)
	cancel()
	_ = w.group.Wait() // Each task has stored its error, and a prefetch may fail.
	if s.pendingBytes.Store(0); w.isPublished {
		return w.stagedTime, nil
	}
	return 0, err
}

// claimTasks publishes without a claim if needsNoClaim, or once this worker has run every task.
func (w *stepWorker) claimTasks(ctx context.Context, needsNoClaim bool) error {
	var nextTask, finishedCount int
	isPublishing := false
	startPublishing := func() {
		if !isPublishing {
			isPublishing, w.stagedTime = true, w.scheduler.Now()
			w.startTask(func() error { return (&publisher{step: w.step, state: w.state}).publishStep(ctx) },
				func() { w.isPublished = true })
		}
	}
	for {
		request, isOver, err := w.newClaimRequest(nextTask)
		if isOver {
			return err
		}
		finishedCount += len(request.FinishedTasks)
		if needsNoClaim || finishedCount > 0 && finishedCount == len(w.tasks) {
			startPublishing()
		}
		claim, err := catalogclient.Call(ctx, w.destination.catalog, protocol.ClaimMirrorTasks, request)
		switch {
		case err != nil:
			return err
		case isPublishing: // The publisher's own commits change the generation.
		case claim.Generation != w.state.Generation:
			return errSuperseded
		case claim.IsCoordinator:
			startPublishing()
		}
		for _, index := range claim.Tasks {
			w.startStaging(ctx, index)
		}
		nextTask, w.workerCount = int(claim.NextTask), cmp.Or(claim.WorkerCount, w.workerCount)
		if w.scheduler.Wait(ctx, w.changed, claimInterval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (w *stepWorker) newClaimRequest(nextTask int) (_ *protocol.ClaimMirrorTasksRequest, isOver bool, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var claimedBytes int64
	for _, remaining := range w.running {
		claimedBytes += max(remaining.Load(), minContentSize)
	}
	w.pendingBytes.Store(claimedBytes)
	request := &protocol.ClaimMirrorTasksRequest{
		Path: w.options.Path, Phase: w.phase, Worker: w.workerID, TaskCount: uint32(len(w.tasks)),
		DependentTaskCount: uint32(len(w.tasks) - w.independentTaskCount),
		RunningTasks:       slices.Sorted(maps.Keys(w.running)), FinishedTasks: w.finished,
		RequestedCount: uint32(w.countAffordableTasks(nextTask, claimedBytes)),
	}
	w.finished = nil
	return request, w.isPublished || w.failure != nil, w.failure
}

// countAffordableTasks returns how many tasks from nextTask on fill the buffer, so that other workers get the rest.
func (w *stepWorker) countAffordableTasks(nextTask int, claimedBytes int64) (count int) {
	for index := nextTask; claimedBytes < w.options.BufferSize; index++ {
		if count++; index >= len(w.tasks) {
			break
		}
		claimedBytes += w.tasks[index].size
	}
	return count
}

func (w *stepWorker) startStaging(ctx context.Context, index uint32) {
	// Another worker may have planned more tasks, with a snapshot that is removed now.
	var claimed task
	if int(index) < len(w.tasks) {
		claimed = w.tasks[index]
	}
	remainingBytes := new(atomic.Int64)
	remainingBytes.Store(claimed.size)
	w.mutex.Lock()
	w.running[index] = remainingBytes
	w.mutex.Unlock()
	w.startTask(func() error { return w.stageTask(ctx, w.state.Generation, claimed, remainingBytes) }, func() {
		delete(w.running, index)
		w.finished = append(w.finished, index)
	})
}

// startTask calls recordSuccess with the mutex held.
func (w *stepWorker) startTask(run func() error, recordSuccess func()) {
	w.group.Go(func() error {
		err := run()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if err == nil {
			recordSuccess()
		} else if w.failure == nil {
			w.failure = err
		}
		w.changed.Notify()
		return err
	})
}
