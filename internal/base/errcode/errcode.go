// Package errcode classifies errors so that their class survives an RPC and works with errors.Is.
package errcode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"
)

// Code is a class of errors. It is itself an error, for use as the target of errors.Is.
// The values are part of the wire format and of the catalog's stored results.
type Code uint8

// The error classes.
const (
	Internal        Code = 1
	InvalidArgument Code = 2
	NotFound        Code = 3
	// Conflict means that a precondition failed.
	Conflict         Code = 4
	PermissionDenied Code = 5
	// NotLeader means that the replica did not append the request to the log.
	NotLeader Code = 6
	// NoQuorum means that no catalog replica appended the request to the log.
	NoQuorum Code = 7
	// OutcomeUnknown means that the request may be in the log and may still take effect.
	OutcomeUnknown Code = 8
	LeaseExpired   Code = 9
	NoSpace        Code = 10
	QuotaExceeded  Code = 11
	// Unreachable means that the request was not sent.
	Unreachable Code = 12
	// NoResponse means that the request may have been received, and no response arrived.
	NoResponse Code = 13
	// Overloaded means that the server refused the request before executing it.
	Overloaded Code = 14
	// Unavailable means that the server cannot execute the request yet, and did not.
	Unavailable Code = 15
	// StaleRoute means that the request names a store or generation that the server does not have.
	StaleRoute         Code = 16
	Corrupt            Code = 17
	UnsupportedVersion Code = 18
	LimitExceeded      Code = 19
	NotDirectory       Code = 20
	IsDirectory        Code = 21
	NotEmpty           Code = 22
	// Aborted means that the transaction was closed without committing.
	Aborted Code = 23
	// Locked means that another holder has a conflicting lock, and LockLost that the caller's own has lapsed.
	Locked   Code = 30
	LockLost Code = 31
	// Stale means that the inode at which a path starts has been deleted.
	Stale Code = 24
	// StalePatch means that the combiner cannot fold a patch, which may still have no conflict: its client rebases it.
	StalePatch Code = 40
)

var descriptions = map[Code]string{
	Internal:           "internal error",
	InvalidArgument:    "invalid argument",
	NotFound:           "not found",
	Conflict:           "conflict",
	PermissionDenied:   "permission denied",
	NotLeader:          "not the leader",
	NoQuorum:           "no quorum",
	OutcomeUnknown:     "outcome unknown",
	LeaseExpired:       "lease expired",
	NoSpace:            "no space",
	QuotaExceeded:      "quota exceeded",
	Unreachable:        "unreachable",
	NoResponse:         "no response",
	Overloaded:         "overloaded",
	Unavailable:        "unavailable",
	StaleRoute:         "stale route",
	Corrupt:            "corrupt data",
	UnsupportedVersion: "unsupported version",
	LimitExceeded:      "limit exceeded",
	NotDirectory:       "not a directory",
	IsDirectory:        "is a directory",
	NotEmpty:           "directory not empty",
	Aborted:            "transaction aborted",
	Locked:             "locked",
	LockLost:           "lock lost",
	Stale:              "stale inode",
	StalePatch:         "stale patch",
}

var standardErrors = map[Code]error{
	NotFound:           fs.ErrNotExist,
	PermissionDenied:   fs.ErrPermission,
	InvalidArgument:    fs.ErrInvalid,
	UnsupportedVersion: errors.ErrUnsupported,
}

func (c Code) Error() string {
	if description, ok := descriptions[c]; ok {
		return description
	}
	return fmt.Sprintf("error code %d", uint8(c))
}

// Errorf returns an error of class c. Operands of %w stay visible to errors.Is, so format a cause of another class
// with %s and err.Error() when only c must match.
func (c Code) Errorf(format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: c, Message: cause.Error(), cause: cause}
}

// Error is an error with a class.
type Error struct {
	Code    Code
	Message string
	// LeaderAddress accompanies NotLeader if the replica knows the leader.
	LeaderAddress string
	// RetryDelay accompanies Overloaded. The caller sends the server no other new request for that long.
	RetryDelay time.Duration
	cause      error
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// Is matches the error's Code and its equivalent in the standard library.
func (e *Error) Is(target error) bool {
	return target == e.Code || target == standardErrors[e.Code]
}

// Classify returns the outermost class in err's chain: 0 for nil, and Internal for an error without one.
func Classify(err error) Code {
	if err == nil {
		return 0
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	if code, ok := errors.AsType[Code](err); ok {
		return code
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return NoResponse
	}
	return Internal
}

// Convert flattens a non-nil error into its class and its complete message, as valid UTF-8.
func Convert(err error) *Error {
	converted := &Error{Code: Classify(err), Message: strings.ToValidUTF8(err.Error(), "\uFFFD")}
	if coded, ok := errors.AsType[*Error](err); ok {
		converted.LeaderAddress, converted.RetryDelay = coded.LeaderAddress, coded.RetryDelay
	}
	return converted
}

// IsTransient reports whether err is the timeout of a request that took no effect and may succeed later.
func IsTransient(err error) bool {
	code := Classify(err)
	return code == NoQuorum || code == Overloaded || code == Unavailable
}
