package protocol

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// EncodeError converts err for use in a message. A nil error encodes as nil.
func EncodeError(err error) *Error {
	if err == nil {
		return nil
	}
	coded := errcode.Convert(err)
	return &Error{
		Code: uint32(coded.Code), Message: coded.Message, LeaderAddress: coded.LeaderAddress,
		RetryDelay: int64(coded.RetryDelay),
	}
}

// Decode is the inverse of EncodeError.
func (e *Error) Decode() error {
	if e == nil {
		return nil
	}
	return &errcode.Error{
		Code: errcode.Code(e.Code), Message: e.Message, LeaderAddress: e.LeaderAddress,
		RetryDelay: time.Duration(e.RetryDelay),
	}
}
