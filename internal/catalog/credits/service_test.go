package credits

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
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
