package core

import (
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
	unfitAddresses    []string
}

// replaceSlowLeader runs at the end of each health period.
func (t *leaderTransfer) replaceSlowLeader() {
	n := t.engine
	now := n.env.Now()
	t.updateRoundTripBackoff(now)
	for _, p := range n.peers.known {
		if n.election.isLeader() && p.health.report != nil && t.isSlowerThan(p.health.report) {
			p.health.fasterPeriodCount++
		} else {
			p.health.fasterPeriodCount = 0
		}
	}
	isLimited := now < t.inheritedLimitEnd && !n.monitor.report.IsLowOnSpace && !t.isWriteStalled()
	if now >= t.nextTransferTime && !isLimited && t.transferToFastest(slowPeriodCount) {
		// Proposals wait during a transfer, so one that fails must not be repeated at once.
		t.transferDeadline = now + checkQuorumTicks*TickInterval
		t.nextTransferTime = t.transferDeadline + slowPeriodCount*healthPeriod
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

func (t *leaderTransfer) isSlowerThan(other *consensuspb.Health) bool {
	m := &t.engine.monitor
	own := m.report
	if own.IsLowOnSpace != other.IsLowOnSpace {
		return own.IsLowOnSpace
	}
	isLinkSaturated := m.periodStart < m.linkSaturationEnd
	if !isLinkSaturated && losesPackets(own) != losesPackets(other) {
		return losesPackets(own)
	}
	// Every measurement of a busy process includes time in its run queue, which says nothing about its disk or link.
	margin := int64(latencyMargin + 2*m.schedulingDelay)
	hasSlowDisk := m.hasWritten && own.WriteLatency > other.WriteLatency*3/2+margin
	hasSlowLink := !isLinkSaturated &&
		own.RoundTripTime > max(other.RoundTripTime*2+margin, t.backoff.toleratedRoundTrip)
	hasSlowCPU := own.StallTime > other.StallTime*3+int64(stallMargin)
	isSaturated := m.periodStart < m.saturationEnd
	hasSlowResource := hasSlowCPU || (!isSaturated && (hasSlowDisk || hasSlowLink))
	return hasSlowResource && sumDelays(own) > sumDelays(other)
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
	return n.transfer.transferToFastest(0)
}

// SetUnfitReplicas replaces the addresses to which leadership is not transferred. A leader among them transfers it.
func (n *Engine) SetUnfitReplicas(addresses []string) {
	n.transfer.unfitAddresses = addresses
	if slices.Contains(addresses, n.config.Address) {
		n.TransferLeadership()
	}
}

func (t *leaderTransfer) transferToFastest(minFasterPeriodCount int) bool {
	n := t.engine
	if !n.election.isLeader() {
		return false
	}
	acceptsUnfit := minFasterPeriodCount > 0 && t.isWriteStalled()
	var target *consensuspb.Member
	var targetReport *consensuspb.Health
	for _, member := range n.storage.membership.Members {
		if n.isSelf(member) || !acceptsUnfit && slices.Contains(t.unfitAddresses, member.Address) {
			continue
		}
		health := n.peers.getPeer(member.Address).health
		if health.fasterPeriodCount >= minFasterPeriodCount && n.status.isCurrent(member, health.report) &&
			(target == nil || sumDelays(health.report) < sumDelays(targetReport)) {
			target, targetReport = member, health.report
		}
	}
	if target == nil {
		return false
	}
	n.config.Logger.Warn("transferring leadership", "target", target.Name, "own_health", n.monitor.report,
		"target_health", targetReport)
	n.statistics.TransferCount++
	n.raft.TransferLeader(target.RaftId)
	return true
}
