package gc

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A replica whose state has diverged could omit a root or close an open transaction, and a sweep would then free live
// blocks. So the leader supplies roots and sweep plans only after another replica has derived the same from
// its own state.

// minAbandonEpochCount is the age from which a cycle with disputed roots is abandoned. It bounds the rate of new cycles
// while the states keep differing.
const minAbandonEpochCount = 30

func (s *Service) handleScanShard(
	ctx context.Context, request *protocol.ScanShardRequest,
) (*protocol.ScanShardResponse, error) {
	page, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ScanShardResponse, error) {
		if err := s.scans.Acquire(ctx); err != nil {
			return nil, err
		}
		defer s.scans.Release()
		return scanShard(reader, request)
	})
	if err != nil {
		return nil, err
	}
	input := &protocol.GCInput{
		Kind: &protocol.GCInput_Roots_{Roots: &protocol.GCInput_Roots{Request: request, End: page.Next}},
	}
	if err = s.confirmInput(ctx, input, page); errors.Is(err, errcode.Corrupt) {
		s.proposeAbandonment(ctx, request.Shard.Cycle, err)
	}
	return page, err
}

// proposeAbandonment ends a cycle whose roots are disputed. Waiting would not settle that: replicas that purged a
// version at different revisions keep its row for as long as the cycle marks (R8).
func (s *Service) proposeAbandonment(ctx context.Context, id *protocol.CycleID, cause error) {
	isDue, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (bool, error) {
		return namespace.GetEpoch(reader) >= getCycle(reader, id.Number).GetEpoch()+minAbandonEpochCount, nil
	})
	// After an error, the rerun of the shard proposes it again.
	if err != nil || !isDue {
		return
	}
	if _, err := abandonCycleCommand.Propose(ctx, s.options.Database, id); err == nil {
		s.options.Logger.Warn("abandoned a garbage collection cycle", "cycle", id.Number, "cause", cause)
	}
}

func (s *Service) handleGetSweepPlan(
	ctx context.Context, request *protocol.GetSweepPlanRequest,
) (*protocol.SweepPlan, error) {
	var lastLease block.LeaseID
	var knownFrontier []byte
	plan, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.SweepPlan, error) {
		lastLease = namespace.GetLastLease(reader)
		knownFrontier = frontierTable.Get(reader, state.NewKey(request.KnownCycle)).GetContent()
		return buildSweepPlan(reader, request)
	})
	if err != nil {
		return nil, err
	}
	workers, content := s.registry.Load(), omitRevision(plan)
	plan.LastLease = uint64(lastLease)
	if err := workers.compressPlan(plan, request, knownFrontier); err != nil {
		return nil, err
	}
	if err := s.planPacer.waitForTurn(ctx, s.options.Scheduler, proto.Size(plan)); err != nil {
		return nil, err
	}
	// Every block server asks for the same plan.
	if !proto.Equal(workers.confirmedPlan.Load(), content) {
		input := &protocol.GCInput{Kind: &protocol.GCInput_SweepPlan{SweepPlan: request}}
		if err := s.confirmInput(ctx, input, content); err != nil {
			return nil, err
		}
		workers.confirmedPlan.Store(content)
	}
	return plan, nil
}

func (s *Service) confirmInput(ctx context.Context, input *protocol.GCInput, content proto.Message) error {
	if s.options.ConfirmInput == nil {
		return nil
	}
	hash, err := hashMessage(content)
	if err != nil {
		return err
	}
	if err = s.options.ConfirmInput(ctx, input, hash); ctx.Err() == nil {
		s.registry.Load().confirmationError.Store(&err)
	}
	return err
}

func (s *Service) handleHashInput(_ context.Context, input *protocol.GCInput) (hash *protocol.StateHash, err error) {
	err = s.options.Database.ReadLocal(func(reader state.Reader) error {
		content, err := readInput(reader, input)
		if err == nil {
			hash, err = hashMessage(content)
		}
		return err
	})
	if err == nil && input.IncludesCopyFlag {
		hash.IsUnconfirmedCopy = s.options.Database.IsUnconfirmedCopy()
	}
	return hash, err
}

func readInput(reader state.Reader, input *protocol.GCInput) (proto.Message, error) {
	if roots := input.GetRoots(); roots != nil {
		// The leader's page size counted versions that are newer than the cycle, which this replica may not have yet.
		return scanShardRange(reader, roots.GetRequest(), roots.End, math.MaxInt)
	}
	plan, err := buildSweepPlan(reader, &protocol.GetSweepPlanRequest{Cycle: input.GetSweepPlan().GetCycle()})
	if err != nil {
		return nil, err
	}
	return omitRevision(plan), nil
}

// omitRevision clears the fields that depend on when the plan was requested.
func omitRevision(plan *protocol.SweepPlan) *protocol.SweepPlan {
	plan = proto.CloneOf(plan)
	plan.CatalogRevision, plan.LastLease = 0, 0
	return plan
}

func hashMessage(message proto.Message) (*protocol.StateHash, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	digest := sha256.Sum256(encoded)
	return &protocol.StateHash{Digest: digest[:]}, err
}
