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

const maxAssignmentCount = 4096

var (
	// assignments has the last maxAssignmentCount idempotent commands that had a start revision.
	assignments     = NewTable[protocol.Empty](245) // revision, event key
	assignmentCount = NewCounter(246)

	// startRevisionTag begins an entry's message if a start revision follows. No request has its field.
	startRevisionTag = protowire.AppendTag(nil, 2046, protowire.Fixed64Type)
)

type startRevisionKey struct{}

// WithStartRevision records in ctx the revision that a client read before the first try of its request.
func WithStartRevision(ctx context.Context, revision uint64) context.Context {
	return context.WithValue(ctx, startRevisionKey{}, revision)
}

// NewIdempotentCommand declares a command that changes nothing if it directly follows an equal one. If an equal one has
// been applied after the revision of WithStartRevision, it has no effect, and Propose returns a zero Response.
func NewIdempotentCommand[Request, Response any](id uint8, name string) Command[Request, Response] {
	return Command[Request, Response]{id: id, name: name, isIdempotent: true}
}

// computeEventKey returns the key of an encoded request. Its highest bit separates it from the inode numbers.
func (c Command[Request, Response]) computeEventKey(encoded []byte) uint64 {
	digest := sha256.Sum256(append([]byte{c.id}, encoded...))
	return binary.BigEndian.Uint64(digest[:]) | 1<<63
}

// detectDuplicate is the only check below feature.Level3. It misses a command that precedes this replica's last start
// or snapshot, unless it was replayed.
func (c Command[Request, Response]) detectDuplicate(
	ctx context.Context, database *Database, encoded []byte,
) (bool, error) {
	if !c.isIdempotent {
		return false, nil
	}
	startRevision, ok := ctx.Value(startRevisionKey{}).(uint64)
	if !ok {
		return false, nil
	}
	if err := database.log.ReadBarrier(ctx); err != nil {
		return false, err
	}
	if event, _ := database.FindEvent(c.computeEventKey(encoded)); event.Revision <= startRevision {
		return false, nil
	}
	// An event is visible before the writes of its command are.
	return true, database.log.ReadBarrier(ctx)
}

// insertStartRevision lets the log itself skip a duplicate, whichever replica leads by then.
func (c Command[Request, Response]) insertStartRevision(ctx context.Context, database *Database, entry []byte) []byte {
	startRevision, ok := ctx.Value(startRevisionKey{}).(uint64)
	if !ok || !c.isIdempotent || database.GetLocalLevel() < feature.Level3 {
		return entry
	}
	return slices.Concat(entry[:1], startRevisionTag, protowire.AppendFixed64(nil, startRevision), entry[1:])
}

// cutStartRevision returns nil for an entry without one.
func (c Command[Request, Response]) cutStartRevision(encoded []byte) (startRevision *uint64, message []byte) {
	if rest, hasTag := bytes.CutPrefix(encoded, startRevisionTag); hasTag && c.isIdempotent {
		revision, size := protowire.ConsumeFixed64(rest)
		return &revision, rest[size:]
	}
	return nil, encoded
}

// recordAssignment adds a command to assignments, unless an equal one has been applied after startRevision.
func (c Command[Request, Response]) recordAssignment(
	tx *Tx, startRevision *uint64, encoded []byte,
) (isDuplicate bool, err error) {
	if startRevision == nil {
		return false, nil
	}
	eventKey, laterCount := c.computeEventKey(encoded), 0
	for key := range assignments.Scan(tx, NewKey(*startRevision+1), nil) {
		if laterCount++; key.Uint64(1) == eventKey {
			return true, nil
		}
	}
	if laterCount >= maxAssignmentCount {
		return false, errcode.OutcomeUnknown.Errorf(
			"%d administrative changes have followed start_revision=%d of %s, so its earlier tries are no longer known",
			laterCount, *startRevision, c.name)
	}
	if assignmentCount.Increment(tx) > maxAssignmentCount {
		for key := range assignments.Scan(tx, nil, nil) {
			assignments.Delete(tx, key)
			break
		}
	}
	assignments.Put(tx, NewKey(tx.Revision(), eventKey), &protocol.Empty{})
	return false, nil
}
