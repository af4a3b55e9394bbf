package virtual

import (
	"bytes"
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// maxCompletionDelay lets a few clients fill a server's send queue, as a thousand do in production.
const maxCompletionDelay = time.Minute

// ReserveMemory implements rpc.Responder.
func (c *call) ReserveMemory(context.Context, int) error { return nil }

// AttachFile implements rpc.Responder.
func (c *call) AttachFile(*buffer.FileRange) { panic("a simulated disk has no file descriptors") }

// TakePayload implements rpc.Responder. It copies, because the request may be duplicated.
func (c *call) TakePayload() *buffer.Buffer { return buffer.Wrap(bytes.Clone(c.payload)) }

// SetCompletion implements rpc.Responder.
func (c *call) SetCompletion(complete func()) {
	c.world.Schedule(c.world.DrawDuration(c.maxLatency, maxCompletionDelay), func() { c.server.process.Go(complete) })
}
