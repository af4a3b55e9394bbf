package diskqueue_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

func TestFailureEndsCurrentAndLaterWaitsAtOnce(t *testing.T) {
	const failureDelay = 100 * time.Millisecond
	runDevice(t, 1, time.Hour, func(t *testing.T, d *device) {
		var tickets [3]*diskqueue.Ticket
		for index := range tickets {
			var err error
			tickets[index], err = d.Admit(diskqueue.Request{Class: diskqueue.Put, Cost: diskqueue.Cost{Seeks: 1}})
			require.NoError(t, err)
			defer tickets[index].Release()
		}
		_, err := tickets[0].WaitToWrite(d.ctx, "hung")
		require.NoError(t, err)
		startTime := time.Now()
		time.AfterFunc(failureDelay, func() { d.Fail(syscall.EIO) })
		for _, ticket := range tickets[1:] {
			_, err = ticket.WaitToWrite(d.ctx, "queued")
			require.ErrorIs(t, err, syscall.EIO)
			require.Equal(t, failureDelay, time.Since(startTime))
		}
	})
}
