package gc

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	controlTable    = state.NewTable[gcpb.Control](64)           // singletonKey
	sweepStateTable = state.NewTable[gcpb.Encoded](65)           // singletonKey: the newest released cycle's
	cycleTable      = state.NewTable[gcpb.Cycle](66)             // cycle
	frontierTable   = state.NewTable[gcpb.Encoded](67)           // cycle; apart from cycleTable because it is large
	shardTable      = state.NewTable[gcpb.Shard](68)             // cycle, index; a finished shard's row is deleted
	skippedTable    = state.NewTable[protocol.SkippedFamily](69) // cycle, family
	freedTable      = state.NewTable[gcpb.FreedTotal](70)        // worker address
	deferredTable   = state.NewTable[protocol.Empty](73)         // family

	singletonKey = state.NewKey(0)
)

// GetReleasedSweepState returns the sweep state of a replica that has swept every released cycle. It is the first
// sweep state of a new partition.
func GetReleasedSweepState(reader state.Reader) frontier.SweepState {
	row := sweepStateTable.Get(reader, singletonKey)
	if row == nil {
		return frontier.SweepState{}
	}
	sweepState, err := frontier.DecodeSweepState(row.Content)
	if err != nil {
		panic(fmt.Sprintf("decode the released sweep state: %v", err))
	}
	return sweepState
}

func getControl(reader state.Reader) *gcpb.Control {
	if control := controlTable.Get(reader, singletonKey); control != nil {
		return control
	}
	return &gcpb.Control{}
}

func getCycle(reader state.Reader, number uint64) *gcpb.Cycle {
	return cycleTable.Get(reader, state.NewKey(number))
}

func putCycle(tx *state.Tx, cycle *gcpb.Cycle) {
	cycleTable.Put(tx, state.NewKey(cycle.Id.Number), cycle)
}

func deleteCycle(tx *state.Tx, number uint64) {
	for _, family := range listSkippedFamilies(tx, number) {
		skippedTable.Delete(tx, state.NewKey(number, uint64(family)))
	}
	frontierTable.Delete(tx, state.NewKey(number))
	cycleTable.Delete(tx, state.NewKey(number))
}

// getMarkingCycle returns the one cycle that is marking, or nil.
func getMarkingCycle(reader state.Reader, control *gcpb.Control) *gcpb.Cycle {
	if control.LastCycle == control.MarkedCycle {
		return nil
	}
	return getCycle(reader, control.LastCycle)
}

// listPendingCycles returns the cycles that are marking or wait for their release, oldest first.
func listPendingCycles(reader state.Reader, control *gcpb.Control) []*gcpb.Cycle {
	var pending []*gcpb.Cycle
	for _, cycle := range cycleTable.Scan(reader, state.NewKey(control.ReleasedCycle+1), nil) {
		if !cycle.DryRun || cycle.Id.Number > control.MarkedCycle {
			pending = append(pending, cycle)
		}
	}
	return pending
}

func makeShardKey(id *protocol.ShardID) state.Key {
	return state.NewKey(id.GetCycle().GetNumber(), uint64(id.GetIndex()))
}

// getUnfinishedShard returns errcode.Conflict unless the shard is planned and unfinished, which implies that its cycle
// is marking.
func getUnfinishedShard(reader state.Reader, id *protocol.ShardID) (*gcpb.Cycle, *gcpb.Shard, error) {
	cycle := getCycle(reader, id.GetCycle().GetNumber())
	shard := shardTable.Get(reader, makeShardKey(id))
	if shard == nil || !proto.Equal(cycle.Id, id.Cycle) {
		return nil, nil, errcode.Conflict.Errorf("shard=%d of cycle=%d is not being marked",
			id.GetIndex(), id.GetCycle().GetNumber())
	}
	return cycle, shard, nil
}

// listUnfinishedShards returns the shards of the marking cycle that have no recorded outcome.
func listUnfinishedShards(reader state.Reader) []*protocol.ShardID {
	cycle := getMarkingCycle(reader, getControl(reader))
	if cycle == nil {
		return nil
	}
	var shards []*protocol.ShardID
	for key := range shardTable.ScanPrefix(reader, state.NewKey(cycle.Id.Number)) {
		shards = append(shards, &protocol.ShardID{Cycle: cycle.Id, Index: uint32(key.Uint64(1))})
	}
	return shards
}

func listSkippedFamilies(reader state.Reader, cycle uint64) []block.FamilyID {
	var families []block.FamilyID
	for _, skipped := range skippedTable.ScanPrefix(reader, state.NewKey(cycle)) {
		families = append(families, block.FamilyID(skipped.Family))
	}
	return families
}
