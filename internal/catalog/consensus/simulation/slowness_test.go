package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const clientCount = 4

// closedLoopLoad keeps clientCount proposals outstanding at whichever process leads.
type closedLoopLoad struct {
	world       *world
	target      *process
	commitCount int
	isStopped   bool
}

func (w *world) startLoad() *closedLoopLoad {
	load := &closedLoopLoad{world: w}
	load.followLeader()
	return load
}

func (l *closedLoopLoad) followLeader() {
	if leader := l.world.findLeader(); leader != nil && leader.process != l.target {
		l.target = leader.process
		for range clientCount {
			l.runClient(l.target)
		}
	}
	l.world.schedule(5*time.Millisecond, l.followLeader)
}

func (l *closedLoopLoad) runClient(target *process) {
	if l.isStopped || target != l.target || target != target.replica.process {
		return
	}
	l.world.propose(target.replica, func(proposal *request) {
		if proposal.isAcknowledged() {
			l.commitCount++
		}
		l.world.schedule(2*linkLatency, func() { l.runClient(target) })
	})
}

func (l *closedLoopLoad) countCommits(duration time.Duration) float64 {
	before := l.commitCount
	l.world.runFor(duration)
	return float64(l.commitCount - before)
}

// throttleCPU stops the replica for 70 ms of every 100 ms.
func (r *replica) throttleCPU() {
	r.pauseEnd = r.world.now + 70*time.Millisecond
	r.world.schedule(100*time.Millisecond, r.throttleCPU)
}

var slowdowns = map[string]func(*replica){
	"fsync+10ms":  func(r *replica) { r.syncDelay = 10 * time.Millisecond },
	"fsync+50ms":  func(r *replica) { r.syncDelay = 50 * time.Millisecond },
	"fsync+500ms": func(r *replica) { r.syncDelay = 500 * time.Millisecond },
	"link+10ms":   func(r *replica) { r.sendDelay = 10 * time.Millisecond },
	"link+100ms":  func(r *replica) { r.sendDelay = 100 * time.Millisecond },
	"cpu=30%":     (*replica).throttleCPU,
}

func TestCommitsResumeWithinOneSecondOfLosingTheLeader(t *testing.T) {
	w := startWorld(t, 3)
	w.startLoad()
	for round := range 20 {
		w.runFor(w.drawDuration(100 * time.Millisecond))
		leader := w.findLeader()
		if leader.pauseEnd = never; round%2 == 0 {
			leader.kill()
		}
		w.commitWithin(800 * time.Millisecond)
		leader.pauseEnd = 0
		leader.start()
		w.requireProgress(w.replicas...)
	}
	require.EqualValues(t, 21, w.counts["election"], "a returning replica causes no election")
}

func TestScenario15LeaderWithStalledDiskIsReplaced(t *testing.T) {
	w, a, b, c := startThree(t)
	a.stallEnd = w.now + time.Minute
	stalled := w.propose(a, nil)
	w.commitWithin(1500 * time.Millisecond)
	w.runFor(200 * time.Millisecond)
	require.True(t, stalled.isComplete && !stalled.isRefused())
	require.True(t, w.propose(a, nil).isRefused(), "the former leader appends nothing")
	w.runFor(time.Minute)
	w.requireProgress(a, b, c)
	require.EqualValues(t, 2, w.counts["election"])
}

func TestScenario16SlowLeaderIsReplaced(t *testing.T) {
	for name, slowDown := range slowdowns {
		for _, memberCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s/replicas=%d", name, memberCount), func(t *testing.T) {
				w := startWorld(t, memberCount)
				load := w.startLoad()
				baseline := load.countCommits(time.Second)
				slowDown(w.findLeader())
				w.runFor(2 * time.Second)
				require.Greater(t, load.countCommits(time.Second), 0.9*baseline)
			})
		}
	}
}

func TestScenario16LeadershipStaysIfAllAreSlow(t *testing.T) {
	for name, slowDown := range slowdowns {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t, 3)
			load := w.startLoad()
			for _, r := range w.replicas {
				slowDown(r)
			}
			require.Positive(t, load.countCommits(30*time.Second))
			require.EqualValues(t, 1, w.counts["election"])
			w.findLeader().kill()
			w.commitWithin(5 * time.Second)
		})
	}
}

// A shared disk slows every replica by an amount that varies between periods, and the leader most.
func TestLeaderStaysWhileItsLatencyOverlapsThatOfItsFollowers(t *testing.T) {
	w, a, b, c := startThree(t)
	w.startLoad()
	for round := range 50 {
		delay := []time.Duration{2 * time.Millisecond, 20 * time.Millisecond}[round%2]
		a.syncDelay, b.syncDelay, c.syncDelay = delay+25*time.Millisecond, delay, delay
		w.runFor(400 * time.Millisecond)
	}
	require.EqualValues(t, 1, w.counts["election"])
}

func TestShortDelaysOfDifferentResourcesCauseNoTransfer(t *testing.T) {
	w, a, _, _ := startThree(t)
	w.startLoad()
	a.sendDelay = 20 * time.Millisecond
	w.runFor(600 * time.Millisecond)
	a.syncDelay = 20 * time.Millisecond
	w.runFor(200 * time.Millisecond)
	a.sendDelay = 0
	w.runFor(500 * time.Millisecond)
	a.syncDelay = 0
	w.runFor(time.Second)
	require.EqualValues(t, 1, w.counts["election"])
}

func TestPeriodsBeforeAPromotionDoNotCountTowardATransfer(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	voters, added := w.replicas[:3], w.replicas[3]
	for _, r := range w.replicas {
		r.start()
	}
	w.requireProgress(voters...)
	w.startLoad()
	leader := w.findLeader()
	for _, r := range voters {
		r.syncDelay = 30 * time.Millisecond
	}
	w.blockPackets(func(p packet) bool { return p.from == added && p.hasType(raftpb.MsgAppResp) })
	w.addMember(added)
	w.runFor(10 * time.Second)
	w.blockPackets(nil)
	w.runUntil(livenessTimeout, "the learner is promoted", func() bool {
		return leader.process.node.GetMembership().FindByAddress(added.name).IsVoter()
	})
	w.runFor(400 * time.Millisecond)
	added.syncDelay = leader.syncDelay
	w.runFor(3 * time.Second)
	require.Zero(t, leader.getStatistics().TransferCount)
}

func TestBusyLeaderStays(t *testing.T) {
	w, a, _, _ := startThree(t)
	a.cpuShare = 2
	a.throttleCPU()
	require.Positive(t, w.startLoad().countCommits(20*time.Second))
	require.EqualValues(t, 1, w.counts["election"])
}

// saturateLeader adds 18 to 54 ms to the round trips of whichever replica leads, as the queues of its clients' load do.
func (w *world) saturateLeader() {
	leader := w.findLeader()
	for _, r := range w.replicas {
		if r.queueDelay = 0; r == leader {
			r.queueDelay = 18 * time.Millisecond * (1 + w.now/(4*time.Second)%3)
		}
	}
	w.schedule(50*time.Millisecond, w.saturateLeader)
}

func TestSaturatedLeaderStaysUnlessItBecomesSlow(t *testing.T) {
	for name, slowDown := range map[string]func(*replica){
		"fsync+50ms": slowdowns["fsync+50ms"],
		"link+100ms": slowdowns["link+100ms"],
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t, 3)
			w.startLoad()
			w.saturateLeader()
			w.runFor(time.Minute)
			require.EqualValues(t, 2, w.counts["election"], "only the first leader transfers")
			leader := w.findLeader()
			slowDown(leader)
			w.runFor(2 * time.Second)
			require.NotSame(t, leader, w.findLeader())
			require.EqualValues(t, 3, w.counts["election"])
		})
	}
}

func TestLeaderThatMeasuresItsOwnQueueingNeverTransfers(t *testing.T) {
	w, a, _, _ := startThree(t)
	w.startLoad()
	w.saturateLeader()
	for range 1000 {
		a.callNode(func(node *core.Engine) { node.ReceiveProbe(a.process.Now() - a.queueDelay) })
		w.runFor(core.TickInterval)
	}
	require.EqualValues(t, 1, w.counts["election"])
}

func TestSuccessorOfAFailedLeaderStaysWhileClientsReconnect(t *testing.T) {
	for _, reportsRefusals := range []bool{false, true} {
		w := replaceKilledLeader(t, reportsRefusals)
		w.findLeader().queueDelay = 80 * time.Millisecond
		w.runFor(4 * time.Second)
		require.EqualValues(t, 2, w.counts["election"], "reportsRefusals=%t", reportsRefusals)
	}
}

func replaceKilledLeader(t *testing.T, reportsRefusals bool) *world {
	w := startWorld(t, 5)
	w.network.reportsRefusals = reportsRefusals
	w.runFor(time.Second)
	w.findLeader().kill()
	w.commitWithin(time.Second)
	return w
}

func TestSuccessorOfAFailedLeaderTransfersOnlyForAVerySlowDisk(t *testing.T) {
	for syncDelay, expectedCount := range map[time.Duration]int{50 * time.Millisecond: 2, 150 * time.Millisecond: 3} {
		w := replaceKilledLeader(t, true)
		w.startLoad()
		w.findLeader().syncDelay = syncDelay
		w.runFor(2500 * time.Millisecond)
		require.EqualValues(t, expectedCount, w.counts["election"], "syncDelay=%s", syncDelay)
	}
}

func TestNewLeaderStaysWhileItsPredecessorDrainsItsLoad(t *testing.T) {
	w := startWorld(t, 5)
	for range 4 {
		w.findLeader().queueDelay = 30 * time.Millisecond
		w.runFor(2 * time.Second)
	}
	require.EqualValues(t, 2, w.counts["election"])
}

func TestTransferThatHelpedCausesNoBackoff(t *testing.T) {
	w := startWorld(t, 5)
	for _, name := range []string{"link+100ms", "link+10ms"} {
		leader := w.findLeader()
		slowdowns[name](leader)
		w.runFor(2 * time.Second)
		require.NotSame(t, leader, w.findLeader(), name)
		w.runFor(10 * time.Second)
	}
	require.EqualValues(t, 3, w.counts["election"])
}

func TestLeaderTransfersAtMostOnceInTenSeconds(t *testing.T) {
	w, a, _, c := startThree(t)
	c.kill()
	w.startLoad()
	a.syncDelay = 50 * time.Millisecond
	w.runFor(2 * time.Second)
	w.findLeader().callNode(func(node *core.Engine) { require.True(t, node.TransferLeadership()) })
	w.runFor(8 * time.Second)
	require.Same(t, a, w.findLeader())
	w.runFor(3 * time.Second)
	require.EqualValues(t, 2, a.getStatistics().TransferCount)
}

func TestTransferLimitAppliesToTheSuccessorUnlessItsDiskStalls(t *testing.T) {
	w := startWorld(t, 3)
	w.startLoad()
	for range 100 {
		leader := w.findLeader()
		for _, r := range w.replicas {
			if r.syncDelay = 0; r == leader {
				r.syncDelay = 20 * time.Millisecond
			}
		}
		w.runFor(50 * time.Millisecond)
	}
	require.EqualValues(t, 2, w.counts["election"])
	w.findLeader().stallEnd = never
	w.runFor(2 * time.Second)
	require.EqualValues(t, 3, w.counts["election"])
}

func TestScenario17SlowFollowerCostsNothing(t *testing.T) {
	w, a, b, c := startThree(t, limitLogSize)
	load := w.startLoad()
	baseline := load.countCommits(2 * time.Second)
	for _, degrade := range []func(){
		func() { c.syncDelay = 500 * time.Millisecond },
		func() { c.stallEnd = never },
		func() { w.connectOnly(a, b) },
	} {
		degrade()
		require.Greater(t, load.countCommits(6*time.Second)/3, 0.9*baseline)
		require.Less(t, float64(a.getStatistics().LogEntryCount), 2*baseline, "the log is bounded")
	}
	c.conditions = conditions{}
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
	require.Positive(t, c.getStatistics().SnapshotCount)
	require.EqualValues(t, 1, w.counts["election"])
}

func TestFollowerWithStalledStateMachineBoundsItsLog(t *testing.T) {
	w, a, b, c := startThree(t, limitLogSize)
	c.isApplyStalled = true
	commitCount := w.startLoad().countCommits(5 * time.Second)
	require.Less(t, float64(c.getStatistics().LogEntryCount), commitCount/10)
	c.isApplyStalled = false
	w.requireProgress(a, b, c)
}

func TestSnapshotThatOutlastsTruncationsIsNotRepeated(t *testing.T) {
	w, a, b, c := startThree(t, limitLogSize)
	w.startLoad()
	c.kill()
	w.runFor(time.Second)
	w.blockPackets(func(p packet) bool { return p.to == c && p.isImageTransfer() })
	c.start()
	w.runFor(900 * time.Millisecond)
	w.deliverPackets(w.blockPackets(nil))
	w.requireProgress(a, b, c)
	require.EqualValues(t, 1, c.getStatistics().SnapshotCount)
}

func TestLeaderWhoseLoadFillsItsLinkStays(t *testing.T) {
	for _, queueDelay := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
		for _, retransmissionPercent := range []uint32{0, 5} {
			t.Run(fmt.Sprintf("queue_delay=%s/loss=%d%%", queueDelay, retransmissionPercent), func(t *testing.T) {
				w := startWorld(t, 5)
				load := w.startLoad()
				w.fillLinkOfLoadedLeader(queueDelay, retransmissionPercent)
				require.Positive(t, load.countCommits(150*time.Second))
				require.EqualValues(t, 1, w.counts["election"])
				slowdowns["fsync+500ms"](w.findLeader())
				w.runFor(5 * time.Second)
				require.EqualValues(t, 2, w.counts["election"])
			})
		}
	}
}

// fillLinkOfLoadedLeader gives the leader's link a queue while entries are uncommitted. It then drains in real time.
func (w *world) fillLinkOfLoadedLeader(queueDelay time.Duration, retransmissionPercent uint32) {
	const interval = 5 * time.Millisecond
	for _, r := range w.replicas {
		r.queueDelay, r.retransmissionPercent = max(r.queueDelay-interval, 0), 0
		if statistics := r.getStatistics(); statistics.IsLeader && statistics.CommitIndex < statistics.DurableIndex {
			r.queueDelay, r.retransmissionPercent = queueDelay, retransmissionPercent
		}
	}
	w.schedule(interval, func() { w.fillLinkOfLoadedLeader(queueDelay, retransmissionPercent) })
}
