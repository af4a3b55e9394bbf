// Package virtual runs processes single-threaded on a virtual clock and network. One seeded random source decides
// every interleaving and delay, so a seed reproduces its run.
package virtual

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// World is the event loop of one simulation. Only its own tasks and callbacks may use it.
type World struct {
	Random *rand.Rand

	now        time.Duration
	timers     timerHeap
	timerCount uint64
	processes  []*Process
	// active holds the processes in which a task may be runnable.
	active         []*Process
	current        *task
	idleCoroutines []*coroutine
	// waitCount counts the calls of Wait since the clock last advanced.
	waitCount int
	err       error
}

// NewWorld returns a World at time 0.
func NewWorld(seed uint64) *World { return &World{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the true time, which no process can observe.
func (w *World) Now() time.Duration { return w.now }

// Failf ends the run after the current step. Only the first failure is kept.
func (w *World) Failf(format string, arguments ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at time=%s: %w", w.now, fmt.Errorf(format, arguments...))
	}
}

// DrawBool returns true with the given probability.
func (w *World) DrawBool(probability float64) bool { return w.Random.Float64() < probability }

// DrawDuration returns a log-uniform duration, so that each order of magnitude is equally likely.
func (w *World) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), w.Random.Float64()))
}

// Run runs main in process until it returns or the run fails. It then kills every process.
func (w *World) Run(process *Process, main func()) error {
	isFinished := false
	process.Go(func() {
		main()
		isFinished = true
	})
	for !isFinished && w.err == nil {
		w.runNextEvent()
	}
	err := w.err
	for _, process := range w.processes {
		process.Kill()
		process.unwindTasks()
	}
	for _, idle := range w.idleCoroutines {
		idle.stop()
	}
	return err
}

func (w *World) runNextEvent() {
	switch {
	case len(w.active) > 0:
		removeRandom(w.Random, &w.active).runTasks()
	case len(w.timers) > 0:
		next := heap.Pop(&w.timers).(*timer)
		if next.deadline > w.now {
			w.now, w.waitCount = next.deadline, 0
		}
		next.callback()
	default:
		w.Failf("deadlock: every task waits and no timer is set")
	}
}

// Schedule calls callback after delay, outside any task. callback must not wait.
func (w *World) Schedule(delay time.Duration, callback func()) { w.startTimer(delay, callback) }

func (w *World) startTimer(delay time.Duration, callback func()) *timer {
	w.timerCount++
	started := &timer{deadline: w.now + max(delay, 0), sequence: w.timerCount, callback: callback}
	heap.Push(&w.timers, started)
	return started
}

func (w *World) stopTimer(stopped *timer) {
	if stopped.index >= 0 {
		heap.Remove(&w.timers, stopped.index)
	}
}

func removeRandom[T any](random *rand.Rand, elements *[]T) T {
	list := *elements
	index, last := random.IntN(len(list)), len(list)-1
	removed := list[index]
	list[index], *elements = list[last], list[:last]
	return removed
}

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
	// index is the position in the heap, or -1 once the timer has fired or was stopped.
	index int
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].deadline < h[j].deadline || h[i].deadline == h[j].deadline && h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	element.(*timer).index = len(*h)
	*h = append(*h, element.(*timer))
}

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.index = (*h)[:len(*h)-1], -1
	return last
}
