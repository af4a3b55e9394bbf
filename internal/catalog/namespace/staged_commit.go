package namespace

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// From feature level 3 on, a commit above either bound is staged. One at the bounds applies for about as long as the
// link of the largest (journal/staged-commits.md).
const (
	maxUnstagedOperationCount = 1000
	maxUnstagedSize           = 512 << 10
	// operationsPerReservedIndex reserves half a second of a busy log for the largest commit.
	operationsPerReservedIndex = 3
	minReservedIndexCount      = 32
)

var stagedCommitCommand = state.NewStagedCommand[catalogpb.Commit, protocol.CommitResult](231, "Commit", lastID)

// appendCommit logs command in one entry, or stages it.
func (s *Service) appendCommit(ctx context.Context, command *catalogpb.Commit) (*protocol.CommitResult, error) {
	database, interval, operationCount := s.options.Database, s.options.StagingInterval, len(command.Request.Operations)
	isLarge := operationCount > maxUnstagedOperationCount ||
		operationCount > 1 && proto.Size(command.Request) > maxUnstagedSize ||
		interval != 0 && command.Request.Attempt.Transaction%interval == 0
	if !isLarge || database.GetLocalLevel() < feature.Level3 {
		return commitCommand.Propose(ctx, database, command)
	}
	return stagedCommitCommand.Propose(ctx, s.options.Scheduler, database, command,
		minReservedIndexCount+uint64(operationCount/operationsPerReservedIndex))
}

// runStagedCommit executes the operations. Their link decides the attempt, as applyCommit does, so the versions get
// their IDs in the entry that closes their transactions.
func runStagedCommit(body *state.Tx, command *catalogpb.Commit) state.LinkFunc[protocol.CommitResult] {
	request := command.Request
	editor := newCommitEditor(body, command.Caller, request, nil)
	editor.beginDeferral()
	files, err := editor.executeOperations(request, true)
	editor.limitDeferral()
	// If the encoding fails, so does that of the link.
	encodedRow, _ := (&catalogpb.Result{
		Attempt: request.Attempt.Number, Result: &protocol.CommitResult{Files: files},
	}).MarshalVT()
	return func(tx *state.Tx, copyWrites func()) (*protocol.CommitResult, error) {
		return decideEncodedAttempt(tx, command.Caller.User, request.Attempt, request.AdditionalTransactions, encodedRow,
			func() *protocol.CommitResult {
				if err == nil {
					err = tx.Try(func() error {
						editor.endDeferral(tx, copyWrites)
						return editor.finishCommand()
					})
				}
				return newCommitResult(tx, request, files, err)
			})
	}
}
