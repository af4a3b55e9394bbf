package namespace

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A restored catalog can have versions whose blocks were freed after the backup. Cloning or restoring one reads no
// block, and could replace an intact file. So the leader looks up the root block, which is freed with the others.

const (
	// rootCheckTimeout bounds the delay of one commit. A root that could not be checked passes, because a clone needs no
	// block server.
	rootCheckTimeout     = 5 * time.Second
	rootCheckConcurrency = 32
)

// refuseFreedVersions returns a refusal if command would clone or restore a file of an earlier era whose root is gone.
func (s *Service) refuseFreedVersions(ctx context.Context, command *catalogpb.Commit) (*protocol.CommitResult, error) {
	operations := command.Request.Operations
	era := block.GetTransactionEra(block.TransactionID(command.Request.Attempt.Transaction))
	isEarlier := func(root *protocol.Root) bool {
		pointer, err := block.DecodePointer(root.GetPointer())
		return err == nil && !pointer.IsHole() && block.GetTransactionEra(pointer.ID.Transaction) < era
	}
	copiesRoot := func(operation *protocol.Operation) bool {
		if write := operation.GetWrite(); write != nil {
			return write.BaseVersion != operation.Precondition.GetVersion() && isEarlier(write.Root)
		}
		return operation.GetClone() != nil || operation.GetRestore() != nil
	}
	if era == 0 || s.options.VerifyRootBlock == nil || !slices.ContainsFunc(operations, copiesRoot) {
		return nil, nil
	}
	result, err := s.simulateCommit(command)
	if err != nil {
		return nil, err
	}
	checkContext, cancel := s.options.Scheduler.WithTimeout(ctx, rootCheckTimeout)
	defer cancel()
	checks, failures := sched.NewGroup(s.options.Scheduler, rootCheckConcurrency), make([]error, len(operations))
	for index, file := range result.GetFiles() {
		if copiesRoot(operations[index]) && isEarlier(file.Root) && checkContext.Err() == nil {
			checks.Go(func() error {
				failures[index] = s.options.VerifyRootBlock(checkContext, file.Root)
				return nil
			})
		}
	}
	_ = checks.Wait() // failures has the errors.
	for index, failure := range failures {
		switch {
		case errors.Is(failure, errcode.NotLeader):
			return nil, failure
		case errors.Is(failure, errcode.Corrupt):
			refusal := newRefusal(errcode.Corrupt.Errorf(
				"%q would be unreadable, because its source was lost, or freed before the catalog was restored: %s",
				operations[index].Path, failure.Error()))
			refusal.FailedOperation = uint32(index)
			return refusal, nil
		}
	}
	return nil, ctx.Err()
}
