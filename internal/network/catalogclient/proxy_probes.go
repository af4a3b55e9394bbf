package catalogclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
	maxIsolatedCount    = 2
	minOutageDuration   = 5 * time.Second
	leaderProbeInterval = 3 * time.Second
)

// probePadding fills an Ethernet frame.
var probePadding [1500]byte

// connectionCloser is a Caller that keeps connections.
type connectionCloser interface{ CloseIdleConnection(address string) }

// proxyProber finds a working proxy.
type proxyProber struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	// probeLeader reports whether the leader answers this client directly.
	probeLeader func(context.Context) bool
	// nextLeaderProbe is a time of the scheduler.
	nextLeaderProbe atomic.Int64
}

// probeRace is the state of the concurrent probes of one selection.
type probeRace struct {
	changed sched.Signal

	mutex sync.Mutex
	probeResults
}

type probeResults struct {
	pendingCount int
	// winner is empty for the leader. isBusy means that it has just had an answer from the leader.
	isBusy    bool
	hasWinner bool
	winner    string
	// isolated has the proxies that have answered, and have no contact with the leader. leaderSilence is their longest.
	isolated      []string
	leaderSilence time.Duration
}

// findProxy returns as the winner the first of candidates to pass a probe, or "" if requests must go to the replicas.
// If there seems to be no leader, it is the earliest candidate that answers.
func (p *proxyProber) findProxy(candidates []string) probeResults {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	race := p.probeProxies(ctx, candidates)
	switch results := race.getResults(); {
	case results.hasWinner:
		return results
	case len(results.isolated) > 0:
		isAlive := func(address string) bool { return slices.Contains(results.isolated, address) }
		results.winner = candidates[slices.IndexFunc(candidates, isAlive)]
		if results.leaderSilence >= minOutageDuration && p.isAtFault(ctx, results.winner) {
			return probeResults{}
		}
		return results
	case results.pendingCount > 0:
		race.startProbe(p.scheduler, func() {
			if p.probeLeader(ctx) {
				race.update(func(results *probeResults) { results.setWinner("") })
			}
		})
	}
	return race.waitForResults(ctx, p.scheduler, 0)
}

// probeProxies returns once a proxy has passed, or the others have had their time. Probes may still be pending.
func (p *proxyProber) probeProxies(ctx context.Context, candidates []string) *probeRace {
	race := &probeRace{changed: sched.NewSignal()}
	var results probeResults
	for _, address := range candidates {
		race.startProbe(p.scheduler, func() { p.probeProxy(ctx, race, address) })
		// A large request or response on a slow link delays the probe.
		hedgeContext, cancel := rpc.WithProgressTimeout(ctx, p.scheduler, p.caller, address, proxyHedgeDelay)
		results = race.waitForResults(hedgeContext, p.scheduler, results.pendingCount)
		cancel()
		if results.hasWinner || results.pendingCount >= maxPendingProbeCount || len(results.isolated) >= maxIsolatedCount {
			break
		}
	}
	hedgeContext, cancel := p.scheduler.WithTimeout(ctx, replicaHedgeDelay)
	defer cancel()
	race.waitForResults(hedgeContext, p.scheduler, 0)
	return race
}

// isAtFault reports whether the proxy at address stays isolated from a leader that answers this client.
func (p *proxyProber) isAtFault(ctx context.Context, address string) bool {
	if int64(p.scheduler.Now()) < p.nextLeaderProbe.Load() {
		return false
	}
	p.nextLeaderProbe.Store(int64(p.scheduler.Now() + leaderProbeInterval))
	// A leader that has just been elected must not get every client.
	return p.probeLeader(ctx) && sched.Sleep(ctx, p.scheduler, leaderBackoff.Limit) == nil &&
		!p.probeProxies(ctx, []string{address}).getResults().hasWinner
}

func (p *proxyProber) probeProxy(ctx context.Context, race *probeRace, address string) {
	ctx, cancel := rpc.WithProgressTimeout(ctx, p.scheduler, p.caller, address, proxyProbeTimeout)
	defer cancel()
	health, err := protocol.ProbeProxy.Call(ctx, p.caller, address, &protocol.ProxyProbe{Padding: probePadding[:]})
	var isNeeded bool
	race.update(func(results *probeResults) {
		switch silence := time.Duration(health.GetLeaderSilence()); {
		case err != nil:
		case silence < maxLeaderSilence:
			results.setWinner(address)
			if isNeeded = results.winner == address; isNeeded {
				results.isBusy = silence == 0
			}
		default:
			results.isolated, results.leaderSilence = append(results.isolated, address), max(results.leaderSilence, silence)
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

func (r *probeRace) getResults() probeResults { return r.update(func(*probeResults) {}) }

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
		results := r.getResults()
		if results.hasWinner || results.pendingCount <= pendingCount || !scheduler.Wait(ctx, r.changed, sched.NoTimeout) {
			return results
		}
	}
}
