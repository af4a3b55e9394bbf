package nodecheck

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The leader resigns after minSuspectRoundCount rounds with evidence against its link.
	minSuspectRoundCount = 2
	// Each redirect leads to a request to the leader, so more redirects than these mean that clients do not reach it. A
	// host that only polls the status must not outweigh the clients that cannot work.
	maxRedirectsPerRequest, extraRedirectsPerEssentialRequest = 2, 8
	// clientFaultTimeout bounds the effect of that evidence, because no client may call a follower to refute it.
	clientFaultTimeout = 10 * time.Minute
	// A leader that sheds minOverloadRefusalCount requests in a round ignores all evidence for overloadTimeout. Its load
	// also makes checks time out and clients turn to followers, and would follow the leadership.
	minOverloadRefusalCount = 10
	overloadTimeout         = 10 * time.Second
)

// ClientCounters count the requests of users to one node.
type ClientCounters struct {
	requestCount, essentialCount, redirectCount atomic.Uint64
	// shedCount counts the requests that were refused as overloaded since the leader's last round.
	shedCount atomic.Uint64
	// faultDeadline is the scheduler time until which clients are presumed not to reach the node, or 0.
	faultDeadline atomic.Int64
	// pendingCount is the number of requests that are being received, executed or answered.
	pendingCount atomic.Int64
	hosts        hostTable
}

// AddPendingRequests is transport.ServerOptions.AddPendingRequests.
func (c *ClientCounters) AddPendingRequests(ctx context.Context, difference int64) {
	c.pendingCount.Add(difference)
	c.hosts.recordRequest(feature.GetCaller(ctx).Host).pendingCount.Add(difference)
}

// recordCheck counts each pending request again, because its client keeps asking the followers who leads.
func (c *ClientCounters) recordCheck(now time.Duration) {
	const pendingWeight = 2
	weight := pendingWeight * uint64(c.pendingCount.Load())
	c.requestCount.Add(weight)
	c.essentialCount.Add(weight)
	c.hosts.checkTime.Store(int64(now))
}

// WrapHandler is an argument of rpc.Mux.Wrap.
func (c *ClientCounters) WrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	isEssential := protocol.IsEssential(method)
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		// A request that a follower has forwarded does not show that its client reaches this replica.
		if sender, _ := rpc.GetProxy(ctx); rpc.GetPeer(ctx).Role == rpc.RoleServer || sender.Kind == rpc.KindCatalog {
			return next(ctx, body, payload)
		}
		c.requestCount.Add(1)
		host := c.hosts.recordRequest(feature.GetCaller(ctx).Host)
		if isEssential {
			c.essentialCount.Add(1)
			c.faultDeadline.Store(0)
		}
		c.AddPendingRequests(ctx, 1)
		defer c.AddPendingRequests(ctx, -1)
		response, err := next(ctx, body, payload)
		if errors.Is(err, errcode.NotLeader) || method == protocol.CallLeader.Descriptor {
			c.redirectCount.Add(1)
			c.hosts.recordRedirect(host)
		} else if errors.Is(err, errcode.Overloaded) {
			c.shedCount.Add(1)
		}
		return response, err
	}
}

// linkEvidence counts the rounds of one term in which block servers, and clients, seemed cut off from the leader.
type linkEvidence struct {
	serverRoundCount, clientRoundCount int
	// isUnreachable is this round's result of isUnreachableByReplicas.
	isUnreachable bool
	// isOverloaded lasts until overloadEndTime.
	isOverloaded    bool
	overloadEndTime time.Duration
}

func (e *linkEvidence) updateOverload(shedCount uint64, now time.Duration) {
	if shedCount >= minOverloadRefusalCount {
		e.isOverloaded, e.overloadEndTime = true, now+overloadTimeout
	}
	if e.isOverloaded = e.isOverloaded && now < e.overloadEndTime; e.isOverloaded {
		e.serverRoundCount, e.clientRoundCount = 0, 0
	}
}

// isUnreachableByReplicas reports whether this leader keeps failing its own check, and every follower that passes its
// check fails to ping it. The first alone may only mean that a machine cannot call its own address.
func (s *Service) isUnreachableByReplicas(ctx context.Context, nodes []*protocol.NodeStatus) (isUnreachable bool) {
	ownAddress := s.findOwnAddress(nodes)
	if own := s.getResult(ownAddress); !own.isSilent() || own.failureCount < minFailureCount {
		return false
	}
	for _, node := range nodes {
		if node.Role != catalogRole || !node.Up || s.getResult(node.Address).err != nil {
			continue
		}
		if response, err := s.callNode(ctx, node.Address, []string{ownAddress}); err == nil {
			if isUnreachable = len(response.PeerErrors) > 0; !isUnreachable {
				break
			}
		}
	}
	return isUnreachable
}

// listUnfitReplicas returns the addresses of the catalog replicas that should not lead, after one more round.
func (s *Service) listUnfitReplicas(nodes []*protocol.NodeStatus, evidence *linkEvidence) (addresses []string) {
	ownAddress := s.findOwnAddress(nodes)
	own := s.getResult(ownAddress)
	var followers []result
	for _, node := range nodes {
		if latest := s.getResult(node.Address); node.Role == catalogRole && node.Up && node.Address != ownAddress {
			if followers = append(followers, latest); latest.countExtraErrors(own) >= minPeerErrorCount ||
				latest.response.GetIsUnreachableByClients() {
				addresses = append(addresses, node.Address)
			}
		}
	}
	var surveyed []string
	if verdict := s.surveyVerdict.Swap(nil); verdict != nil {
		surveyed = *verdict
	}
	evidence.addRound(own, followers)
	evidence.updateOverload(s.Clients.shedCount.Swap(0), s.options.Scheduler.Now())
	switch {
	case evidence.isOverloaded:
	case evidence.clientRoundCount >= minSuspectRoundCount || s.Clients.hosts.areMostCutOff(followers):
		evidence.clientRoundCount = 0
		s.Clients.faultDeadline.Store(int64(s.options.Scheduler.Now() + clientFaultTimeout))
		s.logUnfitness("clients reach only its followers")
		return slices.Concat(addresses, surveyed, []string{ownAddress})
	case evidence.serverRoundCount >= minSuspectRoundCount:
		s.logUnfitness("its checks of other nodes fail")
		return slices.Concat(addresses, surveyed, []string{ownAddress})
	case evidence.isUnreachable:
		s.logUnfitness("no replica can call it")
		addresses = slices.Concat(addresses, surveyed, []string{ownAddress})
	case len(surveyed) > 0:
		s.logUnfitness("a follower reaches more block servers")
		addresses = append(addresses, surveyed...)
	}
	// The leader's link works, so a lost check is the follower's fault.
	for _, node := range nodes {
		if latest := s.getResult(node.Address); node.Role == catalogRole && (latest.response.GetMethodFault() != "" ||
			node.Address != ownAddress && latest.isSilent()) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (s *Service) logUnfitness(reason string) {
	s.options.Logger.Warn("this catalog replica should not lead", "reason", reason)
}

func (s *Service) findOwnAddress(nodes []*protocol.NodeStatus) string {
	for _, node := range nodes {
		if node.Role == catalogRole && node.Name == s.options.Name {
			return node.Address
		}
	}
	return ""
}

// countExtraErrors returns the number of block servers that answered other, and not r.
func (r result) countExtraErrors(other result) (count int) {
	for address := range r.response.GetPeerErrors() {
		if other.response.GetPeerErrors()[address] == "" {
			count++
		}
	}
	return count
}

// addRound compares replicas that have pinged the same block servers.
func (e *linkEvidence) addRound(own result, followers []result) {
	var redirectCount uint64
	isRefuted, haveAllTimedOut := true, true
	for _, follower := range followers {
		redirectCount += follower.newRedirectCount
		reachesServers := follower.err == nil && follower.failureCount == 0
		// The follower is up, so small messages reach it.
		losesLargeMessages := follower.isSilent()
		haveAllTimedOut = haveAllTimedOut && errors.Is(follower.err, errcode.NoResponse)
		isRefuted = isRefuted && !reachesServers && !losesLargeMessages
	}
	hasPeerErrors := len(own.response.GetPeerErrors()) >= minPeerErrorCount
	// Behind a proxy or a load balancer, the leader's check of itself also crosses its link.
	hasLostEveryCheck := own.isSilent() && haveAllTimedOut
	if e.serverRoundCount++; isRefuted || !hasPeerErrors && !hasLostEveryCheck {
		e.serverRoundCount = 0
	} else if hasPeerErrors && haveAllTimedOut && len(followers) > 1 {
		// Nothing has been committed for checkTimeout, so a second round would only prolong the outage.
		e.serverRoundCount = minSuspectRoundCount
	}
	limit := maxRedirectsPerRequest*own.newRequestCount + extraRedirectsPerEssentialRequest*own.newEssentialCount
	if own.hasCounts && redirectCount > limit {
		e.clientRoundCount++
	} else if !own.hasCounts || own.newRequestCount > 0 {
		e.clientRoundCount = 0
	}
}
