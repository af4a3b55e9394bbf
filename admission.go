package cowstore

import (
	"io"
	"time"

	"github.com/timbrel-animation/cowstore/internal/client/admission"
)

// Reads and commits that take longer than these lower the Client's concurrency limit.
const (
	targetReadLatency   = 100 * time.Millisecond
	targetCommitLatency = 500 * time.Millisecond
)

// acquirePermit treats the first read as a part of Open, which has waited for a processor.
func (r *Reader) acquirePermit() (*admission.Permit, error) {
	if r.hasRead.Swap(true) {
		if err := r.client.limiter.WaitForProcessor(r.ctx); err != nil {
			return nil, err
		}
	}
	return r.client.limiter.Acquire(r.ctx)
}

// admittedWriter finishes the permit of a streaming read at its first byte. From then on the consumer sets the pace.
type admittedWriter struct {
	output io.Writer
	permit *admission.Permit
}

func (w *admittedWriter) Write(p []byte) (int, error) {
	w.finishPermit(nil)
	return w.output.Write(p)
}

func (w *admittedWriter) finishPermit(err error) {
	if w.permit != nil {
		w.permit.Finish(targetReadLatency, err)
		w.permit = nil
	}
}
