package state

import "context"

// Query returns the result of read on a linearizable snapshot, so a former leader gives no answer.
func Query[Result any](ctx context.Context, database *Database, read func(Reader) (Result, error)) (result Result, err error) {
	err = database.Read(ctx, func(reader Reader) (err error) {
		result, err = read(reader)
		return err
	})
	return result, err
}
