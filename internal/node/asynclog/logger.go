// Package asynclog decouples logging from its output, so that a stalled log disk or pipe never stalls a node.
package asynclog

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	queueLength = 4096
	// flushTimeout lets a node exit although its log is stalled.
	flushTimeout = time.Second
)

// NewLogger returns a logger whose calls format a record and never wait for output. While the queue is full, records
// are dropped, and their count is logged afterwards. Call stop once, to write the queued records.
func NewLogger(output io.Writer, newHandler func(io.Writer) slog.Handler) (logger *slog.Logger, stop func()) {
	queue := &recordQueue{records: make(chan []byte, queueLength)}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		queue.writeRecords(output, slog.New(newHandler(output)), stopping)
	}()
	return slog.New(newHandler(queue)), func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(flushTimeout):
		}
	}
}

// recordQueue is an io.Writer for slog handlers, which write each record with one call.
type recordQueue struct {
	records      chan []byte
	droppedCount atomic.Int64
}

func (q *recordQueue) Write(record []byte) (int, error) {
	select {
	case q.records <- bytes.Clone(record):
	default:
		q.droppedCount.Add(1)
	}
	return len(record), nil
}

// writeRecords copies the queue to output until stopping is closed and the queue is empty.
func (q *recordQueue) writeRecords(output io.Writer, directLogger *slog.Logger, stopping <-chan struct{}) {
	for {
		select {
		case record := <-q.records:
			// There is nowhere to report that the log cannot be written.
			_, _ = output.Write(record)
			if count := q.droppedCount.Swap(0); count > 0 {
				directLogger.Warn("log records were dropped because the output was blocked", "record_count", count)
			}
		case <-stopping:
			if len(q.records) == 0 {
				return
			}
		}
	}
}
