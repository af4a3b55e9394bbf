package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The tables of the cluster map. docs/internals/formats/cluster-map.md describes their keys.
var (
	serverTable            = state.NewTable[placementpb.Server](96)
	storeTable             = state.NewTable[placementpb.Store](97)
	partitionTable         = state.NewTable[placementpb.Partition](98)
	storePartitionTable    = state.NewTable[protocol.Empty](99)
	changeTable            = state.NewTable[placementpb.Change](100)
	initialSweepStateTable = state.NewTable[protocol.InitialSweepState](101)
	mapVersionCounter      = state.NewCounter(102)
	partitionCounter       = state.NewCounter(103)
)

func newServerKey(name string) state.Key { return state.NewKey().AppendText(name) }

func getServer(reader state.Reader, name string) *placementpb.Server {
	return serverTable.Get(reader, newServerKey(name))
}

func getPartition(reader state.Reader, id uint32) *placementpb.Partition {
	return partitionTable.Get(reader, state.NewKey(uint64(id)))
}

// recordChange moves a row's entry in changeTable from oldVersion to a new map version, which it returns.
func recordChange(tx *state.Tx, oldVersion uint64, change *placementpb.Change) uint64 {
	if oldVersion != 0 {
		changeTable.Delete(tx, state.NewKey(oldVersion))
	}
	version := mapVersionCounter.Increment(tx)
	changeTable.Put(tx, state.NewKey(version), change)
	return version
}

func putServer(tx *state.Tx, server *placementpb.Server) {
	name := server.Registration.Name
	server.Version = recordChange(tx, server.Version, &placementpb.Change{Row: &placementpb.Change_Server{Server: name}})
	serverTable.Put(tx, newServerKey(name), server)
}

// putPartition writes partition, which listed oldStores before.
func putPartition(tx *state.Tx, partition *placementpb.Partition, oldStores []uint64) {
	id, stores := uint64(partition.Id), listStores(partition)
	for _, store := range oldStores {
		if !slices.Contains(stores, store) {
			storePartitionTable.Delete(tx, state.NewKey(store, id))
		}
	}
	for _, store := range stores {
		if !slices.Contains(oldStores, store) {
			storePartitionTable.Put(tx, state.NewKey(store, id), &protocol.Empty{})
		}
	}
	partition.Version = recordChange(tx, partition.Version, &placementpb.Change{
		Row: &placementpb.Change_Partition{Partition: partition.Id},
	})
	partitionTable.Put(tx, state.NewKey(id), partition)
}

// updateStorePartitions applies update to each partition that lists store.
func updateStorePartitions(tx *state.Tx, store uint64, update func(*placementpb.Partition)) {
	for key := range storePartitionTable.ScanPrefix(tx, state.NewKey(store)) {
		partition := getPartition(tx, uint32(key.Uint64(1)))
		oldStores := listStores(partition)
		update(partition)
		putPartition(tx, partition, oldStores)
	}
}

// listStores returns the members of partition, followed by its former members.
func listStores(partition *placementpb.Partition) []uint64 {
	stores := slices.Clone(partition.Members)
	for _, former := range partition.FormerMembers {
		stores = append(stores, former.Store)
	}
	return stores
}

func findFormerMember(partition *placementpb.Partition, store uint64) *placementpb.FormerMember {
	for _, former := range partition.FormerMembers {
		if former.Store == store {
			return former
		}
	}
	return nil
}

// isReleased accepts a nil former.
func isReleased(former *placementpb.FormerMember) bool {
	return former != nil && former.ReleasedBootId != nil
}

// removeStore takes store off both lists of partition.
func removeStore(partition *placementpb.Partition, store uint64) {
	partition.Members = slices.DeleteFunc(partition.Members, func(member uint64) bool { return member == store })
	partition.FormerMembers = slices.DeleteFunc(partition.FormerMembers, func(former *placementpb.FormerMember) bool {
		return former.Store == store
	})
}

// startSyncRound makes every member sync again before it counts as current or confirms a release.
func startSyncRound(partition *placementpb.Partition) {
	partition.SyncRound++
	for _, former := range partition.FormerMembers {
		former.IsComplete = false
	}
}
