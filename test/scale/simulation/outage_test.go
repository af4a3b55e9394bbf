package simulation

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

// outagePercent is the size of these tests, which with blocks take too long for CI at -size-percent=100.
const outagePercent = 5

var (
	outageSeconds  = flag.Int64("outage-seconds", 7, "duration of a rack's or the whole cluster's outage")
	restartSeconds = flag.Int64("restart-seconds", 10, "time after a power loss has ended until the limits must hold")
)

func TestLimitsHoldWhileARackIsCutOffAndWhenItReturns(t *testing.T) {
	const rackRecoverySeconds = 5
	runWorkload(t, computeSize(outagePercent, true), storetest.NewUncrashableDisk, func(t *testing.T, w *workload) {
		start, beforeFault := w.runPhase("all clients start", *recoverySeconds, 1), w.runPhase("before fault", 1, 1)
		downCount := faults["cut-off-rack"](w.cluster)
		w.runPhase("rack is cut off", rackRecoverySeconds, 1)
		absent := w.runPhase("rack is absent", *outageSeconds-rackRecoverySeconds, 1)
		w.reconnectRack()
		returned := w.runPhase("rack returns", *outageSeconds, 1)
		drain := w.runPhase("drain", 3, 0)
		w.stopOperations()
		w.logTimeline(start.start, drain.start)

		w.checkLimits(absent, returned)
		w.requireOnlyFaultyServersDown(w.racks[formatRack(0)])
		w.checkFailures(beforeFault.start, drain.start)
		assert.Equal(t, downCount, absent.downCount)
		assert.Zero(t, drain.downCount)
		assert.Zero(t, absent.electionCount+returned.electionCount)
	})
}

// Each read checks that its file has every acknowledged publish.
func TestLimitsHoldSoonAfterEveryServerLosesPower(t *testing.T) {
	runWorkload(t, computeSize(outagePercent, true), storetest.NewDisk, func(t *testing.T, w *workload) {
		start := w.runPhase("all clients start", *recoverySeconds, 1)
		restorePower := w.cutPower()
		w.runPhase("no power", *outageSeconds, 1)
		restorePower()
		for range *restartSeconds / 2 {
			w.runPhase("restart", 2, 1)
		}
		normal := w.runPhase("after restart", 2, 1)
		drain := w.runPhase("drain", 3, 0)
		assert.Zero(t, w.pendingCount.Load(), "operations in flight after the drain")
		w.stopOperations()
		w.logTimeline(start.start, drain.start)

		w.checkLimits(normal)
		assert.Zero(t, normal.downCount)
		assert.Zero(t, normal.electionCount)
	})
}
