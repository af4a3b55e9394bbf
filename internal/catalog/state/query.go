package state

import "context"

type followerReadKey struct{}

// AllowFollowerRead returns a context in which reads also succeed on a follower. They are still linearizable, but no
// longer prove that this replica leads.
func AllowFollowerRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, followerReadKey{}, true)
}

// IsFollowerReadAllowed reports whether ctx derives from AllowFollowerRead.
func IsFollowerReadAllowed(ctx context.Context) bool { return ctx.Value(followerReadKey{}) != nil }

// Query returns the result of read on a linearizable snapshot, so a former leader gives no answer.
func Query[Result any](
	ctx context.Context, database *Database, read func(Reader) (Result, error),
) (result Result, err error) {
	err = database.Read(ctx, func(reader Reader) (err error) {
		result, err = read(reader)
		return err
	})
	return result, err
}
