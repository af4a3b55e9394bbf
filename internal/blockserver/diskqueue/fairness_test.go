package diskqueue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

func TestDeferredPutsGetMemoryInOrderAndAnotherUserAtOnce(t *testing.T) {
	runDevice(t, 1, 0, func(t *testing.T, d *device) {
		reservePut := func(user string) *diskqueue.Ticket {
			cost := diskqueue.Cost{Bytes: 16 << 20}
			ticket, err := d.Admit(diskqueue.Request{Class: diskqueue.Put, User: user, Cost: cost, IsDeferrable: true})
			require.NoError(t, err)
			return ticket
		}
		hasMemory := func(ticket *diskqueue.Ticket) bool { return sched.System.Wait(d.ctx, ticket.HasMemory, 1) }
		var tickets []*diskqueue.Ticket
		for range 12 {
			tickets = append(tickets, reservePut("farm"))
		}
		other := reservePut("artist")
		require.True(t, hasMemory(other))
		other.Release()
		const grantedCount = 7
		for index, waiting := range tickets[grantedCount:] {
			require.False(t, hasMemory(waiting))
			tickets[index].Release()
			require.True(t, hasMemory(waiting))
		}
	})
}

func TestRefusalDelayAppliesOnlyBehindTheSameUser(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		d.startWorkers(4, diskqueue.Read, "farm", blockCost)
		time.Sleep(5 * time.Second)
		for _, ticket := range d.overloadWithReads("farm") {
			ticket.Release()
		}
		request := diskqueue.Request{Class: diskqueue.Read, User: "farm", Cost: blockCost, RefusalDelay: time.Millisecond}
		_, err := d.Admit(request)
		require.ErrorIs(t, err, errcode.Overloaded)
		request.User = "artist"
		_, err = d.Admit(request)
		require.NoError(t, err)
	})
}

func TestLightUserOvertakesAFarmButDoesNotStarveIt(t *testing.T) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		farmCount := d.startWorkers(4, diskqueue.Read, "farm", blockCost)
		d.startWorkers(4, diskqueue.Put, "farm", blockCost)
		time.Sleep(5 * time.Second)
		for range 4 {
			start := time.Now()
			require.NoError(t, d.runRequest(diskqueue.Put, "artist", blockCost))
			require.LessOrEqual(t, time.Since(start), 2*d.serviceTime)
		}
		for _, user := range []string{"a", "b", "c", "d"} {
			d.startWorkers(1, diskqueue.Put, user, blockCost)
		}
		time.Sleep(5 * time.Second)
		farmCount.Store(0)
		time.Sleep(200 * d.serviceTime)
		require.Greater(t, farmCount.Load(), int64(200/5))
	})
}

func TestPutsThatWaitBesideParallelReadsDoNotStarveRepairWrites(t *testing.T) {
	runDevice(t, 8, 4*time.Millisecond, func(t *testing.T, d *device) {
		startWriter := func(class diskqueue.Class) {
			d.workers.Go(func() {
				for d.ctx.Err() == nil {
					ticket, err := d.Admit(diskqueue.Request{Class: class, Cost: blockCost})
					if err != nil {
						time.Sleep(d.serviceTime)
						continue
					}
					if group, _ := ticket.WaitToWrite(d.ctx, class); len(group) > 0 {
						time.Sleep(200 * time.Millisecond)
					}
					ticket.Release()
				}
			})
		}
		d.startWorkers(8, diskqueue.Read, "user", blockCost)
		for range 12 {
			startWriter(diskqueue.Put)
		}
		time.Sleep(5 * time.Second)
		startWriter(diskqueue.Repair)
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, d.GetStatistics()[diskqueue.Repair].Completed.Seeks, int64(5))
	})
}
