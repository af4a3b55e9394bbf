package blockio

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// A member is a straggler once it has taken longer than all of: minStragglerDelay, peerFactor times the slowest member
// that has answered, and historyFactor times the 95th percentile of recent puts. On a saturated cluster the last two
// grow with the queues. journal/put-failover.md has the measurements.
const (
	minStragglerDelay = 20 * time.Millisecond
	peerFactor        = 3
	historyFactor     = 2
	// minForwarderDelay replaces minStragglerDelay while no member of a forwarded put has answered.
	minForwarderDelay = time.Second
	// With the retry budget exhausted, a slow request counts as failed after this many times the usual delay.
	exhaustedBudgetFactor = 8
	// After readmissionDelay, a straggler is a worse choice than the members that were only busy in earlier tries.
	readmissionDelay = time.Second
)

// routePollInterval paces the requests for other partitions while every known one has a straggler.
const routePollInterval = time.Second

const noForwarder = -1

type memberResult struct {
	index int
	err   error
}

// memberCalls sends one request to each member of a partition in parallel, and detects stragglers.
type memberCalls struct {
	*replication
	// usualLatency is the 95th percentile of similar calls.
	usualLatency time.Duration
	// forwarder is the index of the member from which the others get the payload, or noForwarder.
	forwarder int
	// diskDelays are the waits that the members have announced.
	diskDelays [block.ReplicaCount]time.Duration

	sentAt         time.Duration
	transferTimers [block.ReplicaCount]func() time.Duration
	// Each request sends its result, then one element to arrived.
	results chan memberResult
	arrived chan struct{}
	// answered has the indexes of the members in the order of their results.
	answered []int
}

// callMembers returns no failures only if send has succeeded for every member. All requests have ended when it returns.
func (m *memberCalls) callMembers(ctx context.Context, send func(ctx context.Context, index int) error) []putFailure {
	client := m.client
	m.sentAt = client.scheduler.Now()
	m.results, m.arrived = make(chan memberResult, block.ReplicaCount), make(chan struct{}, block.ReplicaCount)
	timeout := min(client.computeRequestTimeout(m.deadline)+historyFactor*slices.Max(m.diskDelays[:]), m.deadline-m.sentAt)
	var cancels [block.ReplicaCount]context.CancelFunc
	for index, member := range m.route.Members {
		if m.forwarder != noForwarder {
			member = m.route.Members[m.forwarder]
		}
		m.transferTimers[index] = rpc.StartTransferTimer(client.caller, member.Address)
		requestContext, cancel := rpc.WithProgressTimeout(ctx, client.scheduler, client.caller, member.Address, timeout)
		cancels[index] = cancel
		client.scheduler.Go(func() {
			m.results <- memberResult{index, send(requestContext, index)}
			m.arrived <- struct{}{}
		})
	}
	failures := m.collectResults()
	for _, cancel := range cancels {
		cancel()
	}
	for len(m.answered) < block.ReplicaCount {
		m.receiveResult(sched.NoTimeout)
	}
	return failures
}

func (m *memberCalls) collectResults() []putFailure {
	for len(m.answered) < block.ReplicaCount {
		result, stragglers := m.waitForMember()
		if stragglers != nil {
			m.stragglerCount++
			return stragglers
		}
		if result.err != nil {
			return []putFailure{
				{route: m.route, member: m.route.Members[result.index], err: result.err, probeTimeout: defaultProbeTimeout},
			}
		}
	}
	return nil
}

// waitForMember returns the next result, or the remaining members if another partition is likely to be faster.
func (m *memberCalls) waitForMember() (memberResult, []putFailure) {
	if len(m.answered) == 0 && m.forwarder == noForwarder {
		// Before the first answer, the client's own link may be what is slow.
		result, _ := m.receiveResult(sched.NoTimeout)
		return result, nil
	}
	client, delay := m.client, m.computeStragglerDelay()
	maxDelay := exhaustedBudgetFactor * delay
	for _, limit := range slices.Compact([]time.Duration{delay, min(max(delay, readmissionDelay), maxDelay), maxDelay}) {
		if result, ok := m.receiveResultWithin(limit); ok {
			return result, nil
		}
		if limit == maxDelay || limit >= readmissionDelay && !m.hasRouteWithout(m.listStragglers(delay)) {
			m.forgetTransientFailures()
		}
		stragglers := m.listStragglers(delay)
		if !m.hasRouteWithout(stragglers) {
			continue
		}
		// Any other rewrite is charged as a failover.
		isCertain := limit == maxDelay || client.health.isUnresponsive(stragglers[0].member)
		if m.isRewritePaid = !isCertain && client.retries.TakeTokens(retry.RewriteCost); isCertain || m.isRewritePaid {
			return memberResult{}, stragglers
		}
	}
	return m.waitForMemberOrNewRoute(delay)
}

// computeStragglerDelay doubles with each rewrite, so a put completes even if every partition has a slow member.
func (m *memberCalls) computeStragglerDelay() time.Duration {
	delay := max(minStragglerDelay, peerFactor*m.getElapsed(), historyFactor*m.usualLatency)
	if len(m.answered) == 0 {
		delay = max(delay, minForwarderDelay)
	}
	return sched.Backoff{Initial: delay, Limit: m.client.timeout}.ComputeDelay(m.stragglerCount)
}

// receiveResultWithin waits until the requests have taken limit more than load explains.
func (m *memberCalls) receiveResultWithin(limit time.Duration) (memberResult, bool) {
	for {
		remaining := max(0, limit+m.estimateLoadDelay()-m.getElapsed())
		if result, ok := m.receiveResult(remaining); ok || remaining == 0 {
			return result, ok
		}
	}
}

// estimateLoadDelay returns how long the pending members have had to wait for the client's link and for their disks.
func (m *memberCalls) estimateLoadDelay() (delay time.Duration) {
	for index, getTransferTime := range m.transferTimers {
		if !slices.Contains(m.answered, index) {
			delay = max(delay, m.client.window.estimateLinkDelay(m.sentAt, getTransferTime())+historyFactor*m.diskDelays[index])
		}
	}
	return delay
}

// waitForMemberOrNewRoute polls the catalog, which offers standby partitions only once it sees that a rack is down.
func (m *memberCalls) waitForMemberOrNewRoute(delay time.Duration) (memberResult, []putFailure) {
	for {
		if result, ok := m.receiveResult(routePollInterval); ok {
			return result, nil
		}
		if stragglers := m.listStragglers(delay); m.hasRouteWithout(stragglers) {
			return memberResult{}, stragglers
		}
		m.refreshRoutes()
	}
}

// receiveResult ignores cancellation, which reaches it as the requests' results.
func (m *memberCalls) receiveResult(timeout time.Duration) (memberResult, bool) {
	if !m.client.scheduler.Wait(context.Background(), m.arrived, timeout) {
		return memberResult{}, false
	}
	result := <-m.results
	m.answered = append(m.answered, result.index)
	return result, true
}

// isStraggler considers that the members wait for their forwarder, and that it waits until both have the payload.
func (m *memberCalls) isStraggler(index int) bool {
	switch {
	case slices.Contains(m.answered, index):
		return false
	case m.forwarder != noForwarder && len(m.answered) == 0:
		return index == m.forwarder
	}
	return index != m.forwarder || len(m.answered) == block.ReplicaCount-1
}

func (m *memberCalls) listStragglers(delay time.Duration) []putFailure {
	var stragglers []putFailure
	for index, member := range m.route.Members {
		if m.isStraggler(index) {
			err := errcode.NoResponse.Errorf("no response after %s", m.getElapsed())
			stragglers = append(stragglers,
				putFailure{route: m.route, member: member, err: err, probeTimeout: min(delay/2, defaultProbeTimeout)})
		}
	}
	if !m.hasRouteWithout(stragglers) {
		// With three machines, every partition has a member on each. Only one disk may hang.
		for index := range stragglers {
			stragglers[index].sparesServer = !m.client.health.isUnresponsive(stragglers[index].member)
		}
	}
	return stragglers
}

func (m *memberCalls) getElapsed() time.Duration { return m.client.scheduler.Now() - m.sentAt }
