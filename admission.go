package cowstore

import (
	"context"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/client/admission"
)

// Reads and commits that take longer than these lower the Client's concurrency limit.
const (
	targetReadLatency   = 100 * time.Millisecond
	targetCommitLatency = 500 * time.Millisecond
)

// newOperation returns the state that the requests of one read or one transaction share.
func (c *Client) newOperation(ctx context.Context) *retry.Operation {
	operation := c.limiter.NewOperation()
	if outage.FromContext(ctx) != nil {
		// The operation is a step of a transfer.
		operation.RecordProgress(retry.TransferSize)
	}
	return operation
}

// joinOperation returns the context of the requests of one of t's calls.
func (t *Transaction) joinOperation(ctx context.Context) context.Context {
	t.upload.Operation.RestartIfExpired()
	return retry.WithOperation(ctx, t.upload.Operation)
}

// admitRead returns the context of one read. The first one is a part of Open, which has waited for a processor.
func (r *Reader) admitRead() (context.Context, *admission.Permit, error) {
	operation := r.openOperation.Swap(nil)
	isNew := operation == nil
	if isNew {
		operation = r.client.newOperation(r.ctx)
		operation.RecordProgress(r.readBytes.Load())
	}
	ctx := retry.WithOperation(r.ctx, operation)
	if isNew {
		if err := r.client.limiter.WaitForProcessor(ctx); err != nil {
			return nil, nil, err
		}
	}
	permit, err := r.client.limiter.Acquire(ctx)
	if err == nil {
		permit.ReleaseWhenShed(operation)
	}
	return ctx, permit, err
}

// finishPermit ends an operation of size bytes. The latency of one that a proxy admits does not lower the client's
// limit: the few that wait in the proxy's queue would hold back the new ones, which it serves first.
func (c *Client) finishPermit(permit *admission.Permit, size int64, targetLatency time.Duration, err error) {
	if c.blocks.IsAdmittedByProxy(size) {
		permit.Release()
	} else {
		permit.Finish(targetLatency, err)
	}
}

// admittedWriter finishes the permit of a streaming read at its first byte. From then on the consumer sets the pace.
type admittedWriter struct {
	client    *Client
	output    io.Writer
	length    int64
	permit    *admission.Permit
	operation *retry.Operation
}

func (w *admittedWriter) Write(p []byte) (int, error) {
	w.finishPermit(nil)
	w.operation.RecordProgress(int64(len(p)))
	return w.output.Write(p)
}

func (w *admittedWriter) finishPermit(err error) {
	if w.permit != nil {
		w.client.finishPermit(w.permit, w.length, targetReadLatency, err)
		w.permit = nil
	}
}
