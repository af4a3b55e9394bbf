package cowstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// CheckWriteAccess returns the error with which a grant or a quota would now refuse a commit that adds addedBytes at or
// below path. It makes one round trip, and spares an upload that cannot succeed.
func (c *Client) CheckWriteAccess(ctx context.Context, path string, addedBytes int64) error {
	access, err := c.GetWriteAccess(ctx, path)
	switch {
	case access.IsDenied:
		return errcode.PermissionDenied.Errorf("the user has no write access to %q", path)
	case access.UploadRefusal != "":
		return errcode.QuotaExceeded.Errorf("%s", access.UploadRefusal)
	case access.HasQuota && addedBytes > access.RemainingBytes:
		return errcode.QuotaExceeded.Errorf("%q would grow by at least %s, but its quota has %s left",
			path, units.FormatSize(addedBytes), units.FormatSize(access.RemainingBytes))
	}
	return err
}

// KeptUploadError reports a refused file that is stored as a deleted entry. It matches ErrQuotaExceeded.
type KeptUploadError struct {
	// RecoveryPath is the argument for Transaction.Restore.
	RecoveryPath string
	refusal      error
}

func (e *KeptUploadError) Error() string {
	return fmt.Sprintf("%s; the upload is kept as the deleted entry %q: restore it once the quota allows",
		e.refusal, e.RecoveryPath)
}

func (e *KeptUploadError) Unwrap() error { return e.refusal }

// CommitOrKeep commits a transaction whose only operation is f. If a quota refuses that, it calls SaveAsDeleted with a
// recovery name in the same directory, commits again, and returns a *KeptUploadError. If that commit fails too, it
// returns the first refusal, and f has its earlier path and options.
func (f *File) CommitOrKeep(ctx context.Context) (CommitResult, error) {
	result, refusal := f.transaction.Commit(ctx)
	if !errors.Is(refusal, ErrQuotaExceeded) {
		return result, refusal
	}
	recoveryPath, err := f.keepUpload(ctx)
	if err != nil {
		return CommitResult{}, fmt.Errorf("%w; keeping the upload as %q failed: %s", refusal, recoveryPath, err.Error())
	}
	return CommitResult{}, &KeptUploadError{RecoveryPath: recoveryPath, refusal: refusal}
}

// keepUpload commits f as a deleted entry. A failure leaves the transaction unchanged or finished.
func (f *File) keepUpload(ctx context.Context) (recoveryPath string, err error) {
	t := f.transaction
	t.mutex.Lock()
	options, operations := f.options, slices.Clone(t.operations)
	t.mutex.Unlock()
	filePath := options.path
	if inode, remainder := limits.CutInodePath(filePath); inode != 0 && remainder == "/" {
		current, err := t.client.Stat(ctx, filePath)
		if err != nil {
			return filePath, err
		}
		filePath = current.Path
	}
	directory, name := path.Split(filePath)
	recoveryPath = directory + filename.FormatDiverted(name, filename.RecoveredLabel)
	if err := f.SaveAsDeleted(recoveryPath); err != nil {
		return recoveryPath, err
	}
	if _, err = t.Commit(ctx); err != nil {
		// Adopt also reads the options of a transaction that is no longer open.
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.state != stateCommitting && t.state != stateAborting && !f.isDiscarded {
			f.options, t.operations = options, operations
		}
	}
	return recoveryPath, err
}
