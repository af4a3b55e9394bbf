package node

import (
	"context"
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
