package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	createPartitionsCommand = state.NewCommand[placementpb.CreatePartitions, protocol.Empty](99, "CreatePartitions")
	updatePartitionsCommand = state.NewCommand[placementpb.UpdatePartitions, protocol.Empty](100, "UpdatePartitions")
)

func isLost(reader state.Reader, store uint64) bool {
	return !storeTable.Has(reader, state.NewKey(store))
}

func applyCreatePartitions(tx *state.Tx, command *placementpb.CreatePartitions) (*protocol.Empty, error) {
	if count := partitionCounter.Get(tx); count != command.ExpectedPartitionCount {
		return nil, errcode.Conflict.Errorf("the map has %d partitions, expected %d", count, command.ExpectedPartitionCount)
	}
	initialSweepStateTable.Put(tx, state.NewKey(command.InitialCycle), command.InitialSweepState)
	for _, members := range command.Partitions {
		if slices.ContainsFunc(members.Stores, func(store uint64) bool { return isLost(tx, store) }) {
			return nil, errcode.Conflict.Errorf("one of the stores %x is lost", members.Stores)
		}
		putPartition(tx, &placementpb.Partition{
			Id: uint32(partitionCounter.Increment(tx)), Generation: eraBaseCounter.Get(tx) + 1, Members: members.Stores,
			InitialCycle: command.InitialCycle, ExcludedRack: members.ExcludedRack,
		}, nil)
	}
	return &protocol.Empty{}, nil
}

func applyUpdatePartitions(tx *state.Tx, command *placementpb.UpdatePartitions) (*protocol.Empty, error) {
	for _, update := range command.Updates {
		partition := getPartition(tx, update.Partition)
		if partition == nil {
			continue
		}
		oldStores := listStores(partition)
		if partition.Version == update.ExpectedVersion && updatePartition(tx, partition, update) {
			putPartition(tx, partition, oldStores)
		}
	}
	return &protocol.Empty{}, nil
}

// updatePartition returns false if update no longer applies. The version has matched, so the partition is as the
// controller saw it, and only conditions on other rows remain to be tested.
func updatePartition(reader state.Reader, partition *placementpb.Partition, update *placementpb.PartitionUpdate) bool {
	switch kind := update.Kind.(type) {
	case *placementpb.PartitionUpdate_Replace_:
		if isLost(reader, kind.Replace.NewStore) {
			return false
		}
		replaceMember(partition, kind.Replace)
	case *placementpb.PartitionUpdate_Release_:
		if storeTable.Get(reader, state.NewKey(kind.Release.Store)).GetBootId() != kind.Release.BootId {
			return false
		}
		findFormerMember(partition, kind.Release.Store).ReleasedBootId = &kind.Release.BootId
	case *placementpb.PartitionUpdate_AddFormerMember:
		if isLost(reader, kind.AddFormerMember) {
			return false
		}
		partition.FormerMembers = append(partition.FormerMembers, &placementpb.FormerMember{Store: kind.AddFormerMember})
		startSyncRound(partition)
	case *placementpb.PartitionUpdate_RemoveFormerMember:
		removeStore(partition, kind.RemoveFormerMember)
	}
	return true
}

func replaceMember(partition *placementpb.Partition, replace *placementpb.PartitionUpdate_Replace) {
	partition.Generation++
	if !replace.IsPlanned {
		startSyncRound(partition)
	}
	removeStore(partition, replace.NewStore)
	partition.Members = append(partition.Members, replace.NewStore)
	if replace.OldStore == 0 {
		return
	}
	removeStore(partition, replace.OldStore)
	former := &placementpb.FormerMember{Store: replace.OldStore, IsComplete: replace.IsPlanned}
	if replace.IsRevocable {
		former.Substitute = replace.NewStore
	}
	partition.FormerMembers = append(partition.FormerMembers, former)
}
