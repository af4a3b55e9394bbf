package core

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

const (
	// healthPeriod is the interval over which a replica measures itself.
	healthPeriod = 200 * time.Millisecond
	pingTicks    = 4
	// commitHistoryLength periods are the lag up to which a replica counts as caught up.
	commitHistoryLength = 4
)

// monitor measures this replica's disk, network and CPU. Every replica sends the result to every other one.
type monitor struct {
	engine                    *Engine
	periodStart               time.Duration
	lastTickTime, lastCPUTime time.Duration
	// inputDelay is the delay of the last probe.
	inputDelay time.Duration

	// These cover the current period.
	writeLatencies, tickDelays []time.Duration
	stallTime                  time.Duration

	// These describe the last complete period. report is immutable.
	report                           *consensuspb.Health
	hasWritten                       bool
	schedulingDelay                  time.Duration
	saturationEnd, linkSaturationEnd time.Duration
	degradations                     degradationTracker
	// reconnectionEnd is reconnectionTime after this replica last gave up on a silent leader.
	reconnectionEnd time.Duration
	// largeAppendIndex is the end of the latest message of largeAppendSize.
	largeAppendIndex uint64
	// isDiskFull is the result of the last probe.
	isDiskFull bool
	// commitHistory holds the commit index at the ends of the last periods, oldest first.
	commitHistory [commitHistoryLength]uint64
	// hasLeaderIndex is true if the last of those includes the report of another replica that leads.
	hasLeaderIndex bool
	// isCatchingUp is true from when a follower lacks an entry that was committed a whole healthPeriod ago, until it is
	// at most a tick behind.
	isCatchingUp bool
}

type peerHealth struct {
	report *consensuspb.Health
	// roundTripTime is the minimum of the last period that had a ping reply. Load adds delay to some round trips, but a
	// slow link adds it to all.
	roundTripTime time.Duration
	// probedRoundTripTime is the minimum since the start of the last loadProbe.
	probedRoundTripTime time.Duration
	lastReplyTime       time.Duration
	outgoingLoss        lossMeter
	incomingLossRate    float64
	// fasterPeriods are the last consecutive periods, up to slowPeriodCount, in which the peer was the faster one.
	fasterPeriods []periodReports
}

func (m *monitor) getEarlierCommit() uint64 { return m.commitHistory[0] }

// ReceiveProbe handles a message that this process sent to itself at sendTime, through the queues that envelopes pass.
func (n *Engine) ReceiveProbe(sendTime time.Duration) { n.monitor.inputDelay = n.env.Now() - sendTime }

// SetDiskFull reports the result of a probe, which detects a full disk before the log has used its reserve.
func (n *Engine) SetDiskFull(isFull bool) { n.monitor.isDiskFull = isFull }

func (m *monitor) tickMonitor(cpuTime time.Duration) {
	n := m.engine
	now := n.env.Now()
	delay := now - m.lastTickTime - TickInterval
	m.tickDelays = append(m.tickDelays, max(delay.Abs(), m.inputDelay))
	// A delay during which the process used the CPU comes from its own load, which would follow the leadership.
	m.stallTime += max(0, delay-(cpuTime-m.lastCPUTime))
	m.lastTickTime, m.lastCPUTime = now, cpuTime

	isPeriodOver := now-m.periodStart >= healthPeriod-TickInterval/2
	if isPeriodOver {
		m.finishPeriod(now)
		n.transfer.replaceSlowLeader()
	}
	m.updateCatchUp()
	n.transfer.tickLoadProbe(now)
	// The pings of the first tick complete the handshakes before the first campaign.
	if isPeriodOver || n.tickCount%pingTicks == 1 || n.transfer.probe.isRunning() {
		for _, member := range n.status.getNewestMembership().GetMembers() {
			if !n.isSelf(member) {
				m.sendPing(n.peers.getPeer(member.Address))
			}
		}
	}
}

func (m *monitor) finishPeriod(now time.Duration) {
	var writeLatency time.Duration
	writeLatency, m.hasWritten = m.measureWriteLatency(now)
	m.schedulingDelay = computeMedian(m.tickDelays)
	if m.largeAppendIndex > m.commitHistory[commitHistoryLength-1] {
		m.linkSaturationEnd = now + saturationTimeout
	}
	if !m.engine.election.isLeader() {
		m.largeAppendIndex = 0
	}
	if m.schedulingDelay >= saturationDelay {
		m.saturationEnd = now + saturationTimeout
	}
	m.report = m.engine.status.describeState()
	m.report.WriteLatency = int64(writeLatency)
	m.report.RoundTripTime = int64(m.measureQuorumRoundTrip(now))
	m.report.StallTime = int64(m.stallTime)
	m.compareWithPeers(now)
	m.recordCommitIndex()
	m.periodStart = now
	m.writeLatencies = m.writeLatencies[:0]
	m.tickDelays = m.tickDelays[:0]
	m.stallTime = 0
}

// recordCommitIndex also uses the leader's report, because Raft limits a follower's commit index to its own log.
func (m *monitor) recordCommitIndex() {
	var leaderIndex uint64
	if leader := m.engine.peers.findPeer(m.engine.election.leaderID); leader != nil {
		leaderIndex = leader.health.report.GetAppliedIndex()
	}
	firstUpdated := copy(m.commitHistory[:], m.commitHistory[1:])
	if leaderIndex != 0 && !m.hasLeaderIndex {
		firstUpdated = 0
	}
	for index := firstUpdated; index < commitHistoryLength; index++ {
		m.commitHistory[index] = max(m.engine.state.Commit, leaderIndex)
	}
	m.hasLeaderIndex = leaderIndex != 0
}

func (m *monitor) updateCatchUp() {
	n := m.engine
	requiredIndex := m.commitHistory[commitHistoryLength-2]
	if m.isCatchingUp {
		requiredIndex = max(m.commitHistory[commitHistoryLength-1], n.router.tickCommit)
	}
	m.isCatchingUp = n.storage.applied.index < requiredIndex
}

// compareWithPeers adds the loss rate and the degradations to the report.
func (m *monitor) compareWithPeers(now time.Duration) {
	var lossRates []float64
	var reports []*consensuspb.Health
	for _, p := range m.engine.peers.known {
		if countSegments := m.engine.config.CountSegments; countSegments != nil {
			p.health.outgoingLoss.addPeriod(countSegments(p.address))
		}
		if now < p.upDeadline && p.health.report != nil && !p.health.report.IsRecovering &&
			m.engine.storage.membership.FindByAddress(p.address) != nil {
			lossRates = append(lossRates, max(p.health.outgoingLoss.computeRate(), p.health.incomingLossRate))
			reports = append(reports, p.health.report)
		}
	}
	// The loss on a single link may be the fault of either end.
	if len(lossRates) > 1 {
		m.report.LossRate = slices.Min(lossRates)
	}
	measured := proto.CloneOf(m.report)
	if !m.hasWritten {
		measured.WriteLatency = 0
	}
	if now < m.linkSaturationEnd {
		measured.LossRate, measured.RoundTripTime = 0, 0
	}
	m.degradations.addPeriod(measured, reports)
	m.report.Degradations = m.degradations.alertMask
}

// measureWriteLatency returns the period's median, or the age of an operation that has stalled. An idle period repeats
// the previous value.
func (m *monitor) measureWriteLatency(now time.Duration) (latency time.Duration, hasWritten bool) {
	n := m.engine
	latency = time.Duration(m.report.GetWriteLatency())
	if len(m.writeLatencies) > 0 {
		latency, hasWritten = computeMedian(m.writeLatencies), true
	} else if len(n.writer.active) > 0 {
		latency, hasWritten = max(latency, now-n.writer.startTime), true
	}
	if age := now - n.applier.progressTime; n.applier.taskCount > 0 && age > healthPeriod {
		latency, hasWritten = max(latency, age), true
	}
	return latency, hasWritten
}

func (m *monitor) measureQuorumRoundTrip(now time.Duration) time.Duration {
	return m.computeQuorumTime(func(health *peerHealth) time.Duration {
		return max(health.roundTripTime, now-health.lastReplyTime-healthPeriod)
	})
}

// computeQuorumTime returns the time within which a majority answers, given that of each other voter.
func (m *monitor) computeQuorumTime(getTime func(*peerHealth) time.Duration) time.Duration {
	n := m.engine
	times := []time.Duration{0}
	for _, member := range n.storage.membership.GetMembers() {
		if member.IsVoter() && !n.isSelf(member) {
			times = append(times, getTime(&n.peers.getPeer(member.Address).health))
		}
	}
	return computeMedian(times)
}

// computeMedian sorts values, which must not be empty, and returns the upper median.
func computeMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[len(values)/2]
}

func (m *monitor) sendPing(p *peer) {
	ping := &consensuspb.Ping{
		SendTime: int64(m.engine.env.Now()), Health: m.report, LossRate: p.health.outgoingLoss.computeRate(),
	}
	m.engine.peers.sendHeader(p, &consensuspb.Header{Content: &consensuspb.Header_Ping{Ping: ping}})
}

func (m *monitor) handlePing(p *peer, ping *consensuspb.Ping) {
	p.health.report, p.health.incomingLossRate = ping.Health, ping.LossRate
	p.appliedIndex = max(p.appliedIndex, ping.Health.GetAppliedIndex())
	reply := &consensuspb.PingReply{SendTime: ping.SendTime}
	m.engine.peers.sendHeader(p, &consensuspb.Header{Content: &consensuspb.Header_PingReply{PingReply: reply}})
}

func (m *monitor) handlePingReply(p *peer, reply *consensuspb.PingReply) {
	health, now := &p.health, m.engine.env.Now()
	sample := now - time.Duration(reply.SendTime)
	if health.lastReplyTime <= m.periodStart || sample < health.roundTripTime {
		health.roundTripTime = sample
	}
	health.lastReplyTime = now
	m.engine.transfer.probe.observePingReply(health, time.Duration(reply.SendTime), sample)
}
