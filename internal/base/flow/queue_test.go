package flow

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

var testOptions = Options{
	Name: "the resource", Capacity: 10, MaxWaitingCost: 100_000,
	TargetDelay: 20 * time.Millisecond, MaxDelay: 200 * time.Millisecond,
}

// testClock is the clock of a synctest bubble.
type testClock struct {
	sched.Scheduler
	origin time.Time
}

func (c testClock) Now() time.Duration { return time.Since(c.origin) }

// workload runs requests that hold their tickets for a millisecond, and records their outcomes.
type workload struct {
	*Queue
	requests sync.WaitGroup

	recordMutex sync.Mutex
	// admittedLabels is in order of admission.
	admittedLabels, shedLabels []string
	delays                     []time.Duration
	admittedCosts              map[string]int64
}

func runWorkload(t *testing.T, options Options, test func(*testing.T, *workload)) {
	synctest.Test(t, func(t *testing.T) {
		w := &workload{Queue: New(testClock{sched.System, time.Now()}, options), admittedCosts: map[string]int64{}}
		test(t, w)
		w.requests.Wait()
		statistics := w.GetStatistics()
		assert.Zero(t, statistics.RunningCost)
		assert.Zero(t, statistics.WaitingCost)
		for index := range w.classes {
			assert.Empty(t, w.classes[index].backlogs)
		}
	})
}

func (w *workload) startRequest(t *testing.T, label string, request Request) {
	w.requests.Go(func() {
		start := time.Now()
		ticket, err := w.Acquire(t.Context(), request)
		w.recordMutex.Lock()
		if refusal, ok := errors.AsType[*errcode.Error](err); ok {
			assert.ErrorIs(t, err, errcode.Overloaded)
			assert.Positive(t, refusal.RetryDelay)
			w.shedLabels = append(w.shedLabels, label)
		} else {
			w.admittedLabels, w.delays = append(w.admittedLabels, label), append(w.delays, time.Since(start))
			w.admittedCosts[request.User] += request.Cost
		}
		w.recordMutex.Unlock()
		if err == nil {
			assert.LessOrEqual(t, w.GetStatistics().RunningCost, max(w.options.Capacity, request.Cost))
			time.Sleep(time.Millisecond)
		}
		ticket.Release()
	})
	synctest.Wait()
}

// The capacity is 10,000 requests a second, and four times that is offered for one second.
func TestLastingOverloadShedsAfterOverloadDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(sched.System, Options{
			Capacity: 1, MaxWaitingCost: 10, MaxDelay: time.Second, OverloadDelay: 50 * time.Millisecond,
		})
		ticket := queue.TryAcquire(Request{})
		for _, step := range []struct {
			isStalled            bool
			pause, expectedDelay time.Duration
		}{
			{false, 0, time.Second}, {true, 0, time.Second}, {false, 0, 50 * time.Millisecond},
			{false, minCalmTime, time.Second},
		} {
			if time.Sleep(step.pause); !step.isStalled {
				ticket.Release()
				ticket = queue.TryAcquire(Request{})
			}
			start := time.Now()
			_, err := queue.Acquire(t.Context(), Request{})
			require.ErrorIs(t, err, errcode.Overloaded)
			require.Equal(t, step.expectedDelay, time.Since(start))
		}
	})
}

func TestOverloadKeepsThroughputAndLatency(t *testing.T) {
	runWorkload(t, testOptions, func(t *testing.T, w *workload) {
		for range 40_000 {
			time.Sleep(25 * time.Microsecond)
			w.startRequest(t, "", Request{Cost: 1})
		}
		w.recordMutex.Lock()
		delays := slices.Sorted(slices.Values(w.delays))
		w.recordMutex.Unlock()
		require.InEpsilon(t, 10_000, len(delays), 0.01)
		assert.Less(t, delays[len(delays)*9/10], time.Millisecond)
		assert.LessOrEqual(t, delays[len(delays)-1], testOptions.TargetDelay)
		time.Sleep(testOptions.MaxDelay)
		synctest.Wait()
		assert.Zero(t, w.GetStatistics().WaitingCount)
		w.requests.Wait()
		assert.Len(t, w.shedLabels, 40_000-len(w.delays))
	})
}

// 500 users offer 1.3 times the capacity. A round of all of them takes 50 ms, and soon each has a late request.
func TestNewRequestsDoNotWaitForUsersWithOnlyLateOnes(t *testing.T) {
	options := testOptions
	options.TargetDelay, options.MaxDelay = 5*time.Millisecond, 3*time.Second
	runWorkload(t, options, func(t *testing.T, w *workload) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 13_000 {
			time.Sleep(time.Second / 13_000)
			w.startRequest(t, "", Request{User: strconv.Itoa(random.IntN(500))})
		}
		w.recordMutex.Lock()
		defer w.recordMutex.Unlock()
		delays := slices.Sorted(slices.Values(w.delays))
		require.InEpsilon(t, 10_000, len(delays), 0.01)
		assert.LessOrEqual(t, delays[len(delays)*85/100], options.TargetDelay)
	})
}

// Each request of the flood is newer than the other user's, which is late when the first ticket is released.
func TestLateUserIsNotStarvedByNewRequests(t *testing.T) {
	options := testOptions
	options.Capacity, options.TargetDelay = 1, 500*time.Microsecond
	runWorkload(t, options, func(t *testing.T, w *workload) {
		w.startRequest(t, "flood", Request{User: "flood"})
		w.startRequest(t, "late", Request{User: "late"})
		for range 100 {
			time.Sleep(300 * time.Microsecond)
			w.startRequest(t, "flood", Request{User: "flood"})
		}
		w.requests.Wait()
		assert.Equal(t, 1+priorityWeight, slices.Index(w.admittedLabels, "late"))
	})
}

func TestUsersGetEqualCost(t *testing.T) {
	runWorkload(t, testOptions, func(t *testing.T, w *workload) {
		for index := range 1000 {
			time.Sleep(time.Millisecond)
			for range 20 {
				w.startRequest(t, "", Request{User: "many", Cost: 1})
			}
			w.startRequest(t, "", Request{User: "large", Cost: 8})
			if index%10 == 0 {
				w.startRequest(t, "light", Request{User: "light", Cost: 1})
			}
		}
		w.recordMutex.Lock()
		defer w.recordMutex.Unlock()
		assert.InEpsilon(t, w.admittedCosts["many"], w.admittedCosts["large"], 0.05)
		assert.EqualValues(t, 100, w.admittedCosts["light"])
	})
}

func TestPriorityGoesFirstWithoutStarvingOthers(t *testing.T) {
	runWorkload(t, testOptions, func(t *testing.T, w *workload) {
		w.SetCapacity(0)
		w.startRequest(t, "retry", Request{Cost: 10, Priority: PriorityRetry - 1})
		w.startRequest(t, "normal", Request{Cost: 10})
		for range 300 {
			w.startRequest(t, "priority", Request{Cost: 10, Priority: PriorityHigh})
		}
		w.SetCapacity(10)
		w.requests.Wait()
		assert.Equal(t, []string{"priority", "retry", "normal"}, w.admittedLabels[priorityWeight-1:][:3])
		assert.Empty(t, w.shedLabels)
	})
}

func TestQueueWithoutMaxDelayKeepsOrderOfOversizedRequests(t *testing.T) {
	runWorkload(t, Options{Capacity: 10, MaxWaitingCost: 300}, func(t *testing.T, w *workload) {
		holder := w.TryAcquire(Request{})
		for _, label := range []string{"a", "b", "c", "d"} {
			w.startRequest(t, label, Request{Cost: 100})
		}
		assert.Nil(t, w.TryAcquire(Request{}))
		time.Sleep(time.Hour)
		holder.Release()
		w.requests.Wait()
		assert.Equal(t, []string{"a", "b", "c"}, w.admittedLabels)
		assert.Equal(t, []string{"d"}, w.shedLabels)
	})
}

func TestFullQueueShedsOldestOfLargestBacklog(t *testing.T) {
	options := testOptions
	options.MaxWaitingCost = 3
	runWorkload(t, options, func(t *testing.T, w *workload) {
		w.SetCapacity(0)
		for _, label := range []string{"a1", "b1", "b2", "b3", "c1"} {
			w.startRequest(t, label, Request{User: label[:1], Cost: 1})
		}
		assert.Equal(t, []string{"b1", "b2"}, w.shedLabels)
		w.SetCapacity(1)
		w.requests.Wait()
		assert.Equal(t, []string{"a1", "b3", "c1"}, w.admittedLabels)
	})
}

func TestPauseShedsNothing(t *testing.T) {
	runWorkload(t, testOptions, func(t *testing.T, w *workload) {
		w.SetCapacity(0)
		for range 1000 {
			w.startRequest(t, "", Request{Cost: 1})
		}
		time.Sleep(10*testOptions.MaxDelay - time.Millisecond)
		assert.Equal(t, 1000, w.GetStatistics().WaitingCount)
		w.SetCapacity(10)
		w.requests.Wait()
		assert.Empty(t, w.shedLabels)
	})
}

func TestCancelledRequestUnblocksOthers(t *testing.T) {
	runWorkload(t, Options{Capacity: 10, MaxWaitingCost: 100}, func(t *testing.T, w *workload) {
		holder := w.TryAcquire(Request{Cost: 5})
		defer holder.Release()
		ctx, cancel := context.WithCancel(t.Context())
		w.requests.Go(func() {
			_, err := w.Acquire(ctx, Request{Cost: 10})
			assert.ErrorIs(t, err, context.Canceled)
		})
		synctest.Wait()
		w.startRequest(t, "small", Request{Cost: 1})
		assert.Empty(t, w.admittedLabels)
		cancel()
		synctest.Wait()
		assert.Equal(t, []string{"small"}, w.admittedLabels)
	})
}

func TestSuspendedTicketHoldsNoCostAndResumesFirst(t *testing.T) {
	runWorkload(t, testOptions, func(t *testing.T, w *workload) {
		ctx := WithTicket(t.Context(), w.TryAcquire(Request{Cost: 10}))
		w.startRequest(t, "first", Request{Cost: 10})
		w.startRequest(t, "second", Request{Cost: 10})
		GetTicket(ctx).Suspend()
		require.NoError(t, GetTicket(ctx).Resume(ctx))
		assert.Equal(t, 1, w.GetStatistics().WaitingCount)
		GetTicket(ctx).Release()
		GetTicket(ctx).Release()
		GetTicket(ctx).Suspend()
		require.NoError(t, GetTicket(ctx).Resume(ctx))
		require.NoError(t, GetTicket(t.Context()).Resume(ctx))
	})
}

func BenchmarkUncontendedAcquire(b *testing.B) {
	queue := New(sched.System, testOptions)
	for b.Loop() {
		ticket, _ := queue.Acquire(b.Context(), Request{User: "user", Cost: 1})
		ticket.Release()
	}
}
