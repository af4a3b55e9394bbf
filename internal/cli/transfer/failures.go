package transfer

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Failure is an entry that a tree transfer left out.
type Failure struct {
	LocalPath string `json:"local_path"`
	Error     string `json:"error"`
}

// entryError marks an error that concerns only one entry of a tree.
type entryError struct{ error }

func (e entryError) Unwrap() error { return e.error }

// markUnreadable marks the error of a stored entry that is damaged, or was removed or changed its type since it was
// listed. Opening a symlink gives errcode.InvalidArgument.
func markUnreadable(err error) error {
	switch errcode.Classify(err) {
	case errcode.Corrupt, errcode.NotFound, errcode.IsDirectory, errcode.NotDirectory, errcode.InvalidArgument:
		return entryError{err}
	default:
		return err
	}
}

// exhaustionErrors would make every other local entry fail too.
var exhaustionErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EMFILE, syscall.ENFILE}

func isEntryError(err error) bool {
	if _, ok := errors.AsType[entryError](err); ok {
		return true
	}
	// An error from the cluster has a class, also if a system call caused it.
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errcode.Classify(err) == errcode.Internal && !slices.Contains(exhaustionErrors, errno)
}

// recordFailure adds err to the summary and returns nil if it concerns only the entry at localPath. Otherwise it
// returns err, which ends the transfer.
func (l *listing) recordFailure(localPath string, err error) error {
	if !isEntryError(err) {
		return err
	}
	l.summaryMutex.Lock()
	defer l.summaryMutex.Unlock()
	l.summary.Failures = append(l.summary.Failures, Failure{localPath, err.Error()})
	return nil
}

// tryEachFile is forEachFile for the entries of plan. It returns those for which task succeeded.
func (c *Copier) tryEachFile(
	ctx context.Context, plan *listing, files []*entry, task func(*entry) error,
) ([]*entry, error) {
	err := c.forEachFile(ctx, files, func(file *entry) error {
		err := task(file)
		file.hasFailed = err != nil
		return plan.recordFailure(file.LocalPath, err)
	})
	return slices.DeleteFunc(slices.Clone(files), func(file *entry) bool { return file.hasFailed }), err
}
