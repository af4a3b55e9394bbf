package catalogclient

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// proxySilenceThreshold is how long a proxy may answer nothing before it is probed.
	proxySilenceThreshold = 500 * time.Millisecond
	// Each probe that it passes doubles that time, up to maxSilenceDoublingCount times, until none has been needed for
	// silenceMemory. An overloaded proxy would otherwise spend its packets on probes.
	maxSilenceDoublingCount = 2
	silenceMemory           = 5 * time.Second
	selectionTimeDivisor    = 4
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
	// gates are reset whenever the client moves to a proxy from the replicas.
	gates []*fallbackGate

	proxies []*protocol.Proxy
	// isSaved is set until the first selection among saved proxies has ended. It then notifies listChanged.
	isSaved     bool
	listChanged sched.Signal
	// doublingCount holds until doublingEnd.
	doublingCount int
	doublingEnd   time.Duration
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

func newProxySelector(
	scheduler sched.Scheduler, prober *proxyProber, listChanged sched.Signal, gates ...*fallbackGate,
) *proxySelector {
	s := &proxySelector{
		prober: prober, seed: scheduler.Uint64(), demotionEnds: map[string]time.Duration{}, listChanged: listChanged,
		gates: gates,
	}
	s.endpoint = endpoint{
		scheduler: scheduler, lastResponse: scheduler.Now(), examineSilence: s.examineSilentProxy,
		getThreshold: s.getSilenceThreshold,
	}
	return s
}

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
	if s.address == "" {
		// The list may be from a follower, which takes every proxy as up.
		proxies = replaceLiveness(proxies, func(proxy *protocol.Proxy) bool {
			return proxy.Up && !slices.ContainsFunc(s.proxies, func(known *protocol.Proxy) bool {
				return known.Address == proxy.Address && !known.Up
			})
		})
	}
	s.proxies = proxies
	if ranked := s.rankProxies(); s.address != "" && !slices.Contains(ranked, s.address) {
		s.hasFailed = true
		s.startSelection("")
	} else if len(ranked) > 0 && ranked[0] != s.address {
		s.startSelection("")
	}
}

func replaceLiveness(proxies []*protocol.Proxy, isUp func(*protocol.Proxy) bool) (replaced []*protocol.Proxy) {
	for _, proxy := range proxies {
		proxy = proto.CloneOf(proxy)
		proxy.Up, replaced = isUp(proxy), append(replaced, proxy)
	}
	return replaced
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
	results := s.prober.findProxy(candidates)
	winner := results.winner
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.selected)
	s.selected, s.hasFailed, s.lastResponse = nil, false, s.scheduler.Now()
	if s.address == "" && winner != "" {
		for _, gate := range s.gates {
			gate.reset()
		}
	}
	s.moveTo(winner)
	if suspect == winner && results.isBusy {
		s.doublingCount, s.doublingEnd = min(s.doublingCount+1, maxSilenceDoublingCount), s.scheduler.Now()+silenceMemory
	} else {
		s.doublingCount = 0
	}
	// Cancelling a commit that an isolated proxy is about to refuse would make its outcome unknown.
	if suspect != winner && !slices.Contains(results.isolated, suspect) {
		cancelTries(&s.tries, func(address string) bool { return address == suspect })
	}
	if s.isSaved {
		// The next process is spared the wait for those that have not answered.
		failed := candidates
		if index := slices.Index(candidates, winner); index >= 0 {
			failed = candidates[:index]
		}
		s.isSaved, s.proxies = false, replaceLiveness(s.proxies, func(proxy *protocol.Proxy) bool {
			return proxy.Address == winner || proxy.Up && !slices.Contains(failed, proxy.Address)
		})
		s.listChanged.Notify()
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

func (s *proxySelector) getSilenceThreshold() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.scheduler.Now() >= s.doublingEnd {
		s.doublingCount = 0
	}
	return proxySilenceThreshold << s.doublingCount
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
		return s.getSilenceThreshold()
	}
	if s.prober.findProxy([]string{address}).winner != address {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		cancelTries(&s.tries, func(other string) bool { return other == address })
	}
	return proxySilenceThreshold
}
