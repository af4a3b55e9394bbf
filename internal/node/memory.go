package node

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// baseMemoryBudget is a block server's 256 MiB without the resident part of the executable,
	// which the runtime does not count.
	baseMemoryBudget = 216 << 20
	// A memory limit is a multiple of memoryLimitStep above the budget, because each change stops the world.
	memoryLimitStep = 16 << 20
)

func readRuntimeBytes(name string) int64 {
	samples := []metrics.Sample{{Name: name + ":bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// computeMemoryLimit returns budget unless that leaves too little room beside liveBytes. Large blocks, marks and sweeps
// need more than any fixed limit, under which the runtime would collect without pause.
func computeMemoryLimit(budget, liveBytes int64) int64 {
	shortfall := liveBytes + liveBytes/4 + memoryLimitStep - budget
	return budget + max(shortfall+memoryLimitStep-1, 0)/memoryLimitStep*memoryLimitStep
}

// LimitMemory keeps the runtime's soft memory limit at computeMemoryLimit until ctx ends, unless GOMEMLIMIT is set.
// Without a limit, the heap grows to twice its live size.
func LimitMemory(ctx context.Context, budget int64) {
	limit := debug.SetMemoryLimit(-1)
	if limit != math.MaxInt64 {
		return
	}
	for waitForCollection(ctx) {
		liveBytes := readRuntimeBytes("/gc/heap/live") + readRuntimeBytes("/memory/classes/heap/stacks")
		if next := computeMemoryLimit(budget, liveBytes); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}

// waitForCollection returns true after the next garbage collection, which alone changes the live size, and false once
// ctx has ended.
func waitForCollection(ctx context.Context) bool {
	collected := sched.NewSignal()
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), sched.Signal.Notify, collected)
	return sched.System.Wait(ctx, collected, sched.NoTimeout)
}
