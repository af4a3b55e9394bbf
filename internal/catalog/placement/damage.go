package placement

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// mayHaveLostBlocks reports whether a member lacks blocks, and no running member is known to have them all.
func mayHaveLostBlocks(partition *policy.Partition) bool {
	isIncomplete := func(member policy.Member) bool { return member.MissingCount > 0 || !member.IsCurrent }
	hasEveryBlock := func(member policy.Member) bool {
		return !isIncomplete(member) && member.Store.Liveness != policy.Down
	}
	return slices.ContainsFunc(partition.Members, isIncomplete) && !slices.ContainsFunc(partition.Members, hasEveryBlock)
}

func (s *Service) handleListDamagedPartitions(ctx context.Context, _ *protocol.Empty) (*protocol.PartitionList, error) {
	response := &protocol.PartitionList{}
	return response, s.readMap(ctx, func(state.Reader) error {
		response.Partitions = slices.Sorted(slices.Values(s.getSummary().damagedPartitions))
		return nil
	})
}
