package core

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

// A leader is slow only in comparison with a follower, so leadership stays if all replicas are slow or saturated.
// journal/slow-leader.md has the measurements behind these values.
const (
	slowPeriodCount  = 5
	transferInterval = 10 * time.Second
	latencyMargin    = 5 * time.Millisecond
	stallMargin      = healthPeriod / 8
	// A process whose inputs wait for saturationDelay distrusts its latencies for saturationTimeout.
	saturationDelay   = 60 * time.Millisecond
	saturationTimeout = 2 * time.Second
)

// replaceSlowLeader runs at the end of each health period.
func (n *Engine) replaceSlowLeader() {
	m, now := &n.monitor, n.env.Now()
	n.updateRoundTripBackoff(now)
	for _, p := range n.peers {
		if n.isLeader() && p.health.report != nil && m.isSlowerThan(p.health.report) {
			p.health.fasterPeriodCount++
		} else {
			p.health.fasterPeriodCount = 0
		}
	}
	if now >= m.nextTransferTime && n.transferToFastest(slowPeriodCount) {
		// Proposals wait during a transfer, so one that fails must not be repeated at once.
		m.transferDeadline = now + checkQuorumTicks*TickInterval
		m.nextTransferTime = m.transferDeadline + slowPeriodCount*healthPeriod
	}
}

func (m *monitor) observeStepDown(now time.Duration) {
	if now < m.transferDeadline {
		m.nextTransferTime = now + transferInterval
	}
}

func (m *monitor) isSlowerThan(other *consensuspb.Health) bool {
	own := m.report
	if own.IsLowOnSpace != other.IsLowOnSpace {
		return own.IsLowOnSpace
	}
	if losesPackets(own) != losesPackets(other) {
		return losesPackets(own)
	}
	// Every measurement of a busy process includes time in its run queue, which says nothing about its disk or link.
	margin := int64(latencyMargin + 2*m.schedulingDelay)
	hasSlowDisk := m.hasWritten && own.WriteLatency > other.WriteLatency*3/2+margin
	hasSlowLink := own.RoundTripTime > max(other.RoundTripTime*2+margin, m.backoff.toleratedRoundTrip)
	hasSlowCPU := own.StallTime > other.StallTime*3+int64(stallMargin)
	isSaturated := m.periodStart < m.saturationEnd
	hasSlowResource := hasSlowCPU || (!isSaturated && (hasSlowDisk || hasSlowLink))
	return hasSlowResource && sumDelays(own) > sumDelays(other)
}

func losesPackets(health *consensuspb.Health) bool { return health.LossRate > maxLossRate }

// sumDelays counts a full disk or packet loss as a whole period, which is also TCP's minimum retransmission timeout.
func sumDelays(health *consensuspb.Health) int64 {
	sum := health.WriteLatency + health.RoundTripTime + health.StallTime
	if health.IsLowOnSpace || losesPackets(health) {
		sum += int64(healthPeriod)
	}
	return sum
}

// TransferLeadership asks the fastest follower that has caught up to take over. It returns false if there is none.
func (n *Engine) TransferLeadership() bool {
	n.processReady()
	return n.transferToFastest(0)
}

// SetUnfitReplicas replaces the addresses to which leadership is not transferred. A leader among them transfers it.
func (n *Engine) SetUnfitReplicas(addresses []string) {
	n.monitor.unfitAddresses = addresses
	if slices.Contains(addresses, n.config.Address) {
		n.TransferLeadership()
	}
}

func (n *Engine) transferToFastest(minFasterPeriodCount int) bool {
	if !n.isLeader() {
		return false
	}
	var target *consensuspb.Member
	var targetReport *consensuspb.Health
	for _, member := range n.storage.membership.Members {
		if n.isSelf(member) || slices.Contains(n.monitor.unfitAddresses, member.Address) {
			continue
		}
		health := n.getPeer(member.Address).health
		if health.fasterPeriodCount >= minFasterPeriodCount && n.isCurrent(member, health.report) &&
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
