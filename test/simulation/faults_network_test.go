package simulation

import (
	"cmp"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// applyRule degrades the network for duration, and reports whether that affected a packet.
func (f *fault) applyRule(duration time.Duration, rule *virtual.Rule) bool {
	f.network.Rules = append(f.network.Rules, rule)
	f.holdFault(duration)
	f.network.Rules = removeElement(f.network.Rules, rule)
	return rule.HitCount > 0
}

// applyPartition loses every packet that matches.
func (f *fault) applyPartition(duration time.Duration, matches func(virtual.Packet) bool) bool {
	f.clock.accelerateTicks()
	defer f.clock.accelerateTicks()
	return f.applyRule(duration, &virtual.Rule{LossProbability: 1, Matches: matches})
}

func (f *fault) drawRuleDuration() time.Duration { return f.DrawDuration(5*time.Minute, 4*time.Hour) }

// drawScope returns a filter for all packets, or for those of one host.
func (f *fault) drawScope() func(virtual.Packet) bool {
	name, isGlobal := pickRandom(f.Random, f.listHosts()...).name, f.DrawBool(0.5)
	return func(packet virtual.Packet) bool {
		// A request of the operator that arrived hours late would undo a later one, and the cluster would rightly obey.
		return packet.Source != f.control.Name && (isGlobal || packet.Source == name || packet.Destination == name)
	}
}

// partitionNetwork separates two sets of hosts. Hosts that are in neither set reach both.
func (f *fault) partitionNetwork(isTwoWay bool) bool {
	sides, minority := map[string]int{}, pickRandom(f.Random, -1, 1)
	majorityShare := pickRandom(f.Random, 0.5, 1)
	for _, member := range f.listHosts() {
		if f.DrawBool(majorityShare) {
			sides[member.name] = -minority
		}
	}
	for _, member := range f.pickHosts(f.listHosts(), 1+f.Random.IntN(4)) {
		sides[member.name] = minority
	}
	f.logf("partition sides=%v", sides)
	return f.applyPartition(2*f.drawOutage(), func(packet virtual.Packet) bool {
		source, destination := sides[packet.Source], sides[packet.Destination]
		return source*destination < 0 && (isTwoWay || source < destination)
	})
}

func (f *fault) losePackets() bool {
	return f.applyRule(f.drawRuleDuration(), &virtual.Rule{
		Matches: f.drawScope(), LossProbability: pickRandom(f.Random, 0.02, 0.1, 0.3),
	})
}

func (f *fault) delayPackets() bool {
	return f.applyRule(f.drawRuleDuration(), &virtual.Rule{
		Matches: f.drawScope(), MaxDelay: f.DrawDuration(100*time.Millisecond, 5*time.Hour),
	})
}

func (f *fault) duplicateRequests() bool {
	return f.applyRule(f.drawRuleDuration(), &virtual.Rule{Matches: f.drawScope(), DuplicationProbability: 0.5})
}

// loseMethod stalls one step of a protocol while the others proceed.
func (f *fault) loseMethod() bool {
	method := cmp.Or(f.cause.Method, pickRandom(f.Random, criticalMethods...))
	isResponse := f.DrawBool(0.5)
	isInScope := f.drawScope()
	f.logf("lose method=%s is_response=%t", method.Name, isResponse)
	return f.applyRule(f.drawRuleDuration(), &virtual.Rule{LossProbability: pickRandom(f.Random, 0.7, 1), Matches: func(
		packet virtual.Packet,
	) bool {
		// No node can detect this rule, so an exempt client's requests are exempt also while a proxy forwards them.
		return packet.Method == method && packet.IsResponse == isResponse && isInScope(packet) &&
			packet.Origin != f.network.ExemptHost
	}})
}

// slowMarking lets a mark begin, and then spreads its remaining shards over hours.
func (f *fault) slowMarking() bool {
	f.waitForRequest(protocol.ScanShard.Descriptor, 3*time.Hour)
	return f.applyRule(f.DrawDuration(2*time.Hour, 9*time.Hour), &virtual.Rule{LossProbability: 0.995, Matches: func(
		packet virtual.Packet,
	) bool {
		return packet.Method == protocol.ScanShard.Descriptor && !packet.IsResponse
	}})
}

// slowServerDisk delays the requests that a block server receives, and their responses. Calls of a store take no
// virtual time, so this is how a slow disk appears to others. The server's own heartbeats stay fast.
func (f *fault) slowServerDisk() bool {
	name := pickRandom(f.Random, f.blockServers...).name
	return f.applyRule(f.drawRuleDuration(),
		&virtual.Rule{MaxDelay: f.DrawDuration(time.Second, 2*time.Minute), Matches: func(
			packet virtual.Packet,
		) bool {
			return packet.IsResponse && packet.Source == name || !packet.IsResponse && packet.Destination == name
		}})
}
