package simulation

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// The states that a campaign of TestCollector must reach.
const (
	eventPurgeDeferred   = "a cycle defers a family"
	eventGarbageDeferred = "only deferred garbage remains"
	eventOlderSince      = "a cycle follows an S before the previous cycle"
	eventSkipRecorded    = "a mark skips a family"
	eventCycleAbandoned  = "a cycle is abandoned"
)

var collectorEvents = []string{
	eventPurgeDeferred, eventGarbageDeferred, eventOlderSince, eventSkipRecorded, eventCycleAbandoned,
}

// garbageOracle compares the stores with the blocks that the unpurged versions reach, by its own copy of the trees.
type garbageOracle struct {
	*collectorRun
	nodes map[block.Pointer]tree.Node
	// treeKeys caches the walks by root. It has every tree that has been a version.
	treeKeys map[block.Pointer][]block.Key
	// versionsByFamily has every version that has existed.
	versionsByFamily map[block.FamilyID]map[uint64]bool
	// deferredFamilies were named by a plan since the last check of the reclamation.
	deferredFamilies map[block.FamilyID]bool
	lastCycle        uint64
}

func newGarbageOracle(run *collectorRun) *garbageOracle {
	return &garbageOracle{
		collectorRun: run, nodes: map[block.Pointer]tree.Node{}, treeKeys: map[block.Pointer][]block.Key{},
		versionsByFamily: map[block.FamilyID]map[uint64]bool{}, deferredFamilies: map[block.FamilyID]bool{},
	}
}

// LoadNode implements tree.Loader.
func (o *garbageOracle) LoadNode(_ context.Context, _ block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	return o.nodes[pointer], nil
}

// observeCommand follows a log entry of the collector that was not refused.
func (o *garbageOracle) observeCommand(command []byte) {
	switch body := command[1:]; command[0] {
	case commandBeginCycle:
		begin := decodeMessage[gcpb.BeginCycle](body)
		o.lastCycle = begin.Id.Number
		o.countEventIf(begin.OldestSweptCycle > 0 && begin.OldestSweptCycle+1 < o.lastCycle, eventOlderSince)
	case commandPlanCycle:
		for _, family := range decodeMessage[gcpb.PlanCycle](body).DeferredFamilies {
			o.deferredFamilies[block.FamilyID(family)] = true
			o.countEvent(eventPurgeDeferred)
			if count := len(o.versionsByFamily[block.FamilyID(family)]); count <= o.maxShardVersions {
				o.Failf("cycle=%d defers family=%d, which has had only %d versions", o.lastCycle, family, count)
			}
		}
	case commandRecordShard:
		o.countEventIf(len(decodeMessage[gcpb.RecordShard](body).Skipped) > 0, eventSkipRecorded)
	case commandAbandonCycle:
		o.countEvent(eventCycleAbandoned)
	}
}

// listLiveKeys returns the blocks of the unpurged versions and of the open transactions.
func (o *garbageOracle) listLiveKeys() map[block.Key]bool {
	live := map[block.Key]bool{}
	o.readState(func(reader state.Reader) {
		var keys []block.Key
		for _, version := range listUnpurgedVersions(reader) {
			keys = append(keys, o.recordVersion(version)...)
		}
		for _, open := range o.uploads {
			if !namespace.GetFrontier(reader).Contains(open.keys[0].Transaction) {
				keys = append(keys, open.keys...)
			}
		}
		for _, key := range keys {
			live[key] = true
		}
	})
	return live
}

// recordVersion returns the blocks of version.
func (o *garbageOracle) recordVersion(version namespace.VersionRoot) []block.Key {
	if o.versionsByFamily[version.Family] == nil {
		o.versionsByFamily[version.Family] = map[uint64]bool{}
	}
	o.versionsByFamily[version.Family][version.Version] = true
	root := mustSucceed(tree.DecodeRoot(version.Root))
	if o.treeKeys[root.Pointer] == nil {
		panicOnError(tree.Tree{Root: root, Loader: o}.Walk(adminContext, func(visible block.Range, _ int) (bool, error) {
			o.treeKeys[root.Pointer] = append(o.treeKeys[root.Pointer], block.Key{Family: root.Family, ID: visible.ID})
			return true, nil
		}))
	}
	return o.treeKeys[root.Pointer]
}

// listRows returns whether each row of server has its block.
func (s *collectorServer) listRows() map[block.Key]bool {
	rows := map[block.Key]bool{}
	for _, replica := range s.store.ListReplicas() {
		for _, row := range mustSucceed(s.store.ListRows(replica.Partition, store.AllRows, block.Key{}, math.MaxInt)).Rows {
			rows[row.Key] = !row.IsMissing
		}
	}
	return rows
}

// checkLiveBlocks follows each sweep of one of server's replicas.
func (o *garbageOracle) checkLiveBlocks(server *collectorServer) {
	rows := server.listRows()
	for _, key := range slices.SortedFunc(maps.Keys(o.listLiveKeys()), block.Key.Compare) {
		if !rows[key] && slices.Contains(o.listMembers(key.Partition), server) {
			o.Failf("%s has freed live block %s", server.name, key)
		}
	}
}

// checkReclamation runs without commits, and requests no cycle. Once every purge has been followed by a
// cycle, only purged versions of deferred families may have garbage. Six cycles after the first one, nothing may.
func (o *garbageOracle) checkReclamation() {
	const purgeDelay, maxDeferringCycles = 7 * time.Second, 5
	o.control.Sleep(purgeDelay)
	// A delayed message of the faults may still affect the next cycle.
	cycle := o.lastCycle + 2
	o.waitForSweep(cycle, o.servers)
	wasCommitted := map[block.Key]bool{}
	for _, keys := range o.treeKeys {
		for _, key := range keys {
			wasCommitted[key] = true
		}
	}
	garbage := o.listGarbage()
	for _, key := range garbage {
		if !o.deferredFamilies[key.Family] || !wasCommitted[key] {
			o.Failf("cycle=%d has left garbage block %s, which is no deferred purge", cycle, key)
		}
	}
	if o.countEventIf(len(garbage) > 0, eventGarbageDeferred); len(garbage) == 0 {
		return
	}
	cycle += maxDeferringCycles
	if o.DrawBool(0.5) {
		// This server misses the complete cycle, so a later one must mark the deferred families again.
		lagging := o.pickServer()
		o.network.Rules = []*virtual.Rule{{Refusal: errcode.Unreachable, Matches: func(packet virtual.Packet) bool {
			return packet.Method == protocol.DeliverChunk.Descriptor && packet.Destination == lagging.name
		}}}
		o.waitForSweep(cycle, removeElement(slices.Clone(o.servers), lagging))
		o.network.Rules, cycle = nil, o.lastCycle+1
	}
	o.waitForSweep(cycle, o.servers)
	if garbage = o.listGarbage(); len(garbage) > 0 {
		o.Failf("cycle=%d has left deferred garbage block %s", cycle, garbage[0])
	}
}

// waitForSweep returns once each replica of servers has swept cycle or a later one.
func (o *garbageOracle) waitForSweep(cycle uint64, servers []*collectorServer) {
	isBehind := func(server *collectorServer) bool {
		return slices.ContainsFunc(server.store.ListReplicas(), func(replica store.Replica) bool {
			return replica.SweepState.Cycle < cycle
		})
	}
	for deadline := o.Now() + 5*time.Minute; slices.ContainsFunc(servers, isBehind); o.control.Sleep(time.Second) {
		if o.Now() > deadline {
			status, err := catalogclient.Call(adminContext, o.operator, protocol.GetGCStatus, &protocol.Empty{})
			o.Failf("cycle=%d is not swept 5 minutes after the last fault: status=%v error=%v", cycle, status, err)
		}
	}
}

func (o *garbageOracle) listGarbage() (garbage []block.Key) {
	live := o.listLiveKeys()
	for _, server := range o.servers {
		o.checkLiveBlocks(server)
		garbage = slices.AppendSeq(garbage, maps.Keys(server.listRows()))
	}
	slices.SortFunc(garbage, block.Key.Compare)
	return slices.DeleteFunc(garbage, func(key block.Key) bool { return live[key] })
}
