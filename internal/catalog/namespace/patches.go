package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// applyCommitPatches decides the combiner's attempt, then gives each patch its refusal or the commit's result.
func applyCommitPatches(tx *state.Tx, command *catalogpb.CommitPatches) (*catalogpb.CommitPatchesResponse, error) {
	response := &catalogpb.CommitPatchesResponse{}
	// A resent command returns the cached result and must not close any patch.
	var isNewCommit bool
	if request := command.Request; request != nil {
		var err error
		response.Result, err = decideAttempt(tx, command.Caller.User, request.Attempt, request.AdditionalTransactions,
			func() *protocol.CommitResult {
				result := executeFoldedCommit(tx, command)
				isNewCommit = result.Refusal == nil
				return result
			})
		if err != nil {
			return nil, err
		}
	}
	files := response.Result.GetFiles()
	for _, patch := range command.Patches {
		if err := checkLocks(tx, patch.Attempt); err != nil && !isNewCommit {
			patch.Refusal = newRefusal(err)
		}
		var outcome Outcome
		switch {
		case patch.Refusal != nil:
			outcome.Result, outcome.Err = decideAttempt(tx, patch.User, patch.Attempt, nil, func() *protocol.CommitResult {
				return patch.Refusal
			})
		case isNewCommit:
			// Unconditional: the patch has committed even if closing an earlier one has just ended its lease.
			owner := loadLease(tx, block.TransactionID(patch.Attempt.Transaction).Lease())
			owner.closeTransactions(patch.Attempt.Transaction)
			outcome.Result = &protocol.CommitResult{Files: files[:1], AppendShift: patch.AppendShift}
			owner.cacheResult(tx, patch.Attempt, outcome.Result)
			action := "merge"
			if command.IsSerial {
				action, files = "write", files[1:]
			}
			auditChange(tx, &catalogpb.Caller{User: patch.User, Time: command.Caller.Time}, action, "", outcome.Result.Files[0])
		default:
			outcome = GetOutcome(tx, patch.User, patch.Attempt)
		}
		response.Outcomes = append(response.Outcomes, &catalogpb.PatchOutcome{
			Result: outcome.Result, Error: protocol.EncodeError(outcome.Err),
		})
	}
	return response, nil
}

// executeFoldedCommit executes the combiner's write if every folded patch is undecided: the blocks of a closed
// transaction may be freed (R6), and a patch that was refused must never take effect (R7).
func executeFoldedCommit(tx *state.Tx, command *catalogpb.CommitPatches) *protocol.CommitResult {
	// The version's author is the user of the last folded patch. The combiner has called AuthorizeMerge for each.
	author := &catalogpb.Caller{User: command.Caller.User, Admin: true, Time: command.Caller.Time}
	var foldedPatches []*catalogpb.Patch
	for _, patch := range command.Patches {
		if patch.Refusal != nil {
			continue
		}
		if !GetOutcome(tx, patch.User, patch.Attempt).isUndecided() || checkLocks(tx, patch.Attempt) != nil {
			return newRefusal(
				errcode.Aborted.Errorf("folded transaction %d is closed or has a result", patch.Attempt.GetTransaction()))
		}
		author.User, foldedPatches = patch.User, append(foldedPatches, patch)
	}
	if command.IsSerial {
		return executeSerialPatches(tx, command, foldedPatches)
	}
	return executeCommit(tx, author, command.Request, foldedPatches)
}

// executeSerialPatches executes each operation as a commit of its patch's user, or none of them.
func executeSerialPatches(
	tx *state.Tx, command *catalogpb.CommitPatches, foldedPatches []*catalogpb.Patch,
) *protocol.CommitResult {
	var files []*protocol.FileInfo
	err := tx.Try(func() error {
		var recordCount uint64
		for index, operation := range command.Request.Operations {
			if index > 0 {
				operation.Precondition.Version, operation.GetWrite().BaseVersion = files[index-1].Version, files[index-1].Version
			}
			author := &catalogpb.Caller{User: foldedPatches[index].User, Admin: true, Time: command.Caller.Time}
			request := &protocol.CommitRequest{Attempt: command.Request.Attempt, Operations: []*protocol.Operation{operation}}
			// A patch that changes nothing repeats a root of the earlier ones.
			editor := newCommitEditor(tx, author, request, foldedPatches[:index+1])
			editor.coauthors, editor.storedRecordCount = nil, recordCount
			written, err := editor.executeOperations(request, false)
			if err == nil {
				err = editor.finishCommand()
			}
			if err != nil {
				return err
			}
			files, recordCount = append(files, written...), editor.storedRecordCount
		}
		return nil
	})
	return newCommitResult(tx, command.Request, files, err)
}
