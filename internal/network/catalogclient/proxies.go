package catalogclient

import (
	"cmp"
	"context"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// proxySilenceThreshold is how long a proxy may answer nothing before it is probed.
	proxySilenceThreshold = 500 * time.Millisecond
	// demotionDuration is how long a proxy ranks last after it has failed a request, although it may pass probes.
	demotionDuration = 10 * time.Minute
)

// A client that does not use its preferred proxy probes for it again after these delays.
var (
	directReviewDelay     = sched.Backoff{Initial: 2 * time.Second, Limit: 2 * time.Second}
	substituteReviewDelay = sched.Backoff{Initial: 20 * time.Second, Limit: 20 * time.Second}
)

// proxySelector has the proxy in use. Its address is empty while requests go to the replicas.
//
// Each client ranks the proxies by a hash with its own seed. So clients spread evenly, those of a lost proxy spread
// over the others, and a new proxy takes only its share.
type proxySelector struct {
	endpoint
	prober *proxyProber
	seed   uint64

	proxies []*protocol.Proxy
	// demotionEnds is keyed by address.
	demotionEnds map[string]time.Duration
	// selected is closed when the running selection ends, and is nil without one.
	selected chan struct{}
	// hasFailed makes requests wait for that selection.
	hasFailed bool
	// reviewTime is when the next use starts a selection, if needsReview is set.
	needsReview bool
	reviewTime  time.Duration
}

func newProxySelector(scheduler sched.Scheduler, prober *proxyProber) *proxySelector {
	s := &proxySelector{prober: prober, seed: scheduler.Uint64(), demotionEnds: map[string]time.Duration{}}
	s.endpoint = endpoint{
		scheduler: scheduler, lastResponse: scheduler.Now(), examineSilence: s.examineSilentProxy,
		getThreshold: func() time.Duration { return proxySilenceThreshold },
	}
	return s
}

// UseProxies sends the methods that have a protocol.ForwardingClass through a proxy whenever one works. It precedes the
// first call. The proxies, which may be none, are a saved result of ListProxies, and FollowMembership replaces them.
func (c *Client) UseProxies(proxies []*protocol.Proxy) {
	c.usesProxies = true
	s := c.proxies
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.proxies = proxies; len(proxies) > 0 {
		s.hasFailed = true
		s.startSelection("")
	}
}

// ListProxies returns the cluster's standalone proxies, sorted by name. The caller must not modify them.
func (c *Client) ListProxies() []*protocol.Proxy {
	c.proxies.mutex.Lock()
	defer c.proxies.mutex.Unlock()
	return c.proxies.proxies
}

// GetProxy returns the address of the standalone proxy that this client uses, or "" if it has no working one.
func (c *Client) GetProxy() string {
	address, _ := c.proxies.getProxy()
	return address
}

// WaitForProxy is GetProxy, but first waits until a proxy that has failed is replaced, or ctx ends.
func (c *Client) WaitForProxy(ctx context.Context) string {
	for {
		address, selected := c.proxies.getProxy()
		if selected == nil || !c.scheduler.Wait(ctx, selected, sched.NoTimeout) {
			return address
		}
	}
}

// ReportProxyFailure has the proxy at address probed, after a call that it has not answered. Another one replaces it
// unless it passes.
func (c *Client) ReportProxyFailure(address string) { c.proxies.examineProxy(address, true) }

// examineProxy starts a selection if address is in use. With hasFailed, requests wait for it.
func (s *proxySelector) examineProxy(address string, hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if address != "" && address == s.address {
		s.hasFailed = s.hasFailed || hasFailed
		s.startSelection(address)
	}
}

// demoteProxy replaces the proxy at address, if it is in use and another one works.
func (s *proxySelector) demoteProxy(address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if address == s.address {
		s.demotionEnds[address], s.hasFailed = s.scheduler.Now()+demotionDuration, true
		s.startSelection("")
	}
}

// getProxy returns either the address, or a channel that is closed when it is known.
func (s *proxySelector) getProxy() (address string, selected <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFailed {
		return "", s.selected
	}
	if s.needsReview && s.scheduler.Now() >= s.reviewTime {
		s.startSelection("")
	}
	return s.address, nil
}

func (s *proxySelector) setProxies(proxies []*protocol.Proxy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.proxies = proxies
	if ranked := s.rankProxies(); s.address != "" && !slices.Contains(ranked, s.address) {
		s.hasFailed = true
		s.startSelection("")
	} else if len(ranked) > 0 && ranked[0] != s.address {
		s.startSelection("")
	}
}

// rankProxies returns the addresses in order of preference. It requires the mutex.
func (s *proxySelector) rankProxies() (addresses []string) {
	now := s.scheduler.Now()
	computeWeight := func(proxy *protocol.Proxy) uint64 {
		hash := fnv.New64a()
		hash.Write([]byte(proxy.Name))
		weight := rand.NewPCG(s.seed, hash.Sum64()).Uint64() >> 2
		// A proxy that works for this client is kept, whatever the leader has observed.
		if !proxy.Up && proxy.Address != s.address {
			weight |= 1 << 63
		}
		if end, isDemoted := s.demotionEnds[proxy.Address]; isDemoted && now < end {
			weight = 1<<62 | uint64(end-now) | weight&(1<<63)
		}
		return weight
	}
	for _, proxy := range slices.SortedFunc(slices.Values(s.proxies), func(left, right *protocol.Proxy) int {
		return cmp.Compare(computeWeight(left), computeWeight(right))
	}) {
		addresses = append(addresses, proxy.Address)
	}
	return addresses
}

// startSelection probes suspect first, if it is not empty. It requires the mutex, and does nothing during a selection.
func (s *proxySelector) startSelection(suspect string) {
	if s.selected != nil {
		return
	}
	s.selected = make(chan struct{})
	candidates := s.rankProxies()
	if index := slices.Index(candidates, suspect); index > 0 {
		candidates = slices.Insert(slices.Delete(candidates, index, index+1), 0, suspect)
	}
	s.scheduler.Go(func() { s.selectProxy(suspect, candidates) })
}

func (s *proxySelector) selectProxy(suspect string, candidates []string) {
	winner, isolated := s.prober.findProxy(candidates)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.selected)
	s.selected, s.hasFailed, s.lastResponse = nil, false, s.scheduler.Now()
	s.moveTo(winner)
	// Cancelling a commit that an isolated proxy is about to refuse would make its outcome unknown.
	if suspect != winner && !slices.Contains(isolated, suspect) {
		cancelTries(&s.tries, func(address string) bool { return address == suspect })
	}
	ranked := s.rankProxies()
	s.needsReview = len(ranked) > 0 && ranked[0] != winner
	switch {
	case !slices.Equal(slices.Sorted(slices.Values(ranked)), slices.Sorted(slices.Values(candidates))):
		s.startSelection("")
	case winner == "":
		s.reviewTime = s.scheduler.Now() + directReviewDelay.DrawDelay(s.scheduler, 0)
	default:
		s.reviewTime = s.scheduler.Now() + substituteReviewDelay.DrawDelay(s.scheduler, 0)
	}
}

// examineSilentProxy does not disturb the proxy in use for the sake of an earlier one, at which a request still waits.
func (s *proxySelector) examineSilentProxy(address string, _ time.Duration) (delay time.Duration) {
	s.mutex.Lock()
	isCurrent := address == s.address
	if isCurrent {
		s.startSelection(address)
	}
	s.mutex.Unlock()
	if isCurrent {
		return proxySilenceThreshold
	}
	if winner, _ := s.prober.findProxy([]string{address}); winner != address {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		cancelTries(&s.tries, func(other string) bool { return other == address })
	}
	return proxySilenceThreshold
}

// TryProxy sends one try through the proxy, and cancels it if that is replaced for its silence. It returns false if
// there is no proxy.
func (c *Client) TryProxy(
	ctx context.Context, send func(ctx context.Context, address string) error,
) (hasProxy bool, err error) {
	if c.WaitForProxy(ctx) == "" {
		return ctx.Err() != nil, errcode.Unreachable.Errorf("no proxy has answered")
	}
	tryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	try := c.proxies.beginTry(cancel)
	if try.address == "" {
		c.proxies.endTry(try, false)
		return false, nil
	}
	err = send(tryContext, try.address)
	return true, c.recordProxyResult(try, err, ctx.Err() != nil)
}

// recordProxyResult ends a try, and returns its result. isInterrupted means that its caller has given up.
func (c *Client) recordProxyResult(ended *try, err error, isInterrupted bool) error {
	isUnanswered := rpc.IsUnanswered(err)
	code := errcode.Classify(err)
	c.proxies.endTry(ended, !isUnanswered && code != errcode.NoQuorum)
	if !isInterrupted && (isUnanswered || code == errcode.NoQuorum || code == errcode.Unavailable) {
		// A proxy without a leader still serves blocks.
		c.proxies.examineProxy(ended.address, isUnanswered)
	}
	if isUnanswered && isAnswer(err) {
		// The proxy has refused the handshake. If the client is at fault, the replicas refuse it too.
		return errcode.Unreachable.Errorf("%s", err.Error())
	}
	return err
}
