package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func TestFollowerReadWaitsForNoHeartbeat(t *testing.T) {
	w, a, _, c := startThree(t)
	c.syncDelay = 2 * time.Millisecond
	for range 50 {
		var read *request
		w.propose(a, func(*request) { read = w.read(c) })
		w.runFor(15 * time.Millisecond)
		require.True(t, read.isAcknowledged())
	}
}

func TestFollowerReadDoesNotWaitForTheLeadersStateMachine(t *testing.T) {
	w, a, b, _ := startThree(t)
	a.isApplyStalled = true
	w.propose(a, func(*request) {})
	w.runFor(15 * time.Millisecond)
	leaderRead, followerRead := w.read(a), w.read(b)
	w.runFor(15 * time.Millisecond)
	require.False(t, leaderRead.isAcknowledged())
	require.True(t, followerRead.isAcknowledged())
}

func TestFollowerWithStalledStateMachineRefusesReads(t *testing.T) {
	w, _, b, c := startThree(t)
	c.isApplyStalled = true
	w.commitWithin(time.Second)
	healthyRead, stalledRead := w.read(b), w.read(c)
	w.runFor(1500 * time.Millisecond)
	require.True(t, healthyRead.isAcknowledged())
	require.True(t, stalledRead.isRefused())
}

func TestFollowerIgnoresReadIndexOfItsEarlierProcess(t *testing.T) {
	w, a, _, c := startThree(t)
	isReadResponse := func(p packet) bool { return p.hasType(raftpb.MsgReadIndexResp) }
	w.blockPackets(isReadResponse)
	w.read(c)
	w.runFor(10 * time.Millisecond)
	earlier := w.blockPackets(nil)[0]
	c.kill()
	c.start()
	w.runFor(time.Second)

	w.blockPackets(func(p packet) bool { return p.to == c && p.hasType(raftpb.MsgApp, raftpb.MsgReadIndexResp) })
	w.commitWithin(time.Second)
	read := w.read(c)
	w.runFor(10 * time.Millisecond)
	// A leader that confirms the earlier request only now addresses the response to the new process.
	responseCount := 0
	for _, p := range w.connectOnly(a) {
		if isReadResponse(p) {
			responseCount++
			p.Message.Index, p.Message.Entries = earlier.Message.Index, earlier.Message.Entries
			w.deliverPackets([]packet{p})
		}
	}
	w.runFor(10 * time.Millisecond)
	require.Equal(t, 1, responseCount)
	require.False(t, read.isComplete)
}

// A follower's read takes one round trip.
func TestReadsDoNotWaitForEarlierRequests(t *testing.T) {
	const roundTrip, readCount = 25 * time.Millisecond, 1000
	w, a, b, c := startThree(t)
	a.sendDelay, b.sendDelay, c.sendDelay = roundTrip/2, roundTrip/2, roundTrip/2
	var pending []*request
	var totalTime time.Duration
	for index := 0; index < readCount || len(pending) > 0; index++ {
		if index < readCount {
			w.propose(a, func(*request) {})
			w.read(a)
			w.read(b)
			pending = append(pending, w.read(c))
		}
		w.runFor(time.Millisecond)
		totalTime += time.Duration(len(pending)) * time.Millisecond
		pending = slices.DeleteFunc(pending, func(read *request) bool {
			require.False(t, read.isRefused())
			return read.isComplete
		})
	}
	meanRoundTrips := float64(totalTime/readCount) / float64(roundTrip)
	t.Logf("a follower's read takes %.2f round trips of virtual time", meanRoundTrips)
	require.Less(t, meanRoundTrips, 1.25)
}

func TestFollowerThatIsFarBehindRefusesReadsAtOnce(t *testing.T) {
	for name, fault := range map[string]conditions{"apply": {isApplyStalled: true}, "log": {stallEnd: never}} {
		t.Run(name, func(t *testing.T) {
			w, a, b, c := startThree(t)
			w.startLoad()
			c.conditions = fault
			w.runFor(50 * time.Millisecond)
			pendingRead := w.read(c)
			w.runFor(800 * time.Millisecond)
			require.True(t, pendingRead.isRefused())
			require.True(t, w.read(c).isRefused())

			c.conditions = conditions{}
			w.requireProgress(a, b, c)
			for range 100 {
				read := w.read(c)
				w.runFor(20 * time.Millisecond)
				require.True(t, read.isAcknowledged())
			}
		})
	}
}

// The former leader and b never hear of the later term, except from the voter that b asks.
func TestFollowerOfAReplacedLeaderServesNoRead(t *testing.T) {
	w := startWorld(t, 5)
	a, b, c := w.replicas[0], w.replicas[1], w.replicas[2]
	require.Same(t, a, w.findLeader())
	require.True(t, w.readWithin(b, 10*time.Millisecond))
	isReadMessage := func(p packet) bool { return p.hasType(raftpb.MsgReadIndex, raftpb.MsgReadIndexResp) }
	w.blockPackets(func(p packet) bool {
		isFollowerRead := isReadMessage(p) && p.from != a && p.to != a
		return !p.isWithin(a, b) && !p.isWithin(w.replicas[2:]...) && !isFollowerRead
	})
	w.runUntil(livenessTimeout, "the majority has a later term", func() bool {
		return c.getStatistics().Term > a.getStatistics().Term
	})
	w.runFor(20 * time.Millisecond)
	require.True(t, a.getStatistics().IsLeader)
	require.False(t, w.readWithin(b, 100*time.Millisecond))
}

func TestFollowerReadsOutliveEachOtherFollower(t *testing.T) {
	w := startWorld(t, 5)
	b := w.replicas[1]
	for _, silent := range w.replicas[2:] {
		w.blockPackets(func(p packet) bool { return p.to == silent })
		require.True(t, w.readWithin(b, 2*core.TickInterval))
		require.True(t, w.readWithin(b, 2*linkLatency), "it no longer waits for the silent one")
	}
}

func (w *world) readWithin(r *replica, duration time.Duration) bool {
	read := w.read(r)
	w.runFor(duration)
	return read.isAcknowledged()
}
