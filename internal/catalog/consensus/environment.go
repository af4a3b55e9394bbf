package consensus

import (
	"context"
	"sync"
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
	startTime         time.Time

	// ctx ends the RPCs when the replica stops.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	tasks   [core.QueueCount]*queue[core.Task]
	// senders is used only by the goroutine that runs the core.
	senders map[string]*sender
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
		e.tasks[index] = newQueue[core.Task]()
	}
	return e
}

func (e *environment) start() {
	for _, tasks := range e.tasks {
		e.workers.Go(func() { tasks.consume(e.runTask) })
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
func (e *environment) Submit(queue core.Queue, task core.Task) { e.tasks[queue].push(task) }

func (e *environment) runTask(task core.Task) {
	startTime := e.Now()
	err := task.Run()
	elapsed := e.Now() - startTime
	e.executeInput(func() { task.Complete(err, elapsed) })
}
