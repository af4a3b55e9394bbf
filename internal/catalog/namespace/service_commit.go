package namespace

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A commit of at most maxUnscreenedOperationCount operations cannot read much more than maxReadCost.
const maxUnscreenedOperationCount = 16

// Commit executes all of the request's operations or none (R6). A result is final for the attempt, and a resent
// attempt is not executed again (R7).
func (s *Service) Commit(ctx context.Context, request *protocol.CommitRequest) (*protocol.CommitResult, error) {
	if err := validateCommit(request); err != nil {
		return nil, err
	}
	var result *protocol.CommitResult
	if s.options.GateCommit != nil {
		done := s.options.GateCommit(ctx, request)
		defer func() { done(result) }()
	}
	request.TreeNodes = nil
	omittedCount, err := s.prepareRestores(ctx, request)
	if err != nil {
		return nil, err
	}
	if s.options.Database.GetLocalLevel() < feature.Level3 {
		convertRenameSources(request.Operations)
	}
	result, err = s.proposeCommit(ctx, &catalogpb.Commit{Caller: s.newCaller(ctx), Request: request})
	if omittedCount > 0 && err == nil {
		result.OmittedDeletionCount = uint64(omittedCount)
	}
	return result, err
}

func (s *Service) proposeCommit(ctx context.Context, command *catalogpb.Commit) (*protocol.CommitResult, error) {
	refusal, err := s.verifyForeignTrees(ctx, command)
	if err == nil && refusal == nil {
		refusal, err = s.refuseFreedVersions(ctx, command)
	}
	if err != nil {
		return nil, err
	}
	if request := command.Request; refusal == nil && len(request.UnlockedNames) > 0 {
		lease := block.TransactionID(request.Attempt.Transaction).Lease()
		done, cause, err := s.options.GateNames(ctx, uint64(lease), request.UnlockedNames)
		switch request.UnlockedNames = nil; {
		case err != nil:
			return nil, err
		case cause != nil:
			refusal = &protocol.CommitResult{Refusal: protocol.EncodeError(cause)}
		default:
			defer done()
		}
	}
	if refusal == nil {
		unlock, err := s.lockForScreening(ctx, command.Request)
		if err != nil {
			return nil, err
		}
		defer unlock()
		if refusal, err = s.screenCommit(ctx, command); err != nil {
			return nil, err
		}
	}
	if refusal != nil {
		// The refusal depends on the state, so it is final only once it is logged (R7).
		_, outcomes, err := s.CommitPatches(ctx, nil, []Patch{
			{Attempt: command.Request.Attempt, User: command.Caller.User, Refusal: refusal},
		})
		if err != nil {
			return nil, err
		}
		return outcomes[0].Result, outcomes[0].Err
	}
	s.limitRemovalTime(command)
	result, err := s.appendCommit(ctx, command)
	s.counters.countResult(result)
	return result, err
}

// screenCommit returns the refusal of a check that applying the commit omits, or nil. No feature level checks the
// initial administrator's revocation, and those below 3 do not bound the rows that are read.
func (s *Service) screenCommit(
	ctx context.Context, command *catalogpb.Commit,
) (refusal *protocol.CommitResult, err error) {
	if peer := rpc.GetPeer(ctx); !peer.IsRegistered() {
		err = s.readLocal(func(reader state.Reader) {
			if cause := access.CheckCredentials(reader, peer); cause != nil {
				refusal = newRefusal(cause)
			}
		})
	}
	isSmall := len(command.Request.Operations) <= maxUnscreenedOperationCount
	if err != nil || refusal != nil || isSmall || s.options.Database.GetLocalLevel() >= feature.Level3 {
		return refusal, err
	}
	result, err := s.simulateCommit(command)
	if code := errcode.Classify(result.GetRefusal().Decode()); code == errcode.LimitExceeded || code == errcode.Corrupt {
		refusal = result
	}
	return refusal, err
}

// simulateCommit executes command on this replica's state, and discards its writes. result may be nil.
func (s *Service) simulateCommit(command *catalogpb.Commit) (result *protocol.CommitResult, err error) {
	err = s.options.Database.SimulateCommand(feature.Level3, func(tx *state.Tx) error {
		if GetEpoch(tx) == 0 {
			return nil // The replica has an empty disk, and so no root directory.
		}
		request := proto.CloneOf(command.Request) // Executing it replaces its inode paths.
		result = executeCommit(tx, command.Caller, request, nil)
		return nil
	})
	return result, err
}

// ResolveTransaction returns the transaction's committed result, or closes it and returns a refusal. It fails with
// errcode.OutcomeUnknown if the transaction may have committed and its result has been dropped.
func (s *Service) ResolveTransaction(
	ctx context.Context, request *protocol.ResolveTransactionRequest,
) (*protocol.CommitResult, error) {
	result, err := resolveCommand.Propose(ctx, s.options.Database, &catalogpb.ResolveTransaction{
		Caller: s.newCaller(ctx), Transaction: request.Transaction,
	})
	if !protocol.IsResultDropped(err) {
		return result, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.CommitResult, error) {
		if !isLeaseSkipped(reader, block.TransactionID(request.Transaction).Lease()) {
			return nil, err
		}
		return newRefusal(errcode.Aborted.Errorf(
			"transaction %d is newer than the state from which the catalog was restored", request.Transaction)), nil
	})
}

// Patch is one merge-mode attempt in a batch of the combiner.
type Patch struct {
	Attempt *protocol.Attempt
	// User is the authenticated sender of the patch.
	User string
	// Refusal is the result to log, or nil if the patch is folded into the batch's commit.
	Refusal *protocol.CommitResult
	// AppendShift is added to the result of a folded patch.
	AppendShift int64
	// IsSerial gives a folded patch its own operation of the commit, and so its own version. It is the same for all.
	IsSerial bool
}

// CommitPatches commits the combiner's write together with the transactions of the folded patches, and logs the
// refusals of the others whether or not the write commits. commit is nil if no patch is folded. outcomes[i] answers
// patches[i]; if it is zero, the patch can be folded again.
func (s *Service) CommitPatches(
	ctx context.Context, commit *protocol.CommitRequest, patches []Patch,
) (result *protocol.CommitResult, outcomes []Outcome, err error) {
	if err := validatePatches(commit, patches); err != nil {
		return nil, nil, err
	}
	command := &catalogpb.CommitPatches{Caller: s.newCaller(ctx), Request: commit}
	for _, patch := range patches {
		command.IsSerial = command.IsSerial || patch.IsSerial && patch.Refusal == nil
		command.Patches = append(command.Patches, &catalogpb.Patch{
			Attempt: patch.Attempt, User: patch.User, Refusal: patch.Refusal, AppendShift: patch.AppendShift,
		})
	}
	response, err := commitPatchesCommand.Propose(ctx, s.options.Database, command)
	if err != nil {
		return nil, nil, err
	}
	for _, outcome := range response.Outcomes {
		s.counters.countResult(outcome.Result)
		outcomes = append(outcomes, Outcome{Result: outcome.Result, Err: outcome.Error.Decode()})
	}
	return response.Result, outcomes, nil
}
