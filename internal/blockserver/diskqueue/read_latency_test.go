package diskqueue_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

// runHardDisk calls test after a device has served readCount reads of 50 ms.
func runHardDisk(t *testing.T, readCount int, test func(*testing.T, *device)) {
	runDevice(t, 1, 50*time.Millisecond, func(t *testing.T, d *device) {
		for range readCount {
			require.NoError(t, d.runRequest(diskqueue.Read, "earlier", blockCost))
		}
		test(t, d)
	})
}

func (d *device) getReadDelay(t *testing.T) time.Duration {
	_, err := d.Admit(diskqueue.Request{Class: diskqueue.Read, Cost: blockCost, MaxDelay: 1})
	var refusal *diskqueue.Refusal
	require.ErrorAs(t, err, &refusal)
	return refusal.Delay
}

// listTurns submits requests in order, and returns the indexes of those in each turn of the disk.
func (d *device) listTurns(t *testing.T, requests ...diskqueue.Request) (turns [][]any) {
	for index, request := range requests {
		ticket, err := d.Admit(request)
		require.NoError(t, err)
		d.workers.Go(func() {
			defer ticket.Release()
			group := []any{index}
			if request.Class == diskqueue.Put {
				group, err = ticket.WaitToWrite(d.ctx, index)
			} else {
				err = ticket.Wait(d.ctx)
			}
			if assert.NoError(t, err) && len(group) > 0 {
				d.channels <- struct{}{}
				turns = append(turns, group)
				time.Sleep(d.serviceTime)
				<-d.channels
			}
		})
		synctest.Wait()
	}
	d.workers.Wait()
	return turns
}

func TestOrderOfReadsAndLargeWrites(t *testing.T) {
	read := diskqueue.Request{Class: diskqueue.Read, Cost: blockCost}
	put := diskqueue.Request{Class: diskqueue.Put, Cost: blockCost}
	largePut := diskqueue.Request{Class: diskqueue.Put, Cost: diskqueue.Cost{Seeks: 1, Bytes: 16 << 20}}
	repair := diskqueue.Request{Class: diskqueue.Repair, Cost: diskqueue.Cost{Seeks: 1, Bytes: 3500 << 10}}
	for name, testCase := range map[string]struct {
		requests      []diskqueue.Request
		expectedTurns [][]any
	}{
		"a large put joins no group":       {[]diskqueue.Request{put, put, largePut}, [][]any{{0}, {1}, {2}}},
		"reads precede an older large put": {[]diskqueue.Request{read, largePut, read, read}, [][]any{{0}, {2}, {3}, {1}}},
		"reads beyond their deadline precede repair": {
			[]diskqueue.Request{read, repair, read, read, read, read}, [][]any{{0}, {2}, {3}, {4}, {5}, {1}},
		},
		"reads that have waited for a put precede repair": {
			[]diskqueue.Request{put, repair, read, read, read, read}, [][]any{{0}, {2}, {3}, {4}, {5}, {1}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHardDisk(t, 100, func(t *testing.T, d *device) {
				require.Equal(t, testCase.expectedTurns, d.listTurns(t, testCase.requests...))
			})
		})
	}
}

func TestFirstReadCalibratesAHardDisk(t *testing.T) {
	runHardDisk(t, 1, func(t *testing.T, d *device) {
		_, err := d.Admit(diskqueue.Request{Class: diskqueue.Read, Cost: blockCost})
		require.NoError(t, err)
		require.InEpsilon(t, d.serviceTime, d.getReadDelay(t), 0.1)
	})
}

func TestHungDiskAnnouncesAtLeastItsWaitingReads(t *testing.T) {
	runHardDisk(t, 100, func(t *testing.T, d *device) {
		const waitingCount = 3
		request := diskqueue.Request{Class: diskqueue.Read, Cost: blockCost}
		_, err := d.Acquire(d.ctx, request)
		require.NoError(t, err)
		for range waitingCount {
			_, err = d.Admit(request)
			require.NoError(t, err)
		}
		for range 10 {
			time.Sleep(d.serviceTime)
			require.Greater(t, d.getReadDelay(t), waitingCount*d.serviceTime*9/10)
		}
	})
}

// overloadWithReads offers far more new reads than the disk admits, and returns the tickets of those that it does.
func (d *device) overloadWithReads(user string) (admitted []*diskqueue.Ticket) {
	request := diskqueue.Request{Class: diskqueue.Read, User: user, Cost: blockCost, RefusalDelay: 150 * time.Millisecond}
	for range 50 {
		if ticket, err := d.Admit(request); err == nil {
			admitted = append(admitted, ticket)
		}
	}
	return admitted
}

func TestOverloadShedsReadsAndPutYieldsNothingMeanwhile(t *testing.T) {
	runHardDisk(t, 100, func(t *testing.T, d *device) {
		read := diskqueue.Request{Class: diskqueue.Read, Cost: blockCost}
		var admitted []*diskqueue.Ticket
		for d.EstimateDelay(read) <= 100*time.Millisecond {
			ticket, err := d.Admit(read)
			require.NoError(t, err)
			admitted = append(admitted, ticket)
		}
		urgent := diskqueue.Request{Class: diskqueue.Read, Cost: blockCost, RefusalDelay: 1}
		time.Sleep(2 * time.Second)
		inSaturation, err := d.Admit(urgent)
		require.NoError(t, err)
		for _, ticket := range append(d.overloadWithReads(""), inSaturation) {
			ticket.Release()
		}
		_, err = d.Admit(urgent)
		require.Error(t, err)
		for _, ticket := range admitted {
			ticket.Release()
		}
		largePut := diskqueue.Request{Class: diskqueue.Put, Cost: diskqueue.Cost{Seeks: 1, Bytes: 16 << 20}}
		require.Equal(t, [][]any{{0}, {1}, {2}}, d.listTurns(t, read, largePut, read))
	})
}
