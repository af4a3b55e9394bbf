package combiner

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A serial patch is a strict writer's edit, which the combiner rebases in place of its client. It gets the version that
// its turn would have given it, but a batch of them needs one put and one log entry, and no round trip to a client.

const minPollInterval = 100 * time.Millisecond

func (s *Service) validateSerialPatch(ctx context.Context, request *protocol.MergeRequest) error {
	switch {
	case request.Serial == nil:
		return nil
	case request.AllowsGrowth:
		return errcode.InvalidArgument.Errorf("serial patch for %q has allows_growth", request.Path)
	}
	return s.options.Database.RequireLevel(ctx, feature.Level3, "a serial patch")
}

// pollSerialPatch refuses a patch that no batch has taken within its poll interval, so that its client's timeout bounds
// only a wait without progress. initialBatchCount is the result of addPatch.
func (l *leader) pollSerialPatch(ctx context.Context, path string, queued *patch, initialBatchCount uint64) {
	interval := max(time.Duration(queued.request.Serial.PollInterval), minPollInterval)
	if l.options.Scheduler.Wait(ctx, queued.answered, interval) || ctx.Err() != nil {
		return
	}
	isWithdrawn, batchCount := l.queues.withdrawPatch(path, queued)
	if !isWithdrawn {
		return
	}
	cause := errcode.Locked.Errorf("the patch for %q still waits behind other writers", path)
	if batchCount == initialBatchCount {
		cause = errcode.StalePatch.Errorf("the patches for %q have not advanced for %s", path, interval)
	}
	_, outcomes, err := l.options.Catalog.CommitPatches(l.ctx, nil, []namespace.Patch{{
		Attempt: queued.request.Attempt, User: queued.sender.GetPrincipal(),
		Refusal: &protocol.CommitResult{Refusal: protocol.EncodeError(cause)},
	}})
	if err != nil {
		outcomes = []namespace.Outcome{{Err: err}}
	}
	queued.setOutcome(outcomes[0])
}
