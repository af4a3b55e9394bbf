package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A restored catalog can have versions whose blocks were freed after the backup. Cloning or restoring one reads no
// block, and could replace an intact file. So the leader first has the block servers confirm that they have it.

// refuseFreedVersions returns a refusal if command would clone or restore a file of an earlier era that is gone.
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
	if era == 0 || s.options.FindFreedVersion == nil || !slices.ContainsFunc(operations, copiesRoot) {
		return nil, nil
	}
	result, err := s.simulateCommit(command)
	if err != nil {
		return nil, err
	}
	var copied []*protocol.VersionRoot
	for index, file := range result.GetFiles() {
		if copiesRoot(operations[index]) && isEarlier(file.Root) {
			// The simulated commit assigns no version, so the index stands for it.
			copied = append(copied, &protocol.VersionRoot{Version: uint64(index), Root: file.Root})
		}
	}
	index, err := s.options.FindFreedVersion(ctx, copied)
	if !errors.Is(err, errcode.Corrupt) {
		return nil, err
	}
	refusal := newRefusal(errcode.Corrupt.Errorf(
		"%q would be unreadable, because its source was lost, or freed before the catalog was restored: %s",
		operations[index].Path, err.Error()))
	refusal.FailedOperation = uint32(index)
	return refusal, nil
}

// checkRollback refuses to replace a directory by a past state of which any version may have been freed.
func (s *Service) checkRollback(reader state.Reader, request *protocol.CloneDirectoryRequest) error {
	if request.ReplacesDirectory && s.options.IsRestoreUnverified != nil && s.options.IsRestoreUnverified(reader) {
		return errcode.Conflict.Errorf("the catalog was restored, so the past files of %q may have been freed: "+
			"an administrator must run `cowstore verify` first", request.Path)
	}
	return nil
}
