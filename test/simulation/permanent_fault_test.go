package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// faultyServer has the fault of a run of TestPermanentFault.
const faultyServer = "server-1"

// permanentFault is never undone.
type permanentFault struct {
	name string
	rule virtual.Rule
	// isAlerted means that the status must be unhealthy, with an alert that names faultyServer.
	isAlerted bool
	// isFlapping limits rule to every second period of 20 minutes.
	isFlapping bool
	// leaderPeerPrefix, if set, replaces rule: the leader is cut off from the hosts whose names have this prefix.
	leaderPeerPrefix string
}

var permanentFaults = []permanentFault{
	{name: "no calls to peers", isAlerted: true, rule: newLossRule(func(packet virtual.Packet) bool {
		return packet.Source == faultyServer && !packet.IsResponse && strings.HasPrefix(packet.Destination, "server-")
	})},
	{name: "no incoming calls", isAlerted: true, rule: newLossRule(isIncomingRequest)},
	{name: "lost large messages", isAlerted: true, rule: newLossRule(func(packet virtual.Packet) bool {
		return involvesFaultyServer(packet) && packet.Size > 1500
	})},
	{name: "refused handshakes", isAlerted: true, rule: virtual.Rule{
		Matches: isIncomingRequest, Refusal: errcode.PermissionDenied.Errorf("TLS %w", rpc.ErrHandshakeRefused),
	}},
	{name: "no calls from clients", rule: newLossRule(func(packet virtual.Packet) bool {
		return isIncomingRequest(packet) && strings.HasPrefix(packet.Source, "client")
	})},
	{name: "slow responses", rule: virtual.Rule{Matches: isIncomingRequest, MaxDelay: 2 * time.Minute}},
	{name: "flapping", isFlapping: true, rule: newLossRule(involvesFaultyServer)},
	{name: "leader without block servers", leaderPeerPrefix: "server-"},
	{name: "leader without clients", leaderPeerPrefix: "client-"},
	newMethodFault(protocol.PutBlocks.Descriptor),
	newMethodFault(protocol.GetBlock.Descriptor),
	newMethodFault(protocol.ReadNodes.Descriptor),
	newMethodFault(protocol.DeliverChunk.Descriptor),
	newMethodFault(protocol.ListPartition.Descriptor),
	newMethodFault(protocol.CopyBlocks.Descriptor),
}

func involvesFaultyServer(packet virtual.Packet) bool {
	return packet.Source == faultyServer || packet.Destination == faultyServer
}

func isIncomingRequest(packet virtual.Packet) bool {
	return packet.Destination == faultyServer && !packet.IsResponse
}

func newLossRule(matches func(virtual.Packet) bool) virtual.Rule {
	return virtual.Rule{Matches: matches, LossProbability: 1}
}

func newMethodFault(method *rpc.Descriptor) permanentFault {
	return permanentFault{name: "error from " + method.Name, rule: virtual.Rule{
		Matches: func(packet virtual.Packet) bool { return isIncomingRequest(packet) && packet.Method == method },
		Refusal: errcode.Internal.Errorf("injected error"),
	}}
}

// TestPermanentFault requires that publishing, reclamation and repair continue beside a fault that never ends.
func TestPermanentFault(t *testing.T) {
	for _, injected := range permanentFaults {
		for seed := *firstSeed; seed <= *firstSeed+*seedCount/uint64(len(permanentFaults)); seed++ {
			t.Run(fmt.Sprint(injected.name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(seed, getLogOutput())
				// With one version in each shard, every server marks in every cycle, as in a large cluster.
				s.maxShardVersions, s.faultDeadline = 1, 6*time.Hour
				s.initialLevel, s.foundingCatalogCount = feature.SupportedLevel, 3
				run, err := s.runScenario(func() { s.runWithPermanentFault(injected) })
				require.NoError(t, err)
				require.Positive(t, run.eventCounts[eventBlockFreed])
			})
		}
	}
}

func (s *simulation) runWithPermanentFault(injected permanentFault) {
	s.startCluster(6)
	rule := injected.rule
	rule.Matches = func(packet virtual.Packet) bool {
		return injected.rule.Matches(packet) && (!injected.isFlapping || s.Now()/(20*time.Minute)%2 == 0)
	}
	sched.RunAll(context.Background(), s.control, s.runWorkload, func(context.Context) {
		s.control.Sleep(s.DrawDuration(time.Hour, 2*time.Hour))
		if injected.leaderPeerPrefix != "" {
			rule = s.newLeaderRule(injected.leaderPeerPrefix)
		}
		s.network.Rules = append(s.network.Rules, &rule)
		s.control.Sleep(s.DrawDuration(time.Second, time.Hour))
		damaged := s.blockServers[2+s.Random.IntN(4)]
		s.oracle.storage.beginDamage(damaged.name)
		(&fault{simulation: s}).emptyDisk(damaged)
	})
	s.checkRecovery(func() error { return s.findDivergenceBesideFault(injected) })
}

func (s *simulation) newLeaderRule(peerPrefix string) virtual.Rule {
	leader := mustSucceed(catalogclient.Call(context.Background(), s.operator, protocol.GetStatus, nil)).Leader
	return newLossRule(func(packet virtual.Packet) bool {
		return packet.Source == leader && strings.HasPrefix(packet.Destination, peerPrefix) ||
			packet.Destination == leader && strings.HasPrefix(packet.Source, peerPrefix)
	})
}

// findDivergenceBesideFault returns nil if every block is repaired and only faultyServer stores garbage.
func (s *simulation) findDivergenceBesideFault(injected permanentFault) error {
	storage := s.oracle.storage
	status, err := catalogclient.Call(context.Background(), s.operator, protocol.GetStatus, &protocol.Empty{})
	if err != nil {
		return err
	}
	isNamed := slices.ContainsFunc(status.Alerts, func(alert *protocol.Alert) bool {
		return strings.Contains(alert.Message, faultyServer)
	})
	if injected.isAlerted && (status.Healthy || !isNamed) {
		s.Failf("the status does not report the fault of %s: %v", faultyServer, status)
	}
	reachable := storage.listReachableKeys()
	for key := range reachable {
		if holders := storage.listHolders(key); len(holders) < block.ReplicaCount {
			if status.Healthy {
				s.Failf("the status is healthy, and reachable block %s is on %v", key, holders)
			}
			return fmt.Errorf("reachable block %s is on %v", key, holders)
		}
	}
	return storage.findGarbage(reachable, faultyServer)
}
