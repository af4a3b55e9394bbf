package transport

import (
	"context"
	"io"
	"time"
)

// abortDelay is how long a write may continue after its call ended, before the connection is closed under it.
const abortDelay = 100 * time.Millisecond

// writeWatchdog closes a socket whose write fails or takes too long, because half a frame cannot be taken back. Most
// writes never block, and cost it nothing. Only the holder of the stream's write permit uses it.
type writeWatchdog struct {
	socket io.Closer
	// timeout, if nonzero, bounds each write from the time at which it first blocks.
	timeout time.Duration

	// cancelled belongs to the context of the current write. finished is nil until that write has blocked.
	cancelled <-chan struct{}
	finished  chan struct{}
}

func (w *writeWatchdog) superviseWrite(ctx context.Context, write func() error) error {
	w.cancelled = ctx.Done()
	err := write()
	if w.finished != nil {
		close(w.finished)
		w.finished = nil
	}
	if err != nil {
		_ = w.socket.Close()
	}
	return err
}

// arm is called each time the current write blocks.
func (w *writeWatchdog) arm() {
	if w.finished == nil {
		w.finished = make(chan struct{})
		go w.closeUnlessFinished(w.cancelled, w.finished)
	}
}

func (w *writeWatchdog) closeUnlessFinished(cancelled, finished <-chan struct{}) {
	var expired <-chan time.Time
	if w.timeout > 0 {
		expired = time.After(w.timeout)
	}
	for {
		select {
		case <-finished:
			return
		case <-cancelled:
			cancelled, expired = nil, time.After(abortDelay)
		case <-expired:
			_ = w.socket.Close()
			return
		}
	}
}
