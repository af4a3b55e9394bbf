package sched

import (
	"context"
	"time"
)

// Poll calls check at once and then after each interval, until it returns true or an error. It returns that error, or
// ctx's if ctx ends first.
func Poll(
	ctx context.Context, scheduler Scheduler, interval time.Duration, check func() (isDone bool, err error),
) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := Sleep(ctx, scheduler, interval); err != nil {
			return err
		}
	}
}
