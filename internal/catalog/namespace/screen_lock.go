package namespace

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// No commit takes long to read entries with at most maxCheapAttributeCount attributes.
const maxCheapAttributeCount = 256

// lockForScreening keeps other commits from putting costly entries under a large commit between its screening and its
// application. Commits overlap freely unless there are such entries.
func (s *Service) lockForScreening(ctx context.Context, request *protocol.CommitRequest) (unlock func(), err error) {
	attributeCounts, isLarge := map[string]int{}, len(request.Operations) > maxUnmeteredOperationCount
	addsCostlyRow := false
	for _, operation := range request.Operations {
		if count := len(operation.Attributes.GetSetExtendedAttributes()); count > 0 {
			attributeCounts[operation.Path] += count
			addsCostlyRow = addsCostlyRow || attributeCounts[operation.Path] > maxCheapAttributeCount
		}
	}
	unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, addsCostlyRow)
	if err != nil || !isLarge || !s.options.Database.HasCostlyRows() {
		return unlock, err
	}
	unlock()
	if unlock, err = s.options.Database.LockProposals(ctx, s.options.Scheduler, true); err != nil {
		return nil, err
	}
	// A new leader may not have applied its predecessor's commits yet.
	if err = s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		unlock()
	}
	return unlock, err
}
