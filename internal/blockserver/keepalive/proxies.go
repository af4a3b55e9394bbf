package keepalive

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A proxy that has failed is the last choice for suspensionFactor liveness timeouts.
const suspensionFactor = 10

// Directory lists the proxies, as catalogclient.Client does.
type Directory interface {
	ListProxies() []*protocol.Proxy
	// ListAddresses returns at least one catalog replica, each of which embeds a proxy.
	ListAddresses() []string
	GetLeaderAddress() string
}

// The classes of proxies, in order of preference.
const (
	otherRackClass = iota
	ownRackClass
	followerClass
	leaderClass
)

type candidate struct {
	address, rack string
	class         int
	// weight is a hash of the server and the proxy, so that servers spread evenly and a new proxy takes only its share.
	weight uint64
	// suspensionEnd is 0 for a proxy that is not suspended.
	suspensionEnd time.Duration
}

// proxySelector chooses a server's two proxies. Sender.mutex guards it.
type proxySelector struct {
	directory Directory
	rack      string
	seed      uint64

	suspensionEnds map[string]time.Duration
	// answerTime is the latest time at which a request was sent that the leader has answered.
	answerTime time.Duration
}

func newProxySelector(options Options) proxySelector {
	return proxySelector{
		directory: options.Directory, rack: options.Rack, seed: hashText(options.Name),
		suspensionEnds: map[string]time.Duration{}, answerTime: math.MinInt64,
	}
}

func hashText(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return hash.Sum64()
}

func (s *proxySelector) recordLeaderAnswer(sendTime time.Duration) {
	s.answerTime = max(s.answerTime, sendTime)
}

func (s *proxySelector) hasLeaderAnswerSince(since time.Duration) bool { return s.answerTime >= since }

func (s *proxySelector) suspendAddress(address string, end time.Duration) {
	s.suspensionEnds[address] = end
}

func (s *proxySelector) listCandidates(now time.Duration) []candidate {
	proxies, replicas := s.directory.ListProxies(), s.directory.ListAddresses()
	candidates := make([]candidate, 0, len(proxies)+len(replicas))
	addCandidate := func(address, rack string, class int) {
		if s.suspensionEnds[address] <= now {
			delete(s.suspensionEnds, address)
		}
		weight := rand.NewPCG(s.seed, hashText(address)).Uint64()
		candidates = append(candidates, candidate{address, rack, class, weight, s.suspensionEnds[address]})
	}
	for _, proxy := range proxies {
		if proxy.Rack != "" && proxy.Rack == s.rack {
			addCandidate(proxy.Address, proxy.Rack, ownRackClass)
		} else {
			addCandidate(proxy.Address, proxy.Rack, otherRackClass)
		}
	}
	for _, address := range replicas {
		if address == s.directory.GetLeaderAddress() {
			addCandidate(address, "", leaderClass)
		} else {
			addCandidate(address, "", followerClass)
		}
	}
	return candidates
}

// chooseAddress returns the best proxy for an even sequence. For an odd one it returns the next, if possible in another
// rack.
func (s *proxySelector) chooseAddress(sequence int, now time.Duration) string {
	candidates := s.listCandidates(now)
	compare := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.suspensionEnd, b.suspensionEnd), cmp.Compare(a.class, b.class),
			cmp.Compare(a.weight, b.weight))
	}
	first := slices.MinFunc(candidates, compare)
	candidates = slices.DeleteFunc(candidates, func(other candidate) bool {
		return other.address == first.address || other.suspensionEnd > 0
	})
	if sequence%2 == 0 || len(candidates) == 0 {
		return first.address
	}
	for index, other := range candidates {
		if other.rack != "" && other.rack == first.rack {
			candidates[index].class = max(other.class, ownRackClass)
		}
	}
	return slices.MinFunc(candidates, compare).address
}
