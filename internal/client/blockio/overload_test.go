package blockio_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const (
	latencyLimit = 3 * time.Second
	// writeTimePerByte makes the disks so slow that saturating them takes little memory.
	writeTimePerByte = 100 * time.Nanosecond
)

// openLoop starts large puts at a fixed rate, each in its own transaction.
type openLoop struct {
	*harness
	clients      []*blockio.Client
	startedCount int
	successCount atomic.Int64
}

// offerLoad returns the number of puts that succeeded within latencyLimit before the load ended. It waits for all.
func (l *openLoop) offerLoad(putsPerSecond float64, duration time.Duration) (successCount int64) {
	var puts sync.WaitGroup
	defer puts.Wait()
	l.successCount.Store(0)
	for range int(putsPerSecond * duration.Seconds()) {
		l.startedCount++
		upload := blocklayer.NewUpload(l.clients[l.startedCount%len(l.clients)], block.TransactionID(l.startedCount+1))
		puts.Go(func() {
			start := time.Now()
			if _, err := putLargeBlock(upload); err != nil {
				assert.True(l.t, errcode.IsTransient(err), err)
			} else if time.Since(start) <= latencyLimit {
				l.successCount.Add(1)
			}
		})
		time.Sleep(time.Duration(float64(time.Second) / putsPerSecond))
	}
	return l.successCount.Load()
}

func TestOverloadedDisksHoldTheirPeakAndRecover(t *testing.T) {
	for _, clientCount := range []int{32, 2000} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			runOnCluster(t, 4, func(t *testing.T, h *harness) {
				loop := &openLoop{harness: h}
				for range clientCount {
					loop.clients = append(loop.clients, h.newClient(blockio.Options{Timeout: latencyLimit}))
				}
				peak := slowDownDisks(h)
				const duration = 6 * time.Second
				for _, factor := range []float64{2, 10} {
					rate := float64(loop.offerLoad(factor*peak, duration)) / duration.Seconds()
					t.Logf("offered %g times the peak of %.1f puts/s, %.1f succeeded", factor, peak, rate)
					assert.Greater(t, rate, 0.9*peak)
				}
				loop.offerLoad(0.8*peak, latencyLimit)
				require.EqualValues(t, int(0.8*peak*latencyLimit.Seconds()), loop.successCount.Load())
				require.Zero(t, h.countCalls(protocol.Ping.Descriptor), "clients suspected servers")
			})
		})
	}
}

// slowDownDisks returns the rate at which the disks are always busy.
func slowDownDisks(h *harness) (putsPerSecond float64) {
	for _, server := range h.Servers {
		server.Disk.SetFault(func(operation storetest.Operation) error {
			if operation.Kind == storetest.Write && segment.IsSegmentPath(operation.Path) {
				time.Sleep(time.Duration(operation.Length) * writeTimePerByte)
			}
			return nil
		})
	}
	h.putLargeBlocks(20, 1) // The servers calibrate their estimates.
	writeTime := time.Duration(block.ReplicaCount*len(largeContent)) * writeTimePerByte
	return float64(len(h.Servers)) / writeTime.Seconds()
}
