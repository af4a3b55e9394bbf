package state

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
)

type startRevisionKey struct{}

// WithStartRevision records in ctx the revision that a client read before the first try of its request.
func WithStartRevision(ctx context.Context, revision uint64) context.Context {
	return context.WithValue(ctx, startRevisionKey{}, revision)
}

// NewIdempotentCommand declares a command that changes nothing if it directly follows an equal one. If this replica
// has applied an equal one after the revision of WithStartRevision, Propose logs nothing and returns a zero Response.
func NewIdempotentCommand[Request, Response any](id uint8, name string) Command[Request, Response] {
	return Command[Request, Response]{id: id, name: name, isIdempotent: true}
}

// computeEventKey returns the key of an encoded request. Its highest bit separates it from the inode numbers.
func (c Command[Request, Response]) computeEventKey(encoded []byte) uint64 {
	digest := sha256.Sum256(append([]byte{c.id}, encoded...))
	return binary.BigEndian.Uint64(digest[:]) | 1<<63
}

// detectDuplicate misses a command that precedes this replica's last start or snapshot, unless it was replayed.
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
