package state

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

type followerReadKey struct{}

// AllowFollowerRead returns a context in which reads also succeed on a follower. They are still linearizable, but no
// longer prove that this replica leads.
func AllowFollowerRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, followerReadKey{}, true)
}

// IsFollowerReadAllowed reports whether ctx derives from AllowFollowerRead.
func IsFollowerReadAllowed(ctx context.Context) bool { return ctx.Value(followerReadKey{}) != nil }

type passedBarrierKey struct{}

// SkipReadBarrier returns a context in which Query reads the local state. That is linearizable if this replica has
// applied an entry that it proposed, or passed a barrier that it began, after the request arrived.
func SkipReadBarrier(ctx context.Context) context.Context {
	return context.WithValue(ctx, passedBarrierKey{}, true)
}

// IsReadBarrierSkipped reports whether ctx derives from SkipReadBarrier.
func IsReadBarrierSkipped(ctx context.Context) bool { return ctx.Value(passedBarrierKey{}) != nil }

// Query returns the result of read on a linearizable snapshot, so a former leader gives no answer.
func Query[Result any](
	ctx context.Context, database *Database, read func(Reader) (Result, error),
) (result Result, err error) {
	storeResult := func(reader Reader) (err error) {
		result, err = read(reader)
		return err
	}
	if IsReadBarrierSkipped(ctx) && database.machine.checkSuspension(errcode.Unavailable) == nil {
		err = database.ReadLocal(storeResult)
	} else {
		err = database.Read(ctx, storeResult)
	}
	return result, err
}
