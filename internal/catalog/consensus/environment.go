package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// environment implements core.Environment with goroutines and RPCs.
type environment struct {
	caller, bypassCaller rpc.Caller
	observeWitness       func(ctx context.Context, address string)
	// executeInput receives task completions and calls of reportUnreachable.
	executeInput      func(func())
	reportUnreachable func(address string)
	// queueInput is executeInput in another goroutine. It keeps the order of its inputs.
	queueInput func(func()) bool
	startTime  time.Time

	// ctx ends the RPCs when the replica stops.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	tasks   [core.QueueCount]*taskQueue
	// senders is used only by the goroutine that runs the core.
	senders map[string]*sender
}

type taskQueue struct {
	*queue[core.Task]
	// waitingCount counts the tasks that have not started, and queuedCount the completions that wait in queueInput.
	waitingCount, queuedCount atomic.Int64
}

func newEnvironment(options Options, executeInput func(func()), reportUnreachable func(string)) *environment {
	e := &environment{
		caller:            options.Caller,
		bypassCaller:      options.BypassCaller,
		observeWitness:    options.ObserveWitness,
		executeInput:      executeInput,
		reportUnreachable: reportUnreachable,
		startTime:         time.Now(),
		senders:           map[string]*sender{},
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	for index := range e.tasks {
		e.tasks[index] = &taskQueue{queue: newQueue[core.Task]()}
	}
	return e
}

func (e *environment) start() {
	for _, tasks := range e.tasks {
		e.workers.Go(func() { tasks.consume(func(task core.Task) { e.runTask(tasks, task) }) })
	}
}

// stop waits for the submitted tasks. Later tasks and envelopes are discarded.
func (e *environment) stop() {
	e.cancel()
	for _, tasks := range e.tasks {
		tasks.close()
	}
	e.workers.Wait()
}

// Now implements core.Environment.
func (e *environment) Now() time.Duration { return time.Since(e.startTime) }

// Submit implements core.Environment.
func (e *environment) Submit(queue core.Queue, task core.Task) {
	e.tasks[queue].waitingCount.Add(1)
	e.tasks[queue].push(task)
}

// runTask completes task in the calling goroutine, which saves a wake-up, unless the next one is waiting. Answering the
// proposals of a batch takes a fifth as long as applying them (journal/applier-cost.md).
func (e *environment) runTask(tasks *taskQueue, task core.Task) {
	tasks.waitingCount.Add(-1)
	startTime := e.Now()
	err := task.Run()
	elapsed := e.Now() - startTime
	if tasks.waitingCount.Load() == 0 && tasks.queuedCount.Load() == 0 {
		e.executeInput(func() { task.Complete(err, elapsed) })
		return
	}
	tasks.queuedCount.Add(1)
	e.queueInput(func() {
		task.Complete(err, elapsed)
		tasks.queuedCount.Add(-1)
	})
}
