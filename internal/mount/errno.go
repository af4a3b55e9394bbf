package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

var errPathLimit = errors.New("a name or a path is too long")

// errnos maps the library's errors. Any other is EIO.
var errnos = []struct {
	class error
	errno syscall.Errno
	// isLogged marks the errors whose errno does not tell the user the cause.
	isLogged bool
}{
	// ESTALE would describe a conflict better, but makes the kernel repeat a rename.
	{cowstore.ErrConflict, syscall.EBUSY, false},
	{cowstore.ErrIsDirectory, syscall.EISDIR, false},
	{cowstore.ErrNotDirectory, syscall.ENOTDIR, false},
	{cowstore.ErrNotEmpty, syscall.ENOTEMPTY, false},
	{cowstore.ErrStale, syscall.ESTALE, true},
	{cowstore.ErrNoSpace, syscall.ENOSPC, true},
	{cowstore.ErrQuotaExceeded, syscall.EDQUOT, true},
	{errOpenLimit, syscall.ENFILE, true},
	{errPathLimit, syscall.ENAMETOOLONG, true},
	{os.ErrNotExist, syscall.ENOENT, false},
	{os.ErrPermission, syscall.EACCES, true},
	{os.ErrInvalid, syscall.EINVAL, true},
}

// convertError returns the status for err, which may be nil.
func (v *volume) convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // A wrapped errno describes a socket, not the file.
		return fuse.Status(errno)
	}
	errno, isLogged := syscall.EIO, true
	for _, mapping := range errnos {
		if errors.Is(err, mapping.class) {
			errno, isLogged = mapping.errno, mapping.isLogged
			break
		}
	}
	if isLogged {
		v.logger.Error("operation failed", "errno", errno, "error", err)
	}
	return fuse.Status(errno)
}

// convertNameError is convertError for a request that resolves or changes a name, whose limits are those on paths.
func (v *volume) convertNameError(err error) fuse.Status {
	return v.convertError(wrapError(err, cowstore.ErrLimitExceeded, errPathLimit))
}

// wrapError adds addedClass to err if that is of class.
func wrapError(err, class, addedClass error) error {
	if errors.Is(err, class) {
		return fmt.Errorf("%w: %w", addedClass, err)
	}
	return err
}

// replaceError returns errno if err is of class, and otherwise err.
func replaceError(err, class error, errno syscall.Errno) error {
	if errors.Is(err, class) {
		return errno
	}
	return err
}

// isTransactionClosed reports whether a commit was refused because its transaction had ended.
func isTransactionClosed(err error) bool {
	return errors.Is(err, cowstore.ErrLeaseExpired) || errors.Is(err, cowstore.ErrAborted)
}

func isTransient(err error) bool { return save.IsTransient(err) }
