package transport

import (
	"context"
	"time"
)

// abortDelay is how long a write may continue after its call ended, before the connection is closed under it.
const abortDelay = 100 * time.Millisecond

// writeWatchdog closes a socket whose write fails or stalls, because half a frame cannot be taken back. Most
// writes never block, and cost it nothing. Only the holder of the stream's write permit uses it.
type writeWatchdog struct {
	socket *rawSocket
	// timeout, if nonzero, is how long a write may make no progress.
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
	for isCancelled := false; ; {
		select {
		case <-finished:
			return
		case <-cancelled:
			isCancelled, cancelled, expired = true, nil, time.After(abortDelay)
		case <-expired:
			if remaining := w.timeout - w.socket.getStallTime(); !isCancelled && remaining > 0 {
				expired = time.After(remaining)
				continue
			}
			_ = w.socket.Close()
			return
		}
	}
}
