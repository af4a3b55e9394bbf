package diskqueue_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

var blockCost = diskqueue.Cost{Seeks: 1, Bytes: 4 << 20}

// device serves up to a fixed number of requests at once, each in serviceTime.
type device struct {
	*diskqueue.Queue
	serviceTime time.Duration
	channels    chan struct{}
	ctx         context.Context
	workers     sync.WaitGroup
}

func runDevice(t *testing.T, channelCount int, serviceTime time.Duration, test func(*testing.T, *device)) {
	synctest.Test(t, func(t *testing.T) {
		d := &device{
			Queue: diskqueue.New(sched.System), serviceTime: serviceTime, channels: make(chan struct{}, channelCount),
			ctx: t.Context(),
		}
		t.Cleanup(d.workers.Wait)
		test(t, d)
	})
}

func (d *device) runRequest(class diskqueue.Class, user string, cost diskqueue.Cost) error {
	ticket, err := d.Acquire(d.ctx, diskqueue.Request{Class: class, User: user, Cost: cost})
	if err == nil {
		defer ticket.Release()
		d.channels <- struct{}{}
		time.Sleep(d.serviceTime)
		<-d.channels
	}
	return err
}

// startWorkers starts closed loops, and returns the count of their completed requests.
func (d *device) startWorkers(count int, class diskqueue.Class, user string, cost diskqueue.Cost) *atomic.Int64 {
	completedCount := new(atomic.Int64)
	for range count {
		d.workers.Go(func() {
			for d.ctx.Err() == nil {
				if d.runRequest(class, user, cost) == nil {
					completedCount.Add(1)
				} else {
					time.Sleep(d.serviceTime)
				}
			}
		})
	}
	return completedCount
}

func TestEachClassKeepsItsShareUnderOverload(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		for class := range diskqueue.ClassCount {
			d.startWorkers([]int{50, 50, 1, 1}[class], class, "user", blockCost)
		}
		time.Sleep(50 * time.Second)
		statistics := d.GetStatistics()
		for class, expectedCount := range []int{550, 250, 100, 100} {
			require.InEpsilon(t, expectedCount, statistics[class].Completed.Seeks, 0.03, diskqueue.Class(class))
			require.Equal(t, diskqueue.Class(class) <= diskqueue.Put, statistics[class].RefusedCount > 0)
		}
	})
}

func TestLightUserIsNotRefusedBesideHeavyUser(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		d.startWorkers(100, diskqueue.Read, "farm", blockCost)
		time.Sleep(3 * time.Second)
		for range 20 {
			time.Sleep(333 * time.Millisecond)
			start := time.Now()
			require.NoError(t, d.runRequest(diskqueue.Read, "artist", blockCost))
			require.LessOrEqual(t, time.Since(start), 3*d.serviceTime)
		}
	})
}

func TestBackloggedUsersShareEqually(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		heavyCount := d.startWorkers(100, diskqueue.Read, "farm", blockCost)
		lightCount := d.startWorkers(4, diskqueue.Read, "artist", blockCost)
		time.Sleep(20 * time.Second)
		require.InEpsilon(t, heavyCount.Load(), lightCount.Load(), 0.1)
	})
}

func TestParallelDeviceIsSaturatedWithoutRefusals(t *testing.T) {
	runDevice(t, 64, time.Millisecond, func(t *testing.T, d *device) {
		completedCount := d.startWorkers(200, diskqueue.Read, "user", diskqueue.Cost{Seeks: 1, Bytes: 64 << 10})
		time.Sleep(time.Second)
		require.InEpsilon(t, 64_000, completedCount.Load(), 0.02)
		require.Zero(t, d.GetStatistics()[diskqueue.Read].RefusedCount)
	})
}

func TestHungDiskRefusesAndEmptiesItsQueue(t *testing.T) {
	runDevice(t, 1, time.Hour, func(t *testing.T, d *device) {
		d.startWorkers(20, diskqueue.Read, "farm", blockCost)
		time.Sleep(3 * time.Second)
		require.LessOrEqual(t, d.GetStatistics()[diskqueue.Read].QueuedCount, int64(8))
		for _, class := range []diskqueue.Class{diskqueue.Read, diskqueue.Put} {
			_, err := d.Admit(diskqueue.Request{Class: class, User: "artist", Cost: blockCost})
			require.ErrorIs(t, err, errcode.Overloaded)
		}
	})
}

func TestWaitingWritesFormOneGroup(t *testing.T) {
	runDevice(t, 1, time.Millisecond, func(t *testing.T, d *device) {
		groups := make([][]any, 4)
		for index := range groups {
			d.workers.Go(func() {
				ticket, err := d.Admit(diskqueue.Request{Class: diskqueue.Put, Cost: diskqueue.Cost{Seeks: 2, Bytes: 100}})
				require.NoError(t, err)
				defer ticket.Release()
				groups[index], err = ticket.WaitToWrite(d.ctx, index)
				require.NoError(t, err)
				time.Sleep(d.serviceTime)
			})
			synctest.Wait()
		}
		d.workers.Wait()
		require.Equal(t, [][]any{{0}, {1, 2, 3}, nil, nil}, groups)
		require.Equal(t, diskqueue.Cost{Seeks: 4, Bytes: 400}, d.GetStatistics()[diskqueue.Put].Completed)
		require.Zero(t, d.GetStatistics()[diskqueue.Put].QueuedCount)
	})
}

func TestPutsYieldToReadsAndThenRunAlone(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		d.startWorkers(3, diskqueue.Read, "user", blockCost)
		time.Sleep(5 * time.Second) // The queue measures the disk's speed.
		var puts sync.WaitGroup
		var groups [][]any
		startTime := time.Now()
		for index := range 3 {
			puts.Go(func() {
				cost := diskqueue.Cost{Seeks: 2, Bytes: 2 << 20}
				ticket, err := d.Admit(diskqueue.Request{Class: diskqueue.Put, User: "user", Cost: cost})
				require.NoError(t, err)
				defer ticket.Release()
				if group, _ := ticket.WaitToWrite(d.ctx, index); len(group) > 0 {
					groups = append(groups, group)
					time.Sleep(80 * time.Millisecond)
					require.Empty(t, d.channels)
				}
			})
			time.Sleep(60 * time.Millisecond)
		}
		puts.Wait()
		require.Equal(t, [][]any{{0, 1, 2}}, groups)
		require.Less(t, time.Since(startTime), 600*time.Millisecond)
	})
}
