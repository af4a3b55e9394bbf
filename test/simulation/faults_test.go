package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// fault is one injection, in its own task of the control process. Faults overlap.
type fault struct {
	*simulation
	// cause is the request that triggered the fault, if any. Its endpoints are the preferred targets.
	cause virtual.Packet
}

// faults undo themselves before they return, and report whether they had an effect.
var faults = []action[func(*fault) bool]{
	{"crash of a block server", 6, func(f *fault) bool {
		return f.crashHosts(f.pickHosts(f.listServerHosts(), 1), f.drawOutage())
	}},
	{"kill of a catalog replica", 2, (*fault).killCatalog},
	{"crash of a catalog replica", 2, func(f *fault) bool {
		return f.crashHosts(f.pickHosts(f.listCatalogHosts(), 1), f.drawOutage())
	}},
	{"crash of a client", 1, func(f *fault) bool {
		return f.crashHosts(f.pickHosts(f.listClientHosts(), 1), time.Second)
	}},
	{"crash of a catalog majority", 1, func(f *fault) bool {
		return f.crashHosts(f.pickHosts(f.listCatalogHosts(), 2), f.drawOutage())
	}},
	{"power loss of all servers", 1, (*fault).crashAllServers},
	{"2-hour outage", 2, func(f *fault) bool { return f.crashServerFor(2 * time.Hour) }},
	{"outage past repair_delay", 2, func(f *fault) bool {
		return f.crashServerFor(f.DrawDuration(3*time.Hour, 10*time.Hour))
	}},
	{"crash at a segment or spool write", 4, func(f *fault) bool { return f.crashAtOperation(storetest.Sync) }},
	{"crash at a deallocation", 2, func(f *fault) bool {
		return f.crashAtOperation(pickRandom(f.Random, storetest.Punch, storetest.Remove))
	}},
	{"crash at an index flush", 3, func(f *fault) bool { return f.crashAtOperation(indexFlush) }},
	{"pause of a block server", 3, func(f *fault) bool { return f.pauseHost(f.listServerHosts(), 3*f.drawOutage()) }},
	{"pause of a catalog replica", 3, func(f *fault) bool { return f.pauseHost(f.listCatalogHosts(), f.drawOutage()) }},
	{"pause of a client", 3, func(f *fault) bool {
		return f.pauseHost(f.listClientHosts(), f.DrawDuration(10*time.Minute, 16*time.Hour))
	}},
	{"leader change", 4, (*fault).transferLeadership},
	{"clock step", 2, (*fault).stepClock},
	{"two-way partition", 3, func(f *fault) bool { return f.partitionNetwork(true) }},
	{"one-way partition", 3, func(f *fault) bool { return f.partitionNetwork(false) }},
	{"packet loss", 2, (*fault).losePackets},
	{"loss of one method", 6, (*fault).loseMethod},
	{"packet delay", 3, (*fault).delayPackets},
	{"request duplication", 3, (*fault).duplicateRequests},
	{"slow mark", 1, (*fault).slowMarking},
	{"slow block server disk", 2, (*fault).slowServerDisk},
	{"slow catalog disk", 1, (*fault).slowCatalogDisks},
	{"full disk", 2, (*fault).fillDisk},
	{"failed fsync", 1, (*fault).failSync},
	{"transient read errors", 3, (*fault).failReads},
	{"hung system calls", 2, (*fault).hangSystemCalls},
	{"corruption", 2, newDamageFault((*fault).corruptDisk)},
	{"old disk", 2, newDamageFault((*fault).restoreOldDisk)},
	{"empty disk", 2, newDamageFault((*fault).emptyDisk)},
	{"lost index", 2, newDamageFault((*fault).deleteIndex)},
	{"destroyed server", 1, newDamageFault((*fault).destroyServer)},
	{"added server", 1, (*fault).addServer},
	{"drained server", 1, func(f *fault) bool { return f.retireServer(protocol.ServerState_SERVER_STATE_DRAINING) }},
	{"removed server", 1, func(f *fault) bool { return f.retireServer(protocol.ServerState_SERVER_STATE_REMOVED) }},
	{"requested cycle", 2, (*fault).requestCycle},
}

// catalogFaults are enabled together, because a recovery is hardest after a change of the membership.
var catalogFaults = []action[func(*fault) bool]{
	{"resized catalog", 2, (*fault).resizeCatalog},
	{"old or empty catalog disks", 5, (*fault).damageCatalogDisks},
	{"replaced catalog machine", 1, (*fault).replaceCatalogMachine},
}

// criticalMethods are the steps of commits, collection and repair. They trigger faults, and are lost selectively.
var criticalMethods = []*rpc.Descriptor{
	protocol.PutBlocks.Descriptor, protocol.Commit.Descriptor, protocol.Merge.Descriptor, protocol.Lookup.Descriptor,
	protocol.RenewLease.Descriptor, protocol.ScanShard.Descriptor, protocol.ReadNodes.Descriptor,
	protocol.DeliverChunk.Descriptor, protocol.ReservePut.Descriptor, protocol.ForwardPayload.Descriptor,
	protocol.GetRelayedBlock.Descriptor, protocol.SetLocks.Descriptor,
	protocol.GetSweepPlan.Descriptor, protocol.ListPartition.Descriptor, protocol.CopyBlocks.Descriptor,
}

// injectFaults returns once every fault has been undone. Each seed uses its own subset and rate of faults, because
// some bugs need much of one fault and others need the absence of one.
func (s *simulation) injectFaults(ctx context.Context) {
	var enabled []action[func(*fault) bool]
	for _, index := range s.Random.Perm(len(faults))[:len(faults)/pickRandom(s.Random, 1, 2, 4)] {
		enabled = append(enabled, faults[index])
	}
	meanGap, hasCatalogFaults := s.DrawDuration(8*time.Minute, 45*time.Minute), s.DrawBool(0.5)
	sched.RunAll(ctx, s.control, func(context.Context) { s.injectSeries(enabled, meanGap) }, func(context.Context) {
		if hasCatalogFaults {
			s.injectSeries(catalogFaults, s.DrawDuration(15*time.Minute, time.Hour))
		}
	}, func(context.Context) {
		if s.initialProxyCount > 0 && s.DrawBool(0.8) {
			s.injectSeries(proxyFaults, s.DrawDuration(15*time.Minute, 2*time.Hour))
		}
	})
}

func (s *simulation) injectSeries(enabled []action[func(*fault) bool], meanGap time.Duration) {
	group := sched.NewGroup(s.control, 0)
	for s.Now() < s.faultDeadline {
		group.Go(func() error {
			s.injectFault(pickAction(s.Random, enabled))
			return nil
		})
		s.sleepWithinFaultPhase(s.control, time.Duration(s.Random.ExpFloat64()*float64(meanGap)))
	}
	panicOnError(group.Wait())
}

func (s *simulation) injectFault(chosen action[func(*fault) bool]) {
	injected := &fault{simulation: s}
	if s.DrawBool(0.7) {
		injected.cause = s.waitForRequest(pickRandom(s.Random, criticalMethods...), 2*time.Hour)
		s.control.Sleep(s.network.DrawLatency() * time.Duration(s.Random.IntN(4)))
	}
	if s.Now() < s.faultDeadline {
		s.logf("inject %s", chosen.name)
		s.countEventIf(chosen.run(injected), faultPrefix+chosen.name)
	}
}

// holdFault waits until the fault is to be undone.
func (f *fault) holdFault(duration time.Duration) { f.sleepWithinFaultPhase(f.control, duration) }

func (f *fault) drawOutage() time.Duration {
	return f.DrawDuration(pickRandom(f.Random, 10*time.Millisecond, time.Minute), 2*time.Hour)
}

func (s *simulation) listServerHosts() (hosts []*host) {
	for _, server := range s.blockServers {
		hosts = append(hosts, &server.host)
	}
	return hosts
}

func (s *simulation) listClientHosts() (hosts []*host) {
	for _, workstation := range s.clients {
		hosts = append(hosts, &workstation.host)
	}
	return hosts
}

func (s *simulation) listHosts() []*host {
	return slices.Concat(s.listCatalogHosts(), s.listServerHosts(), s.listClientHosts(), s.proxies)
}

// pickHosts returns up to count of the candidates that no other fault has reserved.
func (f *fault) pickHosts(candidates []*host, count int) []*host {
	var picked []*host
	for _, index := range f.Random.Perm(len(candidates)) {
		switch candidate := candidates[index]; {
		case candidate.isReserved:
		case candidate.name == f.cause.Source || candidate.name == f.cause.Destination:
			picked = slices.Insert(picked, 0, candidate)
		default:
			picked = append(picked, candidate)
		}
	}
	return picked[:min(count, len(picked))]
}

// reserveServer runs inject with exclusive control of a block server. A server that inject leaves down stays reserved.
func (f *fault) reserveServer(inject func(*blockServer) bool) bool {
	hosts := f.listServerHosts()
	picked := f.pickHosts(hosts, 1)
	if len(picked) == 0 {
		return false
	}
	server := f.blockServers[slices.Index(hosts, picked[0])]
	f.logf("reserve %s", server.name)
	server.isReserved = true
	defer func() { server.isReserved = !server.process.IsRunning() }()
	return inject(server)
}

func (f *fault) crashHosts(targets []*host, downtime time.Duration) bool {
	return f.restartHosts(targets, (*host).cutPower, downtime)
}

func (f *fault) restartHosts(targets []*host, stopHost func(*host), downtime time.Duration) bool {
	for _, target := range targets {
		target.isReserved = true
		stopHost(target)
	}
	f.holdFault(downtime)
	for _, target := range targets {
		target.startProcess()
		target.isReserved = false
		f.holdFault(f.DrawDuration(time.Millisecond, 10*time.Minute))
	}
	return len(targets) > 0
}

func (f *fault) crashAllServers() bool {
	hosts := slices.Concat(f.listCatalogHosts(), f.listServerHosts(), f.proxies)
	return f.crashHosts(f.pickHosts(hosts, len(hosts)), f.drawOutage())
}

func (f *fault) crashServerFor(downtime time.Duration) bool {
	return f.Now()+downtime < f.faultDeadline && f.crashHosts(f.pickHosts(f.listServerHosts(), 1), downtime)
}

func (f *fault) pauseHost(candidates []*host, duration time.Duration) bool {
	targets := f.pickHosts(candidates, 1)
	for _, target := range targets {
		target.isReserved = true
		target.setPaused(true)
		f.holdFault(duration)
		target.setPaused(false)
		target.isReserved = false
	}
	return len(targets) > 0
}

func (f *fault) stepClock() bool {
	step := f.DrawDuration(time.Second, 1000*time.Hour)
	pickRandom(f.Random, f.listHosts()...).process.StepWallClock(pickRandom(f.Random, step, -step))
	return true
}
