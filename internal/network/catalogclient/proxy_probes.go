package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// proxyHedgeDelay is how long a probe may be unanswered before the next proxy is probed too. The first answer wins, so
	// an overload that delays all of them moves nobody to the replicas.
	proxyHedgeDelay      = 500 * time.Millisecond
	maxPendingProbeCount = 4
	// replicaHedgeDelay is that delay before the leader is probed.
	replicaHedgeDelay = 2 * time.Second
	proxyProbeTimeout = 8 * time.Second
	// maxLeaderSilence outlasts an election. A proxy that has not reached the leader for longer is isolated.
	maxLeaderSilence = 3 * time.Second
	// If maxIsolatedCount proxies are isolated, there is probably no leader, and its election needs the replicas' time.
	// The client probes for one itself only after minOutageDuration.
	maxIsolatedCount  = 2
	minOutageDuration = 6 * time.Second
)

// connectionCloser is a Caller that keeps connections.
type connectionCloser interface{ CloseIdleConnection(address string) }

// proxyProber finds a working proxy.
type proxyProber struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	// probeLeader reports whether the leader answers this client directly.
	probeLeader func(context.Context) bool
}

// probeRace is the state of the concurrent probes of one selection.
type probeRace struct {
	changed sched.Signal

	mutex sync.Mutex
	probeResults
}

type probeResults struct {
	pendingCount int
	// winner is empty for the leader.
	hasWinner bool
	winner    string
	// firstIsolated is the first of isolatedCount proxies that have answered, and have no contact with the leader.
	firstIsolated string
	isolatedCount int
	leaderSilence time.Duration
}

// findProxy returns the first of candidates to pass a probe, or "" if requests must go to the replicas.
func (p *proxyProber) findProxy(candidates []string) string {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	race := &probeRace{changed: sched.NewSignal()}
	var results probeResults
	for _, address := range candidates {
		race.startProbe(p.scheduler, func() { p.probeProxy(ctx, race, address) })
		// A large request or response on a slow link delays the probe.
		hedgeContext, cancelHedge := rpc.WithProgressTimeout(ctx, p.scheduler, p.caller, address, proxyHedgeDelay)
		results = race.waitForResults(hedgeContext, p.scheduler, results.pendingCount)
		cancelHedge()
		if results.hasWinner || results.pendingCount >= maxPendingProbeCount || results.isolatedCount >= maxIsolatedCount {
			break
		}
	}
	hedgeContext, cancelHedge := p.scheduler.WithTimeout(ctx, replicaHedgeDelay)
	defer cancelHedge()
	switch results = race.waitForResults(hedgeContext, p.scheduler, 0); {
	case results.hasWinner:
		return results.winner
	case results.isolatedCount == 0 && results.pendingCount == 0:
		return ""
	case results.isolatedCount > 0 && results.leaderSilence < minOutageDuration:
		return results.firstIsolated
	}
	race.startProbe(p.scheduler, func() {
		if p.probeLeader(ctx) {
			race.update(func(results *probeResults) { results.setWinner("") })
		}
	})
	if results = race.waitForResults(ctx, p.scheduler, 0); results.hasWinner {
		return results.winner
	}
	return results.firstIsolated
}

func (p *proxyProber) probeProxy(ctx context.Context, race *probeRace, address string) {
	ctx, cancel := rpc.WithProgressTimeout(ctx, p.scheduler, p.caller, address, proxyProbeTimeout)
	defer cancel()
	health, err := protocol.ProbeProxy.Call(ctx, p.caller, address, &protocol.Empty{})
	var isNeeded bool
	race.update(func(results *probeResults) {
		switch silence := time.Duration(health.GetLeaderSilence()); {
		case err != nil:
		case silence < maxLeaderSilence:
			results.setWinner(address)
			isNeeded = results.winner == address
		default:
			if results.isolatedCount++; results.isolatedCount == 1 {
				results.firstIsolated, results.leaderSilence = address, silence
			}
			isNeeded = true
		}
	})
	if closer, ok := p.caller.(connectionCloser); ok && !isNeeded {
		closer.CloseIdleConnection(address)
	}
}

func (r *probeResults) setWinner(address string) {
	if !r.hasWinner {
		r.hasWinner, r.winner = true, address
	}
}

func (r *probeRace) update(modify func(*probeResults)) probeResults {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	modify(&r.probeResults)
	return r.probeResults
}

func (r *probeRace) startProbe(scheduler sched.Scheduler, probe func()) {
	r.update(func(results *probeResults) { results.pendingCount++ })
	scheduler.Go(func() {
		probe()
		r.update(func(results *probeResults) { results.pendingCount-- })
		r.changed.Notify()
	})
}

// waitForResults returns once there is a winner, at most pendingCount probes are pending, or ctx has ended.
func (r *probeRace) waitForResults(ctx context.Context, scheduler sched.Scheduler, pendingCount int) probeResults {
	for {
		results := r.update(func(*probeResults) {})
		if results.hasWinner || results.pendingCount <= pendingCount || !scheduler.Wait(ctx, r.changed, sched.NoTimeout) {
			return results
		}
	}
}
