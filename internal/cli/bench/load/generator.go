// Package load generates open-loop and closed-loop load and measures it. It knows nothing of the system under test.
package load

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A workload with both kinds of operation runs them in this ratio, which is that of the studio's peak.
const (
	publishWeight = 3
	readWeight    = 20
)

// openLoopWorkerCount bounds the operations of each kind that an open loop has in flight.
const openLoopWorkerCount = 8192

var errBacklog = errors.New("operation not started: the load generator's limit of operations in flight was reached")

type operationKind int

const (
	kindPublish operationKind = iota
	kindRead
	kindCount
)

var kindNames = [kindCount]string{"publish", "read"}

// Worker is the state of one operation at a time.
type Worker struct {
	// Index is below Options.CountWorkers and unique among the operations of one kind in flight.
	Index  int
	Random *rand.Rand
	// DeferredCheck, if an operation sets it, runs after that operation's latency has been recorded.
	DeferredCheck func() error
	// LatencyStart, if an operation sets it, replaces the time at which that was scheduled.
	LatencyStart time.Time
}

// Operation performs one request and returns the number of bytes that it wrote or read.
type Operation func(ctx context.Context, worker *Worker) (byteCount int64, err error)

// Workload has one or both kinds of operation.
type Workload struct {
	Publish, Read Operation
	// BurstSize, if not 0, replaces the loop with one read by each of that many workers.
	BurstSize int
}

// Options select the intensity of a run.
type Options struct {
	Duration time.Duration
	// Rate, if positive, selects an open loop with Poisson arrivals. It counts publishes per second, to which reads are
	// added in proportion, or reads per second if the workload does not publish.
	Rate float64
	// RatePath, if not empty, names a file with the open loop's current rate, from 0 to Rate. Its removal ends the run.
	RatePath string
	// Concurrency is the number of workers of a closed loop.
	Concurrency int
	Seed        uint64
	// LatencyLog, if not nil, gets a CSV line for each operation: the Unix time of its end in milliseconds, its kind, its
	// latency in microseconds, and whether it succeeded. Unlike percentiles, the logs of many processes can be combined.
	// With HasBreakdown, the line continues with each kind of call and the fields of its CallTotals.
	LatencyLog io.Writer
	// HasTimeline and HasBreakdown select the Details of the Report.
	HasTimeline, HasBreakdown bool
}

// CountWorkers returns the bound on Worker.Index.
func (o Options) CountWorkers() int {
	if o.Rate > 0 {
		return openLoopWorkerCount
	}
	return o.Concurrency
}

type generator struct {
	options    Options
	operations [kindCount]Operation
	recorder   *recorder
	end        time.Time
	tasks      sync.WaitGroup
}

// Run starts operations for options.Duration or until ctx ends, and waits for the ones in flight.
func Run(ctx context.Context, workload Workload, options Options) Report {
	g := &generator{
		options:    options,
		operations: [...]Operation{workload.Publish, workload.Read},
		recorder:   newRecorder(options),
	}
	g.end = g.recorder.start.Add(options.Duration)
	switch {
	case workload.BurstSize > 0:
		for index := range workload.BurstSize {
			g.tasks.Go(func() { g.runOperation(ctx, kindRead, newWorker(options.Seed, index), g.recorder.start) })
		}
	case options.Rate > 0:
		readRate := options.Rate
		if workload.Publish != nil {
			g.tasks.Go(func() { g.runOpenLoop(ctx, kindPublish, options.Rate) })
			readRate *= float64(readWeight) / publishWeight
		}
		if workload.Read != nil {
			g.tasks.Go(func() { g.runOpenLoop(ctx, kindRead, readRate) })
		}
	default:
		for index := range options.Concurrency {
			g.tasks.Go(func() { g.runClosedLoop(ctx, newWorker(options.Seed, index)) })
		}
	}
	g.tasks.Wait()
	return g.recorder.buildReport(workload.Publish != nil)
}

func newWorker(seed uint64, index int) *Worker {
	return &Worker{Index: index, Random: rand.New(rand.NewPCG(seed, uint64(index)))}
}

func (g *generator) runClosedLoop(ctx context.Context, worker *Worker) {
	for now := time.Now(); now.Before(g.end) && ctx.Err() == nil; now = time.Now() {
		kind := kindRead
		if g.operations[kindRead] == nil ||
			g.operations[kindPublish] != nil && worker.Random.IntN(publishWeight+readWeight) < publishWeight {
			kind = kindPublish
		}
		g.runOperation(ctx, kind, worker, now)
	}
}

func (g *generator) runOpenLoop(ctx context.Context, kind operationKind, rate float64) {
	arrivals := rand.New(rand.NewPCG(g.options.Seed, ^uint64(kind)))
	idleWorkers := make(chan *Worker, openLoopWorkerCount)
	for index := range openLoopWorkerCount {
		idleWorkers <- newWorker(arrivals.Uint64(), index)
	}
	drawInterval := func() time.Duration { return time.Duration(arrivals.ExpFloat64() / rate * float64(time.Second)) }
	rates := rateFile{path: g.options.RatePath, maxRate: g.options.Rate}
	for scheduled := g.recorder.start; scheduled.Before(g.end); scheduled = scheduled.Add(drawInterval()) {
		if delay := time.Until(scheduled); delay > 0 {
			sched.System.Wait(ctx, nil, delay)
		}
		if ctx.Err() != nil {
			return
		}
		if rates.path != "" {
			currentRate, isPresent, err := rates.getRate()
			if err != nil {
				g.recorder.recordOperation(kind, scheduled, 0, nil, err)
			}
			if !isPresent {
				return
			}
			// A random subset of Poisson arrivals is a Poisson process too.
			if arrivals.Float64()*g.options.Rate >= currentRate {
				continue
			}
		}
		select {
		case worker := <-idleWorkers:
			g.tasks.Go(func() {
				g.runOperation(ctx, kind, worker, scheduled)
				idleWorkers <- worker
			})
		default:
			// Waiting for the recorder's mutex here would delay every later arrival.
			g.tasks.Go(func() { g.recorder.recordOperation(kind, scheduled, 0, nil, errBacklog) })
		}
	}
}

func (g *generator) runOperation(ctx context.Context, kind operationKind, worker *Worker, scheduled time.Time) {
	var timer *callTimer
	if g.options.HasBreakdown {
		timer = startCallTimer(scheduled)
		ctx = rpc.WithCallObserver(ctx, timer)
	}
	byteCount, err := g.operations[kind](ctx, worker)
	calls := timer.stop()
	if !worker.LatencyStart.IsZero() {
		scheduled, calls, worker.LatencyStart = worker.LatencyStart, nil, time.Time{}
	}
	g.recorder.recordOperation(kind, scheduled, byteCount, calls, err)
	if check := worker.DeferredCheck; check != nil {
		worker.DeferredCheck = nil
		g.tasks.Go(func() {
			if err := check(); err != nil {
				g.recorder.recordFailure(err)
			}
		})
	}
}
