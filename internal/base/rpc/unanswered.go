package rpc

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// IsUnanswered reports whether a call failed without a result from its handler.
func IsUnanswered(err error) bool {
	return errors.Is(err, errcode.NoResponse) || errors.Is(err, errcode.Unreachable) || errors.Is(err, ErrHandshakeRefused)
}
