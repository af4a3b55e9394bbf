package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// The roles of a node at the injection of its permanent fault.
const (
	serverRole   = "server"
	followerRole = "follower"
	leaderRole   = "leader"
	proxyRole    = "proxy"
)

// packetFilter selects the packets that the fault of node affects.
type packetFilter func(node string, packet virtual.Packet) bool

// permanentFault is a fault of one node that the cluster must work around.
type permanentFault struct {
	name, role string
	matches    packetFilter
	// effect has no Matches.
	effect virtual.Rule
	// failingMethod, if set, replaces matches and effect.
	failingMethod *rpc.Descriptor
	// isAlerted means that the status must be unhealthy, with an alert that names the node.
	isAlerted bool
	// isFlapping limits effect to every second period.
	isFlapping bool
	proxyCount int
}

// isAlertedBesideProbes reports whether the status must name the node at some time while new clients publish and read.
// Their reads need not reach it.
func (f permanentFault) isAlertedBesideProbes() bool {
	return f.isAlerted || f.isFlapping ||
		f.failingMethod == protocol.PutBlocks.Descriptor || f.failingMethod == protocol.Commit.Descriptor
}

func listPermanentFaults() (list []permanentFault) {
	loss := virtual.Rule{LossProbability: 1}
	refusal := virtual.Rule{Refusal: errcode.PermissionDenied.Errorf("TLS %w", rpc.ErrHandshakeRefused)}
	addFault := func(added permanentFault, roles ...string) {
		name := added.name
		for _, role := range roles {
			added.name, added.role = role+" "+name, role
			list = append(list, added)
		}
	}
	for _, added := range []permanentFault{
		{name: "without calls to servers", effect: loss, matches: isRequestToServer, isAlerted: true},
		{name: "without incoming calls", effect: loss, matches: isIncomingRequest, isAlerted: true},
		{name: "without large messages", effect: loss, matches: isLargeMessage, isAlerted: true},
		{name: "refusing handshakes", effect: refusal, matches: isIncomingRequest, isAlerted: true},
		{name: "responding slowly", effect: virtual.Rule{MaxDelay: 2 * time.Minute}, matches: isIncomingRequest},
		{name: "flapping", effect: loss, matches: matchPeers(""), isFlapping: true},
	} {
		addFault(added, serverRole, followerRole)
	}
	addFault(permanentFault{name: "without clients", effect: loss, matches: matchPeers("client-")},
		serverRole, followerRole, leaderRole)
	addFault(permanentFault{name: "without servers", effect: loss, matches: matchPeers("server-"), isAlerted: true},
		leaderRole)
	addFault(permanentFault{name: "without large messages", effect: loss, matches: isLargeMessage, isAlerted: true},
		leaderRole)
	addMethodFaults := func(role string, methods ...*rpc.Descriptor) {
		for _, method := range methods {
			addFault(permanentFault{name: "failing " + method.Name, failingMethod: method}, role)
		}
	}
	addMethodFaults(serverRole, protocol.PutBlocks.Descriptor, protocol.ForwardPayload.Descriptor,
		protocol.GetBlock.Descriptor, protocol.ReadNodes.Descriptor, protocol.DeliverChunk.Descriptor,
		protocol.ListPartition.Descriptor, protocol.CopyBlocks.Descriptor)
	addMethodFaults(followerRole, protocol.Lookup.Descriptor, protocol.FoldPatches.Descriptor)
	addMethodFaults(leaderRole, protocol.Commit.Descriptor)

	firstProxyIndex := len(list)
	for _, added := range []permanentFault{
		{name: "without incoming calls", effect: loss, matches: isIncomingRequest},
		{name: "without clients", effect: loss, matches: matchPeers("client-")},
		{name: "without catalog", effect: loss, matches: matchPeers("catalog-")},
		{name: "without servers", effect: loss, matches: matchPeers("server-")},
		{name: "without large messages", effect: loss, matches: isLargeMessage},
		{name: "responding slowly", effect: virtual.Rule{MaxDelay: 2 * time.Minute}, matches: isIncomingRequest},
		{name: "failing Lookup", failingMethod: protocol.Lookup.Descriptor},
	} {
		addFault(added, proxyRole)
	}
	addFault(permanentFault{name: "without proxies", effect: loss, matches: matchPeers(proxyPrefix)},
		serverRole, followerRole, leaderRole)
	for index := firstProxyIndex; index < len(list); index++ {
		list[index].proxyCount = 2
	}
	return list
}

// injectPermanentFault returns the name of the affected node.
func (s *simulation) injectPermanentFault(injected permanentFault, flapPeriod time.Duration) string {
	leader := s.oracle.log.leaders[s.oracle.log.highestTerm]
	follower := catalogAddresses[(slices.Index(catalogAddresses, leader)+1)%len(s.catalogs)]
	node := map[string]string{
		serverRole: "server-1", followerRole: follower, leaderRole: leader, proxyRole: formatProxyName(0),
	}[injected.role]
	s.logf("inject %s on %s", injected.name, node)
	if injected.failingMethod != nil {
		s.failingMethod, s.failingNode = injected.failingMethod, node
		return node
	}
	rule := injected.effect
	rule.Matches = func(packet virtual.Packet) bool {
		return injected.matches(node, packet) && (!injected.isFlapping || s.Now()/flapPeriod%2 == 0)
	}
	s.network.Rules = append(s.network.Rules, &rule)
	return node
}

func (s *simulation) endPermanentFault() { s.network.Rules, s.failingMethod = nil, nil }

func (s *simulation) newMethodFaultWrapper(node string) func(*rpc.Descriptor, rpc.Handler) rpc.Handler {
	return func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if method == s.failingMethod && node == s.failingNode {
				return rpc.Message{}, errcode.Internal.Errorf("injected error")
			}
			return next(ctx, body, payload)
		}
	}
}

// matchPeers selects the packets between the node and the hosts whose names start with prefix.
func matchPeers(prefix string) packetFilter {
	return func(node string, packet virtual.Packet) bool {
		return packet.Source == node && strings.HasPrefix(packet.Destination, prefix) ||
			packet.Destination == node && strings.HasPrefix(packet.Source, prefix)
	}
}

func isIncomingRequest(node string, packet virtual.Packet) bool {
	return packet.Destination == node && !packet.IsResponse
}

func isRequestToServer(node string, packet virtual.Packet) bool {
	return packet.Source == node && !packet.IsResponse && strings.HasPrefix(packet.Destination, "server-")
}

func isLargeMessage(node string, packet virtual.Packet) bool {
	return (packet.Source == node || packet.Destination == node) && packet.Size > 1500
}
