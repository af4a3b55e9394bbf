package catalogclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// journal/slow-proxies.md has the measurements behind these values.
const (
	minHedgeDelay, initialHedgeDelay, maxHedgeDelay = 20 * time.Millisecond, 40 * time.Millisecond, 2 * time.Second
	// The delay rises with each hedge that loses, and falls with each read that needs none, so one read in 32 wastes a
	// hedge. One that wins does not raise it: a client must not get used to a slow proxy.
	hedgeRiseDivisor, hedgeFallDivisor = 8, 256
	// maxPendingHedgeCount bounds the extra requests while no proxy answers, as during an election.
	maxPendingHedgeCount = 2
	// The standby replaces the proxy in use when it wins twice within maxWinDistance reads, at most once in
	// minSwitchInterval. It is itself replaced after maxLossCount losses in a row.
	maxWinDistance, maxLossCount = 16, 16
	minSwitchInterval            = time.Second
	// It also replaces one that sheds a new read, at most once in minRefusalSwitchInterval. While all proxies shed, that
	// costs a handshake, and spreads the clients by the proxies' capacities.
	minRefusalSwitchInterval = 5 * time.Second
)

// proxyHedger is an rpc.Caller that repeats a slow read at a standby proxy, and moves the client there if that keeps
// winning. A proxy whose host has lost cores or bandwidth passes every probe, and would set the whole cluster's tail.
type proxyHedger struct {
	client *Client

	mutex sync.Mutex
	// The delays are those of lookups and of requests for blocks, which may wait for disks.
	lookupDelay, blockDelay time.Duration
	pendingCount, lossCount int
	// readsSinceWin counts from the last hedge that has won.
	readsSinceWin                         int
	nextSwitchTime, nextRefusalSwitchTime time.Duration
}

func newProxyHedger(client *Client) *proxyHedger {
	return &proxyHedger{
		client: client, lookupDelay: initialHedgeDelay, blockDelay: initialHedgeDelay, readsSinceWin: maxWinDistance,
		nextSwitchTime: client.scheduler.Now(), nextRefusalSwitchTime: client.scheduler.Now(),
	}
}

// GetHedgingCaller returns the client's Caller, with which a second proxy may answer a slow read.
func (c *Client) GetHedgingCaller() rpc.Caller { return c.hedger }

// hedgedRead is the state that a read shares with its hedge.
type hedgedRead struct {
	// hasEnded is set by the first result that counts, and hasHedge before the hedge is sent.
	hasEnded, hasHedge atomic.Bool
	// response is that of a hedge that has won. It is set before published is closed.
	response  rpc.Message
	published chan struct{}
}

// Call implements rpc.Caller.
func (h *proxyHedger) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	client, delay := h.client, h.findDelay(method)
	if delay == nil || rpc.GetPriority(ctx) == flow.PriorityRetry || !client.proxies.hasStandby(address) {
		return client.caller.Call(ctx, address, method, body, payload)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.mutex.Lock()
	currentDelay := *delay
	h.mutex.Unlock()
	read := hedgedRead{published: make(chan struct{})}
	stop := sched.RunAfter(client.scheduler, currentDelay, func() {
		standby := client.proxies.findStandby(address)
		if standby == "" || !h.beginHedge() {
			return
		}
		read.hasHedge.Store(true)
		// A standby without spare capacity must not serve a duplicate in place of a new read.
		response, err := client.caller.Call(rpc.WithPriority(ctx, flow.PriorityRetry), standby, method, body, payload)
		hasWon := err == nil && read.hasEnded.CompareAndSwap(false, true)
		if h.endHedge(delay, address, standby, hasWon); hasWon {
			read.response = response
			close(read.published)
			cancel()
		} else {
			response.Payload.Release()
		}
	})
	response, err := client.caller.Call(ctx, address, method, body, payload)
	if stop(); read.hasEnded.CompareAndSwap(false, true) {
		if !read.hasHedge.Load() {
			h.recordUnhedgedRead(delay)
		}
		if errors.Is(err, errcode.Overloaded) && h.leaveSheddingProxy(address) {
			// The refusal's RetryDelay does not apply to the next proxy.
			err = errcode.Overloaded.Errorf("%s", err.Error())
		}
		return response, err
	}
	response.Payload.Release()
	client.scheduler.Wait(context.Background(), read.published, sched.NoTimeout)
	return read.response, nil
}

// findDelay returns nil for a method that is not hedged.
func (h *proxyHedger) findDelay(method *rpc.Descriptor) *time.Duration {
	switch method {
	case protocol.Lookup.Descriptor:
		return &h.lookupDelay
	case protocol.WalkTree.Descriptor, protocol.ProxyGet.Descriptor:
		return &h.blockDelay
	}
	return nil
}

func (h *proxyHedger) recordUnhedgedRead(delay *time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*delay = max(*delay-*delay/hedgeFallDivisor, minHedgeDelay)
	h.readsSinceWin++
}

func (h *proxyHedger) beginHedge() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pendingCount >= maxPendingHedgeCount || !h.client.retries.TakeSpareTokens(retry.HedgeCost) {
		return false
	}
	h.pendingCount++
	return true
}

func (h *proxyHedger) endHedge(delay *time.Duration, address, standby string, hasWon bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pendingCount--
	if !hasWon {
		*delay = min(*delay+*delay/hedgeRiseDivisor, maxHedgeDelay)
		if h.lossCount++; h.lossCount >= maxLossCount {
			h.lossCount = 0
			h.client.proxies.replaceProxy(standby, address)
		}
		return
	}
	now, isSecondWin := h.client.scheduler.Now(), h.readsSinceWin < maxWinDistance
	if h.lossCount, h.readsSinceWin = 0, 0; isSecondWin && now >= h.nextSwitchTime {
		h.readsSinceWin, h.nextSwitchTime = maxWinDistance, now+minSwitchInterval
		h.client.proxies.replaceProxy(address, standby)
	}
}

// leaveSheddingProxy reports whether the client has moved from the proxy at address.
func (h *proxyHedger) leaveSheddingProxy(address string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.client.scheduler.Now()
	if now < h.nextRefusalSwitchTime {
		return false
	}
	standby := h.client.proxies.findStandby(address)
	if standby == "" {
		return false
	}
	h.nextRefusalSwitchTime = now + minRefusalSwitchInterval
	h.client.proxies.replaceProxy(address, standby)
	return true
}

// hasStandby reports whether address is the proxy in use, and the cluster has another.
func (s *proxySelector) hasStandby(address string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return address == s.address && len(s.proxies) > 1
}

// findStandby returns the preferred proxy that is up, apart from the one at address, or "".
func (s *proxySelector) findStandby(address string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.address != address {
		return s.address
	}
	for _, candidate := range s.rankProxies() {
		isUp := func(proxy *protocol.Proxy) bool { return proxy.Address == candidate && proxy.Up }
		if candidate != address && slices.ContainsFunc(s.proxies, isUp) {
			return candidate
		}
	}
	return ""
}

// replaceProxy ranks the proxy at slower last. If that is in use, the one at faster takes over without a probe.
func (s *proxySelector) replaceProxy(slower, faster string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.demotionEnds[slower] = s.scheduler.Now() + demotionDuration
	if s.address == slower && s.selected == nil {
		s.lastResponse = s.scheduler.Now()
		s.moveTo(faster)
	}
}
