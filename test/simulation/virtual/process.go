package virtual

import (
	"context"
	"errors"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// maxWaitsPerInstant is the number of calls of Wait at one virtual time that counts as a livelock.
const maxWaitsPerInstant = 1_000_000

// Process is a sched.Scheduler whose tasks pause and die together.
//
// Channel operations are invisible to the scheduler, so it polls the channels of a process's waiting tasks after that
// process has run. A channel must therefore be signalled by a task of the waiter's process, or through Notify.
type Process struct {
	Name string
	// AfterStep, if set, is called whenever a task has waited or returned.
	AfterStep func()
	// AfterExit, if set, is called once the tasks of a killed process have been unwound.
	AfterExit func()

	world                        *World
	runnable, waiting            []*task
	isActive, isPaused, isKilled bool
	clockOffset, wallClockOffset time.Duration
}

type task struct {
	body func()
	// coroutine is nil until the task first runs.
	coroutine *coroutine
	// The remaining fields describe the current Wait.
	signal, done             <-chan struct{}
	hasTimedOut, hasReceived bool
}

// coroutine runs one task after another, which saves growing a new stack for each.
type coroutine struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

// killSignal is the panic value that unwinds the tasks of a killed process.
type killSignal struct{}

// StartProcess returns a Process without tasks. Its monotonic clock has a random origin.
func (w *World) StartProcess(name string) *Process {
	process := &Process{Name: name, world: w, clockOffset: w.DrawDuration(time.Millisecond, time.Hour) - w.now}
	w.processes = append(w.processes, process)
	return process
}

// Now implements sched.Scheduler.
func (p *Process) Now() time.Duration { return p.world.now + p.clockOffset }

// WallTime implements sched.Scheduler.
func (p *Process) WallTime() time.Time {
	return time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(p.world.now + p.wallClockOffset)
}

// Uint64 implements sched.Scheduler.
func (p *Process) Uint64() uint64 { return p.world.Random.Uint64() }

// Go implements sched.Scheduler.
func (p *Process) Go(body func()) {
	if !p.isKilled {
		p.runnable = append(p.runnable, &task{body: body})
		p.activate()
	}
}

// Wait implements sched.Scheduler. It is a preemption point even if it need not block.
func (p *Process) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	world, self := p.world, p.world.current
	world.waitCount++
	if world.waitCount == maxWaitsPerInstant {
		panic("livelock: the virtual clock does not advance")
	}
	p.exitIfKilled()
	self.signal, self.done, self.hasTimedOut = signal, ctx.Done(), false
	if timeout != sched.NoTimeout {
		defer world.stopTimer(world.startTimer(timeout, func() {
			self.hasTimedOut = true
			p.activate()
		}))
	}
	p.waiting = append(p.waiting, self)
	self.coroutine.yield(struct{}{})
	p.exitIfKilled()
	return self.hasReceived
}

// Sleep waits for duration.
func (p *Process) Sleep(duration time.Duration) { p.Wait(context.Background(), nil, max(duration, 0)) }

// WithTimeout implements sched.Scheduler.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	if timeout <= 0 {
		cancel(context.DeadlineExceeded)
	}
	expiry := p.world.startTimer(timeout, func() {
		cancel(context.DeadlineExceeded)
		p.activate()
	})
	deadline := expiry.deadline
	if inherited, ok := parent.Value(deadlineKey{}).(time.Duration); ok {
		deadline = min(deadline, inherited)
	}
	return &timeoutContext{ctx, p, deadline}, func() {
		p.world.stopTimer(expiry)
		cancel(nil)
	}
}

// deadlineKey is the context key of the deadline, in true time.
type deadlineKey struct{}

type timeoutContext struct {
	context.Context
	process  *Process
	deadline time.Duration
}

// Deadline is relative to the present wall clock of the process, because a step does not affect a monotonic reading.
func (c *timeoutContext) Deadline() (time.Time, bool) {
	return c.process.WallTime().Add(c.deadline - c.process.world.now), true
}

func (c *timeoutContext) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (c *timeoutContext) Value(key any) any {
	if key == (deadlineKey{}) {
		return c.deadline
	}
	return c.Context.Value(key)
}

// Notify notifies a signal on which a task of p waits, from outside p.
func (p *Process) Notify(signal sched.Signal) {
	signal.Notify()
	p.activate()
}

// StepWallClock moves the wall clock by step, which may be negative.
func (p *Process) StepWallClock(step time.Duration) { p.wallClockOffset += step }

// SetPaused stops or resumes all tasks, as SIGSTOP and SIGCONT do. The clocks keep running.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	p.activate()
}

// Kill ends the process. If one of its own tasks calls Kill, that task runs until its next Wait and sends nothing.
func (p *Process) Kill() {
	p.isKilled = true
	p.activate()
}

// IsRunning reports whether the process is neither paused nor killed.
func (p *Process) IsRunning() bool { return !p.isPaused && !p.isKilled }

func (p *Process) exitIfKilled() {
	if p.isKilled {
		panic(killSignal{})
	}
}

func (p *Process) activate() {
	if !p.isActive {
		p.isActive = true
		p.world.active = append(p.world.active, p)
	}
}

// runTasks runs tasks in random order until all of them wait.
func (p *Process) runTasks() {
	for p.IsRunning() && p.world.err == nil {
		p.pollWaitingTasks()
		if len(p.runnable) == 0 {
			break
		}
		p.world.resumeTask(removeRandom(p.world.Random, &p.runnable))
		if p.AfterStep != nil && !p.isKilled {
			p.AfterStep()
		}
	}
	if p.isKilled {
		p.unwindTasks()
	}
	p.isActive = false
}

// pollWaitingTasks serves the waiters of a channel in order of arrival, as the Go runtime does.
func (p *Process) pollWaitingTasks() {
	p.waiting = slices.DeleteFunc(p.waiting, func(waiter *task) bool {
		waiter.hasReceived = tryReceive(waiter.signal)
		isRunnable := waiter.hasReceived || waiter.hasTimedOut || tryReceive(waiter.done)
		if isRunnable {
			p.runnable = append(p.runnable, waiter)
		}
		return isRunnable
	})
}

func tryReceive(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// unwindTasks runs the deferred calls of a killed process, so that it leaks no coroutine or database snapshot.
func (p *Process) unwindTasks() {
	for _, unfinished := range slices.Concat(p.runnable, p.waiting) {
		if unfinished.coroutine != nil {
			p.world.resumeTask(unfinished)
		}
	}
	if p.AfterExit != nil {
		p.AfterExit()
	}
	p.runnable = nil
	p.waiting = nil
	p.AfterStep = nil
	p.AfterExit = nil
}

func (w *World) resumeTask(resumed *task) {
	if resumed.coroutine == nil {
		resumed.coroutine = w.acquireCoroutine()
	}
	w.current = resumed
	resumed.coroutine.resume()
	w.current = nil
}

func (w *World) acquireCoroutine() *coroutine {
	if last := len(w.idleCoroutines) - 1; last >= 0 {
		idle := w.idleCoroutines[last]
		w.idleCoroutines = w.idleCoroutines[:last]
		return idle
	}
	created := &coroutine{}
	created.resume, created.stop = iter.Pull(func(yield func(struct{}) bool) {
		created.yield = yield
		for hasTask := true; hasTask; hasTask = yield(struct{}{}) {
			w.runCurrentTask()
			w.idleCoroutines = append(w.idleCoroutines, created)
		}
	})
	return created
}

func (w *World) runCurrentTask() {
	defer func() {
		if value := recover(); value != nil && value != (killSignal{}) {
			w.Failf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	w.current.body()
}
