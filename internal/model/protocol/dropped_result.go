package protocol

import (
	"errors"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// droppedResultText identifies the error, because v0.1.0 gives it no code of its own.
const droppedResultText = "is closed and its result is no longer stored"

// NewResultDroppedError is the catalog's answer about a closed transaction whose result it has deleted.
func NewResultDroppedError(transaction uint64) error {
	return errcode.OutcomeUnknown.Errorf("transaction %d %s: the history of its files shows whether it committed",
		transaction, droppedResultText)
}

// IsResultDropped reports whether err is from NewResultDroppedError. Unlike other unknown outcomes, it is final.
func IsResultDropped(err error) bool {
	return errors.Is(err, errcode.OutcomeUnknown) && strings.Contains(err.Error(), droppedResultText)
}
