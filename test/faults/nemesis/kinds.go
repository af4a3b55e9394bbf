package nemesis

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
)

// maxAddedServerCount bounds the growth of a cluster, and so its disk use.
const maxAddedServerCount = 2

const segmentPattern = "segments/*.segment"

// The roles from which a kind draws its target. A repeated role is drawn more often, and one that the cluster
// lacks never.
var (
	catalogs     = []string{devcluster.RoleCatalog}
	blockServers = []string{devcluster.RoleBlockServer}
	recorders    = []string{RoleRecorder}
	proxies      = []string{devcluster.RoleProxy}
	servers      = slices.Concat(catalogs, blockServers)
	nodes        = slices.Concat(servers, proxies)
	processes    = slices.Concat(catalogs, servers, recorders, proxies)
)

// kind is a family of faults that a random schedule draws from.
type kind struct {
	name  string
	roles []string
	// draw chooses the parameters. names lists every process.
	draw func(random *rand.Rand, names []string) Fault
	// isDestructive means that the target loses stored data.
	isDestructive bool
	// isLong means that the fault outlasts a lease and the repair delay.
	isLong bool
	// isExclusive means that the fault affects every node, and is alone in its round.
	isExclusive bool
}

var kinds = []kind{
	{name: "kill", roles: nodes, draw: drawConstant(NewCrash(nil))},
	{name: "outage", roles: nodes, draw: drawConstant(NewCrash(nil)), isLong: true},
	{name: "reboot", roles: catalogs, draw: drawConstant(NewCrash(RemoveMarker))},
	{name: "kill-all", roles: catalogs, draw: drawConstant(NewClusterCrash(nil)), isExclusive: true},
	{name: "reboot-all", roles: catalogs, draw: drawConstant(NewClusterCrash(RemoveMarker)), isExclusive: true},
	{name: "pause", roles: nodes, draw: drawConstant(Pause)},
	{name: "slow-cpu", roles: nodes, draw: func(*rand.Rand, []string) Fault { return NewThrottle() }},
	{name: "pause-client", roles: recorders, draw: drawConstant(Pause), isLong: true},
	{name: "empty-disk", roles: servers, draw: drawConstant(NewCrash(EraseDisk)), isDestructive: true},
	{name: "old-disk", roles: servers, draw: drawConstant(OldDisk), isDestructive: true},
	{name: "corrupt-segments", roles: blockServers, draw: drawCorruption(segmentPattern), isDestructive: true},
	{name: "corrupt-running", roles: blockServers, draw: drawRunningCorruption, isDestructive: true},
	{name: "corrupt-log", roles: catalogs, draw: drawCorruption("raft/*.log"), isDestructive: true},
	{name: "lost-index", roles: blockServers, draw: drawConstant(NewCrash(RemoveIndex))},
	{name: "full-disk", roles: servers, draw: drawConstant(FullDisk)},
	{name: "stalled-disk", roles: servers, draw: drawConstant(NewCondition(inject.Process{IsDiskStalled: true}))},
	{name: "slow-disk", roles: servers, draw: drawSlowDisk},
	{name: "stalled-catalog", roles: catalogs, draw: drawConstant(StalledCatalog), isExclusive: true},
	{name: "overload", roles: catalogs, draw: drawOverload, isExclusive: true},
	{name: "partition", roles: processes, draw: drawPartition},
	{name: "one-way-partition", roles: processes, draw: drawOneWayPartition},
	{name: "delay", roles: processes, draw: drawDelay},
	{name: "delayed-partition", roles: recorders, draw: drawConstant(DelayedPartition)},
	{name: "clock-step", roles: processes, draw: drawClockStep},
	{name: "drain", roles: blockServers, draw: drawConstant(Drain)},
	{
		name: "add-server", roles: blockServers, draw: drawConstant(Fault{Begin: addServerWithinLimit, End: clearConditions}),
	},
	{name: "kill-proxies", roles: proxies, draw: drawForProxies(NewCrash(nil)), isExclusive: true},
	{name: "pause-proxies", roles: proxies, draw: drawForProxies(Pause), isExclusive: true},
	{name: "delayed-proxy-kill", roles: proxies, draw: drawConstant(DelayedCrash)},
}

// ListKinds returns the names that Schedule.Kinds accepts.
func ListKinds() (names []string) {
	for _, listed := range kinds {
		names = append(names, listed.name)
	}
	return names
}

func drawConstant(fault Fault) func(*rand.Rand, []string) Fault {
	return func(*rand.Rand, []string) Fault { return fault }
}

func drawForProxies(fault Fault) func(*rand.Rand, []string) Fault {
	return drawConstant(fault.ApplyToRole(devcluster.RoleProxy))
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawCorruption(pattern string) func(*rand.Rand, []string) Fault {
	return func(random *rand.Rand, _ []string) Fault {
		return NewCrash(CorruptFiles(pattern, rand.New(rand.NewPCG(random.Uint64(), 0))))
	}
}

func drawRunningCorruption(random *rand.Rand, _ []string) Fault {
	return NewRunningDamage(CorruptFiles(segmentPattern, rand.New(rand.NewPCG(random.Uint64(), 0))))
}

func drawOverload(*rand.Rand, []string) Fault { return NewOverload() }

func drawSlowDisk(random *rand.Rand, _ []string) Fault {
	return NewCondition(inject.Process{SyncDelay: drawElement[time.Duration](random, 10, 50, 500) * time.Millisecond})
}

func drawDelay(random *rand.Rand, _ []string) Fault {
	return NewCondition(inject.Process{NetworkDelay: drawElement[time.Duration](random, 10, 100, 700) * time.Millisecond})
}

func drawClockStep(random *rand.Rand, _ []string) Fault {
	return NewCondition(inject.Process{ClockOffset: drawElement(random, -48*time.Hour, 48*time.Hour)})
}

// drawPeers returns all of names, which isolates a process, or about half of them, which leaves indirect paths.
func drawPeers(random *rand.Rand, names []string) []string {
	isPartial := random.IntN(2) == 0
	return slices.DeleteFunc(names, func(string) bool { return isPartial && random.IntN(2) == 0 })
}

func drawPartition(random *rand.Rand, names []string) Fault {
	return NewPartition(drawPeers(random, names))
}

func drawOneWayPartition(random *rand.Rand, names []string) Fault {
	peers := drawPeers(random, names)
	return NewCondition(drawElement(random, inject.Process{BlockedSources: peers}, inject.Process{
		BlockedDestinations: peers,
	}))
}

func addServerWithinLimit(ctx context.Context, c *Cluster, _ string) error {
	if len(c.ListNames(blockServers...)) >= c.options.BlockServerCount+maxAddedServerCount {
		return nil
	}
	return c.addBlockServer(ctx)
}
