package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// job is a unit of scheduling.
type job struct {
	stage, name string
	// Jobs start in ascending order of rank.
	rank int
	// slotCount is the number of cores that the job keeps busy, or of clusters that it runs together.
	slotCount int
	// run may use slotCount slots, which is fewer than the job asked for on a small machine.
	run func(ctx context.Context, slotCount int) outcome
}

// outcome is what a job found.
type outcome struct {
	passedCount int
	// failures and skips are names of tests.
	failures, skips []string
	// failureOutput explains the failures, and logPath has the whole output.
	failureOutput, logPath string
	cpuTime                time.Duration
	// successors could not start before this job had ended.
	successors []job
}

type result struct {
	job
	outcome
	startTime, endTime time.Time
}

// runJobs runs jobs and their successors on slotCount slots. A job that waits for several slots is not overtaken.
func runJobs(ctx context.Context, pending []job, slotCount int, report func(result)) {
	results, freeSlotCount := make(chan result), slotCount
	for {
		slices.SortStableFunc(pending, func(a, b job) int { return cmp.Compare(a.rank, b.rank) })
		for ctx.Err() == nil && len(pending) > 0 && min(pending[0].slotCount, slotCount) <= freeSlotCount {
			next := pending[0]
			next.slotCount = min(next.slotCount, slotCount)
			pending, freeSlotCount = pending[1:], freeSlotCount-next.slotCount
			go func() {
				startTime := time.Now()
				found := next.run(ctx, next.slotCount)
				results <- result{next, found, startTime, time.Now()}
			}()
		}
		if freeSlotCount == slotCount {
			return
		}
		ended := <-results
		report(ended)
		pending, freeSlotCount = append(pending, ended.successors...), freeSlotCount+ended.slotCount
	}
}
