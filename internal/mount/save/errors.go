package save

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const outdatedHandleText = "another machine has saved the file since its open, and an appender has followed that save"

var (
	// ErrWriterKilled is the result of a call that would publish the draft of a killed producer.
	ErrWriterKilled = errors.New("a process that was writing the file was killed, or its exit could not be inspected")
	// ErrAbandoned is the result of a handler whose caller has had an error already, and of the commit of its draft.
	ErrAbandoned = errors.New("a call that changed the file timed out or was interrupted")

	errUnmounted      = errors.New("the file system was unmounted while the file was open")
	errMayBeCommitted = errors.New("a commit without a response may have stored the writes")
	errOutdatedReader = errcode.Stale.Errorf("%s: open the file again", outdatedHandleText)
	errOutdatedWriter = errcode.Conflict.Errorf("%s", outdatedHandleText)
)

// IsTransient reports whether a write or a commit failed because of an outage, and the draft still has its content.
func IsTransient(err error) bool {
	return errcode.IsTransient(err) || errors.Is(err, errcode.OutcomeUnknown)
}
