package transport

import (
	"runtime"
	"sync"
)

// idleWorkers holds a *worker for each idle goroutine, whose stack has already grown. Unlike a shared channel, it takes
// no lock and returns the one that is most likely in the CPU's cache. A goroutine ends when the pool has dropped it.
var idleWorkers sync.Pool

type worker struct{ assignments chan assignment }

type assignment struct {
	task func()
	// worker is not kept by the idle goroutine, which would keep it reachable.
	worker *worker
}

func runOnWorker(task func()) {
	idle, ok := idleWorkers.Get().(*worker)
	if !ok {
		idle = &worker{make(chan assignment, 1)}
		runtime.AddCleanup(idle, func(assignments chan assignment) { close(assignments) }, idle.assignments)
		go runAssignments(idle.assignments)
	}
	idle.assignments <- assignment{task, idle}
}

func runAssignments(assignments <-chan assignment) {
	for next := range assignments {
		next.task()
		idleWorkers.Put(next.worker)
	}
}
