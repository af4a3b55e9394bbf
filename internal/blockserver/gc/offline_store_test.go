package gc_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// The disk of the store that holds the garbage hangs at each of a sweep's operations in turn.
func TestOtherStoreIsSweptAfterADiskHangsDuringASweep(t *testing.T) {
	for operationIndex, hasHung := int64(0), true; hasHung; operationIndex++ {
		hasHung = false
		t.Run(fmt.Sprint(operationIndex), func(t *testing.T) {
			runWithSpoolStore(t, func(t *testing.T, fixture spoolFixture) {
				require.NoError(t, fixture.spoolStore.CreateReplicas(map[block.PartitionID]frontier.SweepState{1: {}}))
				fixture.markGarbage()
				var operationCount atomic.Int64
				resumed := make(chan struct{})
				defer close(resumed)
				fixture.server.Disk.SetFault(func(operation storetest.Operation) error {
					if !strings.Contains(operation.Path, "spool") && operationCount.Add(1) > operationIndex {
						<-resumed
					}
					return nil
				})
				time.Sleep(5 * time.Minute)
				hasHung = operationCount.Load() > operationIndex
				require.True(t, hasHung || operationIndex > 0, "the sweep did not use the disk")
				fixture.server.Store.TakeOffline(syscall.EIO)

				cycle := fixture.RequestCycle()
				fixture.WaitUntil(func() bool { return fixture.spoolStore.ListReplicas()[0].SweepState.Cycle >= cycle })
			})
		})
	}
}
