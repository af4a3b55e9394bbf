package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// shutdownTimeout bounds the wait for a system call on a hung file system, or for space on a full one.
const shutdownTimeout = 5 * time.Second

// runUntilShutdown returns the result of run, or nil once ctx has been done for shutdownTimeout. The process must then
// exit, which is as safe as a crash.
func runUntilShutdown(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		slog.Warn("exiting although a write to the data or backup directory has not returned", "timeout", shutdownTimeout)
		return nil
	}
}

// failureTimeout bounds the wait for the other tasks once one has failed.
const failureTimeout = 30 * time.Second

// runUntilFailure returns the result of run, or an error once run has not returned for failureTimeout after a task
// that it passed to watch has failed. The process must then exit.
func runUntilFailure(run func(watch func(task) task) error) error {
	result, failure := make(chan error, 1), make(chan error, 1)
	watch := func(watched task) task {
		return func(ctx context.Context) error {
			err := watched(ctx)
			if err != nil {
				select {
				case failure <- err:
				default:
				}
			}
			return err
		}
	}
	go func() { result <- run(watch) }()
	var cause error
	for expiry := (<-chan time.Time)(nil); ; {
		select {
		case err := <-result:
			return err
		case cause = <-failure:
			expiry = time.After(failureTimeout)
		case <-expiry:
			return fmt.Errorf("%s, and a write to the data or backup directory has not returned", cause.Error())
		}
	}
}

type task = func(context.Context) error
