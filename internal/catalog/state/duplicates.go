package state

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const maxAssignmentCount, cancelledEventKey = 4096, 0

var (
	// assignments has the last maxAssignmentCount idempotent commands that had a call, and cancellations of calls.
	assignments     = NewTable[protocol.Empty](245) // revision, event key or cancelledEventKey, call's nonce
	assignmentCount = NewCounter(246)

	resolveAssignmentCommand = NewCommand[protocol.AssignmentCall, protocol.Empty](241, "ResolveAssignment")

	// callTag begins an entry's message if a call follows. No request has its field.
	callTag = protowire.AppendTag(nil, 2046, protowire.BytesType)
)

type callKey struct{}

// WithAssignmentCall records in ctx the call of which a request is one try.
func WithAssignmentCall(ctx context.Context, call *protocol.AssignmentCall) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// NewIdempotentCommand declares a command that changes nothing if it directly follows an equal one. If an equal one has
// been applied after the start of WithAssignmentCall, it has no effect, and Propose returns a zero Response.
func NewIdempotentCommand[Request, Response any](id uint8, name string) Command[Request, Response] {
	return Command[Request, Response]{id: id, name: name, isIdempotent: true}
}

// computeEventKey returns the key of an encoded request. Its highest bit separates it from the inode numbers.
func (c Command[Request, Response]) computeEventKey(encoded []byte) uint64 {
	digest := sha256.Sum256(append([]byte{c.id}, encoded...))
	return binary.BigEndian.Uint64(digest[:]) | 1<<63
}

// detectDuplicate is the check for a call without a nonce, as below feature.Level3. It misses a command that precedes
// this replica's last start or snapshot, unless it was replayed.
func (c Command[Request, Response]) detectDuplicate(
	ctx context.Context, database *Database, encoded []byte,
) (bool, error) {
	if !c.isIdempotent {
		return false, nil
	}
	call, ok := ctx.Value(callKey{}).(*protocol.AssignmentCall)
	if !ok || call.Nonce != 0 {
		return false, nil
	}
	if err := database.log.ReadBarrier(ctx); err != nil {
		return false, err
	}
	if event, _ := database.FindEvent(c.computeEventKey(encoded)); event.Revision <= call.StartRevision {
		return false, nil
	}
	// An event is visible before the writes of its command are.
	return true, database.log.ReadBarrier(ctx)
}

// insertCall lets the log itself skip a duplicate, whichever replica leads by then.
func (c Command[Request, Response]) insertCall(ctx context.Context, database *Database, entry []byte) []byte {
	call, ok := ctx.Value(callKey{}).(*protocol.AssignmentCall)
	if !ok || !c.isIdempotent || database.GetLocalLevel() < feature.Level3 {
		return entry
	}
	return slices.Concat(entry[:1], callTag, protowire.AppendBytes(nil, call.EncodePayload()), entry[1:])
}

// cutCall returns nil for an entry without one.
func (c Command[Request, Response]) cutCall(encoded []byte) (call *protocol.AssignmentCall, message []byte) {
	if rest, hasTag := bytes.CutPrefix(encoded, callTag); hasTag && c.isIdempotent {
		payload, size := protowire.ConsumeBytes(rest)
		return protocol.DecodeAssignmentCall(payload), rest[size:]
	}
	return nil, encoded
}

// recordAssignment adds a command to assignments, unless call has already been applied or cancelled.
func (c Command[Request, Response]) recordAssignment(
	tx *Tx, call *protocol.AssignmentCall, encoded []byte,
) (isDuplicate bool, err error) {
	if call == nil {
		return false, nil
	}
	eventKey := c.computeEventKey(encoded)
	isDuplicate, err = findAssignment(tx, call, func(key Key) bool {
		return key.Uint64(1) == eventKey && (call.Nonce == 0 || key.Uint64(2) == call.Nonce)
	})
	if !isDuplicate && err == nil {
		addAssignment(tx, eventKey, call.Nonce)
	}
	return isDuplicate, err
}

// findAssignment reports whether a row after the start of call matches. It fails if call has been cancelled.
func findAssignment(reader Reader, call *protocol.AssignmentCall, matches func(Key) bool) (bool, error) {
	laterCount := 0
	for key := range assignments.Scan(reader, NewKey(call.StartRevision+1), nil) {
		if laterCount++; key.Uint64(1) == cancelledEventKey && key.Uint64(2) == call.Nonce {
			return false, newCancellationError(call)
		} else if matches(key) {
			return true, nil
		}
	}
	if laterCount >= maxAssignmentCount {
		return false, errcode.OutcomeUnknown.Errorf(
			"%d administrative changes have followed start_revision=%d, so the earlier tries are no longer known",
			laterCount, call.StartRevision)
	}
	return false, nil
}

func newCancellationError(call *protocol.AssignmentCall) error {
	return errcode.Aborted.Errorf("the administrative change %s has not taken effect, and is cancelled", call.FormatID())
}

func addAssignment(tx *Tx, eventKey, nonce uint64) {
	if assignmentCount.Increment(tx) > maxAssignmentCount {
		for key := range assignments.Scan(tx, nil, nil) {
			assignments.Delete(tx, key)
			break
		}
	}
	assignments.Put(tx, NewKey(tx.Revision(), eventKey, nonce), &protocol.Empty{})
}

// ResolveAssignment succeeds if call has taken effect. Otherwise it cancels call, and returns errcode.Aborted.
func (d *Database) ResolveAssignment(ctx context.Context, call *protocol.AssignmentCall) (*protocol.Empty, error) {
	err := d.Read(ctx, func(reader Reader) error {
		if call.Nonce == 0 || call.StartRevision > reader.Revision() {
			return errcode.InvalidArgument.Errorf("%s is not an administrative change of this cluster", call.FormatID())
		}
		return GetLevel(reader).Require(feature.Level3, "resolving an administrative change")
	})
	if err != nil {
		return nil, err
	}
	applied, err := resolveAssignmentCommand.Propose(ctx, d, call)
	if err == nil && applied == nil {
		err = newCancellationError(call)
	}
	return applied, err
}

// applyResolveAssignment returns nil after a cancellation, which an error would roll back.
func applyResolveAssignment(tx *Tx, call *protocol.AssignmentCall) (*protocol.Empty, error) {
	isApplied, err := findAssignment(tx, call, func(key Key) bool { return key.Uint64(2) == call.Nonce })
	if isApplied || err != nil {
		return &protocol.Empty{}, err
	}
	addAssignment(tx, cancelledEventKey, call.Nonce)
	return nil, nil
}
