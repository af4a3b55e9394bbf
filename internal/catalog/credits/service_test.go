package credits

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestOnlyBusyProxiesDivideALane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proxyCount, busyCount = 16, 4
		service := NewService(sched.System)
		for millisecond := range 1000 {
			for index := range proxyCount {
				if index < busyCount || millisecond%250 == 0 {
					finished := request{service: service, proxyName: fmt.Sprint(index), lane: protocol.ReadLane, cost: 1}
					finished.finish(sched.System.Now())
				}
			}
			time.Sleep(time.Millisecond)
		}
		windows, _, _ := service.computeWindows("0", &protocol.CreditWindows{})
		require.Equal(t, newLanes()[protocol.ReadLane].maxCost/busyCount, windows.Sizes[protocol.ReadLane])
		require.Equal(t, busyCount*minFlushIntervalPerStream, service.GetFlushInterval())
	})
}

func TestLargeCommitThatWaitsLeavesRoomForAnother(t *testing.T) {
	service := NewService(sched.System)
	_, cost := protocol.ComputeCredits(protocol.Commit.Descriptor, make([]byte, limits.MaxCommitSize))
	waiting := request{service: service, proxyName: "proxy", lane: protocol.BulkLane, cost: cost}
	waiting.suspend()
	windows, _, _ := service.computeWindows("proxy", &protocol.CreditWindows{})
	require.Equal(t, 2*cost, windows.Sizes[protocol.BulkLane])
}

func TestCommitsAreBatchedOnlyAtAHighRateFromManyProxies(t *testing.T) {
	for _, testCase := range []struct {
		proxyCount, rate int
		expected         time.Duration
	}{{64, 8000, maxBatchDelay}, {64, 500, 0}, {2, 8000, 0}} {
		synctest.Test(t, func(t *testing.T) {
			service := NewService(sched.System)
			for index := range testCase.rate {
				name := fmt.Sprint(index % testCase.proxyCount)
				(&request{service: service, proxyName: name, lane: protocol.WriteLane, cost: 1}).finish(sched.System.Now())
				time.Sleep(time.Second / time.Duration(testCase.rate))
			}
			windows, _, _ := service.computeWindows("0", &protocol.CreditWindows{})
			require.EqualValues(t, testCase.expected, windows.BatchDelay, "%+v", testCase)
		})
	}
}
