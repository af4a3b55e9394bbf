package cowstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Classes of errors, for errors.Is. The library also returns errors that match fs.ErrNotExist, fs.ErrPermission,
// fs.ErrInvalid and fs.ErrClosed, and errors.ErrUnsupported for a call that needs a later feature level or release.
// Only ErrOutcomeUnknown leaves open whether a commit took effect.
var (
	// ErrConflict means that a precondition failed. The error is a *ConflictError.
	ErrConflict error = errcode.Conflict
	// ErrOutcomeUnknown means that the commit may have taken effect. The error is an *OutcomeUnknownError.
	ErrOutcomeUnknown error = errcode.OutcomeUnknown
	// ErrAborted means that the transaction was closed without committing.
	ErrAborted error = errcode.Aborted
	// ErrNoQuorum means that no catalog leader answered within the timeout.
	ErrNoQuorum error = errcode.NoQuorum
	// ErrLeaseExpired means that the client was out of contact for longer than the lease_ttl setting, so that the blocks
	// of this Transaction or Reader are no longer protected. The Client itself remains usable.
	ErrLeaseExpired error = errcode.LeaseExpired
	// ErrUnavailable means that the block servers did not answer within the timeout.
	ErrUnavailable error = errcode.Unavailable
	// ErrOverloaded means that the cluster had no capacity for the request, or for the load of this Client.
	ErrOverloaded error = errcode.Overloaded
	// ErrCorrupt means that no replica has an intact copy of a block.
	ErrCorrupt error = errcode.Corrupt
	// ErrNoSpace means that the cluster is full.
	ErrNoSpace error = errcode.NoSpace
	// ErrQuotaExceeded means that the commit would exceed a directory's quota.
	ErrQuotaExceeded error = errcode.QuotaExceeded
	// ErrLimitExceeded means that the request exceeds a fixed limit, which the message states.
	ErrLimitExceeded error = errcode.LimitExceeded
	// ErrIsDirectory means that the operation needs a file and the path is a directory.
	ErrIsDirectory error = errcode.IsDirectory
	// ErrNotDirectory means that the operation needs a directory and the path, or one of its parents, is not one.
	ErrNotDirectory error = errcode.NotDirectory
	// ErrNotEmpty means that a directory to remove or replace has entries.
	ErrNotEmpty error = errcode.NotEmpty
	// ErrStale means that the inode of a path from JoinInodePath has been deleted, or the snapshot of a View.
	ErrStale error = errcode.Stale
)

var (
	errReaderClosed      = errcode.InvalidArgument.Errorf("reader: %w", fs.ErrClosed)
	errTransactionClosed = errcode.InvalidArgument.Errorf("the transaction has finished or is committing: %w",
		fs.ErrClosed)
	errFileDiscarded = errcode.InvalidArgument.Errorf("the file was discarded: %w", fs.ErrClosed)
)

// ConflictError reports a failed precondition. It matches ErrConflict, and fs.ErrExist too if the path had to be
// absent.
type ConflictError struct {
	Path string
	// Current is the entry that the path had instead, or nil if it had none.
	Current *FileInfo
	// Message says which precondition failed.
	Message string

	requiresAbsence bool
	// isCreatedEarlier means that the entry is from an earlier operation of the transaction, so Current may be nil.
	isCreatedEarlier bool
}

func (e *ConflictError) Error() string { return e.Message }

func (e *ConflictError) Unwrap() error { return ErrConflict }

// Is reports whether target is fs.ErrExist and the conflict is that the path exists.
func (e *ConflictError) Is(target error) bool {
	return target == fs.ErrExist && e.requiresAbsence && (e.Current != nil || e.isCreatedEarlier)
}

// markAbsenceRequired records, if err is a conflict, that its operation expected no entry.
func markAbsenceRequired(err error) error {
	if conflict, ok := errors.AsType[*ConflictError](err); ok {
		conflict.requiresAbsence = true
	}
	return err
}

// OutcomeUnknownError reports a commit that may have taken effect. It matches ErrOutcomeUnknown and no other class.
type OutcomeUnknownError struct {
	// Transaction is the argument for Client.Resolve.
	Transaction TransactionID
	// Message says why no answer arrived.
	Message string
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("the outcome of transaction %d is unknown: %s", e.Transaction, e.Message)
}

func (e *OutcomeUnknownError) Unwrap() error { return ErrOutcomeUnknown }
