package node

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// baseMemoryBudget is a block server's 256 MiB without the resident part of the executable,
	// which the runtime does not count.
	baseMemoryBudget = 216 << 20
	// A memory limit is a multiple of memoryLimitStep above the budget, because each change stops the world.
	memoryLimitStep     = 16 << 20
	memoryLimitInterval = 200 * time.Millisecond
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
	for sched.Sleep(ctx, sched.System, memoryLimitInterval) == nil {
		liveBytes := readRuntimeBytes("/gc/heap/live") + readRuntimeBytes("/memory/classes/heap/stacks")
		if next := computeMemoryLimit(budget, liveBytes); next != limit {
			limit = next
			debug.SetMemoryLimit(limit)
		}
	}
}
