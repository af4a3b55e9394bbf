package state

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// DeclinedError is the result of a command that the guard has rolled back. The command has had no effect, and has
// recorded no result.
type DeclinedError struct {
	// Keys describe what the command would have changed. Only the guard and the handler of declines interpret them.
	Keys []uint64
}

func (e *DeclinedError) Error() string {
	return fmt.Sprintf("the command would change %d keys, of which a mount caches at least one", len(e.Keys))
}

// SetGuard sets the function that examines the writes of each successful command, and may return a *DeclinedError. It
// must be deterministic. It gets pointers to the command's Request and Response. It precedes the first Apply.
func (m *Machine) SetGuard(guard func(tx *Tx, request, response any) error) { m.guard = guard }

// SetDeclineHandler sets the function that removes the cause of a decline, after which the command is proposed again.
// Its error is that of the proposal. It precedes the first proposal.
func (d *Database) SetDeclineHandler(handle func(ctx context.Context, keys []uint64) error) {
	d.handleDecline = handle
}

// repeatDeclined calls propose until its error is not a *DeclinedError.
func repeatDeclined[Response any](
	ctx context.Context, database *Database, propose func() (*Response, error),
) (*Response, error) {
	for {
		response, err := propose()
		if err == nil {
			return response, nil
		}
		declined, isDeclined := errors.AsType[*DeclinedError](err)
		if !isDeclined {
			return response, err
		}
		if database.handleDecline == nil {
			return nil, errcode.Unavailable.Errorf("%s", err.Error())
		}
		if err := database.handleDecline(ctx, declined.Keys); err != nil {
			return nil, err
		}
	}
}

// RowChange is one write of a command. Before and After are nil for an absent row. They and Key are valid until the
// next step of the iteration.
type RowChange[Row any] struct {
	Key           Key
	Before, After *Row
}

// ScanChanges yields the writes to the table that the command has made so far, in their order.
func (t Table[Row]) ScanChanges(tx *Tx) iter.Seq[RowChange[Row]] {
	return func(yield func(RowChange[Row]) bool) {
		decode := func(key Key, stored row) *Row {
			if !stored.exists {
				return nil
			}
			return t.decodeRow(tx, key, stored.value, new(Row))
		}
		for _, write := range tx.undoLog {
			if write.added == 0 {
				continue
			}
			key, after, _ := tx.output.readRecord(write.added)
			if key[0] == t.prefix &&
				!yield(RowChange[Row]{key[1:], decode(key[1:], tx.readReplacedRow(key, write)), decode(key[1:], after)}) {
				return
			}
		}
	}
}

func (t *Tx) readReplacedRow(key []byte, write undoRecord) (replaced row) {
	if write.replaced != 0 {
		_, replaced, _ = t.output.readRecord(write.replaced)
		return replaced
	}
	earlier := *t.view
	earlier.activeEnd = 0
	replaced.value, replaced.exists = earlier.get(key)
	return replaced
}

// IsEmpty reports whether no number has a count.
func (i ReferenceIndex[Row]) IsEmpty(tx *Tx) bool { return len(i.loadCounts(tx)) == 0 }
