package consensus

import (
	"context"
	"log/slog"
)

const maxQueuedRecords = 1024

// asyncHandler writes records from its own goroutine, so that a log file on a stalled disk does not block Raft. It
// drops records while its queue is full.
type asyncHandler struct {
	slog.Handler
	writes chan func()
}

func newAsyncHandler(target slog.Handler) asyncHandler {
	return asyncHandler{target, make(chan func(), maxQueuedRecords)}
}

func (h asyncHandler) Handle(ctx context.Context, record slog.Record) error {
	record = record.Clone()
	select {
	case h.writes <- func() { _ = h.Handler.Handle(ctx, record) }:
	default:
	}
	return nil
}

func (h asyncHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return asyncHandler{h.Handler.WithAttrs(attributes), h.writes}
}

func (h asyncHandler) WithGroup(name string) slog.Handler {
	return asyncHandler{h.Handler.WithGroup(name), h.writes}
}

// writeRecords returns after close, once the queue is empty.
func (h asyncHandler) writeRecords() {
	for write := range h.writes {
		write()
	}
}

func (h asyncHandler) close() { close(h.writes) }
