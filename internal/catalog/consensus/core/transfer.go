package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// A leader is slow only in comparison with a follower, so leadership stays if all replicas are slow or saturated.
// journal/slow-leader.md has the measurements behind these values.
const (
	slowPeriodCount  = 5
	transferInterval = 10 * time.Second
	latencyMargin    = 5 * time.Millisecond
	stallMargin      = healthPeriod / 8
	// A leader whose write has taken stalledWriteLatency serves nobody, so even an unfit follower is better.
	stalledWriteLatency = time.Second
	// A process whose inputs wait for saturationDelay distrusts its latencies for saturationTimeout.
	saturationDelay   = 60 * time.Millisecond
	saturationTimeout = 2 * time.Second
	// A message of largeAppendSize fills the queue of any leader's link, whose delay and loss then prove no fault.
	largeAppendSize = 1 << 20
)

// slowTransferContext marks the MsgTimeoutNow of a slow leader. Raft and earlier releases ignore it.
const slowTransferContext = "slow"

// leaderTransfer decides when, and to which follower, a leader hands over.
type leaderTransfer struct {
	engine *Engine
	// transferDeadline is the timeout of the last transfer that this replica began because it was slow.
	transferDeadline time.Duration
	nextTransferTime time.Duration
	// inheritedLimitEnd is transferInterval after this replica took over from a slow leader.
	inheritedLimitEnd time.Duration
	backoff           roundTripBackoff
	probe             loadProbe
	unfitAddresses    []string
}

// periodReports are the reports of the leader and of one follower at the end of a health period.
type periodReports struct{ own, other *consensuspb.Health }

// replaceSlowLeader runs at the end of each health period.
func (t *leaderTransfer) replaceSlowLeader() {
	n := t.engine
	now := n.env.Now()
	t.updateRoundTripBackoff(now)
	for _, p := range n.peers.known {
		t.compareWithPeer(p)
	}
	isLimited := now < t.inheritedLimitEnd && !n.monitor.report.IsLowOnSpace && !t.isWriteStalled()
	if now < t.nextTransferTime || isLimited || t.probe.isRunning() {
		return
	}
	if target := t.findFastestFollower(true); target != nil && t.isLoadPossibleCause(target) {
		t.beginLoadProbe(now)
	} else {
		t.transferFromSlowLeader(now)
	}
}

// isLoadPossibleCause reports whether the leader's link has a queue, and nothing else makes it slower than target.
func (t *leaderTransfer) isLoadPossibleCause(target *consensuspb.Member) bool {
	periods := t.engine.peers.getPeer(target.Address).health.fasterPeriods
	last := periods[len(periods)-1]
	return last.own.RoundTripTime > last.other.RoundTripTime*2+int64(latencyMargin) &&
		!last.own.IsLowOnSpace && !t.hasSlowDiskOrCPU(periods)
}

func (t *leaderTransfer) transferFromSlowLeader(now time.Duration) {
	if t.transferToFastest(true) {
		// Proposals wait during a transfer, so one that fails must not be repeated at once.
		t.transferDeadline = now + checkQuorumTicks*TickInterval
		t.nextTransferTime = t.transferDeadline + slowPeriodCount*healthPeriod
	}
}

// compareWithPeer updates fasterPeriods. A learner or a recovering replica does not make the leader's writes, so its
// measurements are not comparable.
func (t *leaderTransfer) compareWithPeer(p *peer) {
	n := t.engine
	member := n.storage.membership.FindByAddress(p.address)
	period := periodReports{own: n.monitor.report, other: p.health.report}
	isComparable := member != nil && member.IsVoter() && period.other != nil && !period.other.IsRecovering
	if !n.election.isLeader() || !isComparable || !t.isSlowerIn(period) {
		p.health.fasterPeriods = nil
		return
	}
	p.health.fasterPeriods = append(p.health.fasterPeriods, period)
	if len(p.health.fasterPeriods) > slowPeriodCount {
		p.health.fasterPeriods = p.health.fasterPeriods[1:]
	}
}

func (t *leaderTransfer) isWriteStalled() bool {
	return time.Duration(t.engine.monitor.report.WriteLatency) >= stalledWriteLatency
}

// markTransfer tells the recipient of a MsgTimeoutNow if slowness is the reason.
func (t *leaderTransfer) markTransfer(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgTimeoutNow && t.engine.env.Now() < t.transferDeadline {
		message.Context = []byte(slowTransferContext)
	}
}

// observeTransfer applies transferInterval to the successor too, because load follows the leadership.
func (t *leaderTransfer) observeTransfer(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgTimeoutNow && string(message.Context) == slowTransferContext {
		t.inheritedLimitEnd = t.engine.env.Now() + transferInterval
	}
}

func (t *leaderTransfer) observeStepDown(now time.Duration) {
	if now < t.transferDeadline {
		t.nextTransferTime = now + transferInterval
		t.engine.monitor.degradations.recordResignation()
	}
}

// isSlowerIn compares the leader's best value of each delay in periods with the follower's worst. Shared load makes the
// delays of all replicas vary, so their ranges overlap; a fault separates them.
func (t *leaderTransfer) isSlowerIn(periods ...periodReports) bool {
	m := &t.engine.monitor
	own, other := periods[len(periods)-1].own, periods[len(periods)-1].other
	if own.IsLowOnSpace != other.IsLowOnSpace {
		return own.IsLowOnSpace
	}
	isLinkSaturated := m.periodStart < m.linkSaturationEnd
	isLossExplained := isLinkSaturated || m.isSaturated() || m.periodStart < t.backoff.lossToleranceEnd
	if !isLossExplained && losesPackets(own) && !losesPackets(other) {
		return true
	}
	if !isLinkSaturated && losesPackets(other) && !losesPackets(own) {
		return false
	}
	ownRoundTrip, otherRoundTrip := findExtremes(periods, (*consensuspb.Health).GetRoundTripTime)
	hasSlowLink := !isLinkSaturated && !m.isSaturated() &&
		ownRoundTrip > max(otherRoundTrip*2+m.computeMargin(), t.backoff.toleratedRoundTrip)
	return (hasSlowLink || t.hasSlowDiskOrCPU(periods)) && sumDelays(own) > sumDelays(other)
}

func (t *leaderTransfer) hasSlowDiskOrCPU(periods []periodReports) bool {
	m := &t.engine.monitor
	ownLatency, otherLatency := findExtremes(periods, (*consensuspb.Health).GetWriteLatency)
	ownStallTime, otherStallTime := findExtremes(periods, (*consensuspb.Health).GetStallTime)
	margin := m.computeMargin()
	if m.periodStart < m.reconnectionEnd {
		margin += int64(reconnectionMargin)
	}
	return m.hasWritten && m.periodStart >= m.saturationEnd && ownLatency > otherLatency*3/2+margin ||
		ownStallTime > otherStallTime*3+int64(stallMargin)
}

func (m *monitor) isSaturated() bool { return m.periodStart < max(m.saturationEnd, m.reconnectionEnd) }

// computeMargin allows for the time in a busy process's run queue, which says nothing about its disk or link.
func (m *monitor) computeMargin() int64 { return int64(latencyMargin + 2*m.schedulingDelay) }

func findExtremes(periods []periodReports, getDelay func(*consensuspb.Health) int64) (ownMinimum, otherMaximum int64) {
	ownMinimum = math.MaxInt64
	for _, period := range periods {
		ownMinimum, otherMaximum = min(ownMinimum, getDelay(period.own)), max(otherMaximum, getDelay(period.other))
	}
	return ownMinimum, otherMaximum
}

func losesPackets(health *consensuspb.Health) bool { return health.GetLossRate() > maxLossRate }

// sumDelays counts a full disk, packet loss or an alert as a whole period.
func sumDelays(health *consensuspb.Health) int64 {
	sum := health.WriteLatency + health.RoundTripTime + health.StallTime
	if health.IsLowOnSpace || losesPackets(health) || health.Degradations != 0 {
		sum += int64(healthPeriod)
	}
	return sum
}

// TransferLeadership asks the fastest follower that has caught up to take over. It returns false if there is none.
func (n *Engine) TransferLeadership() bool {
	n.processReady()
	return n.transfer.transferToFastest(false)
}

// SetUnfitReplicas replaces the addresses to which leadership is not transferred. A leader among them transfers it.
func (n *Engine) SetUnfitReplicas(addresses []string) {
	n.transfer.unfitAddresses = addresses
	if slices.Contains(addresses, n.config.Address) {
		n.TransferLeadership()
	}
}

// findFastestFollower returns nil if this replica does not lead, or no follower qualifies.
func (t *leaderTransfer) findFastestFollower(mustBeFaster bool) (target *consensuspb.Member) {
	n := t.engine
	if !n.election.isLeader() {
		return nil
	}
	acceptsUnfit := mustBeFaster && t.isWriteStalled()
	var targetReport *consensuspb.Health
	for _, member := range n.storage.membership.Members {
		if n.isSelf(member) || !acceptsUnfit && slices.Contains(t.unfitAddresses, member.Address) {
			continue
		}
		health := n.peers.getPeer(member.Address).health
		isFaster := len(health.fasterPeriods) == slowPeriodCount && t.isSlowerIn(health.fasterPeriods...)
		if (isFaster || !mustBeFaster) && n.status.isCurrent(member, health.report) &&
			(target == nil || sumDelays(health.report) < sumDelays(targetReport)) {
			target, targetReport = member, health.report
		}
	}
	return target
}

func (t *leaderTransfer) transferToFastest(mustBeFaster bool) bool {
	n, target := t.engine, t.findFastestFollower(mustBeFaster)
	if target == nil {
		return false
	}
	n.config.Logger.Warn("transferring leadership", "target", target.Name, "own_health", n.monitor.report,
		"target_health", n.peers.getPeer(target.Address).health.report)
	n.statistics.TransferCount++
	n.raft.TransferLeader(target.RaftId)
	return true
}
