package transport

import (
	"context"
	"sync"
)

// cancelMethodID marks the one-way frame that cancels the request with the same ID. It is not a frameKind, because
// v0.1.0 closes the connection at an unknown kind, and only refuses an unknown method.
const cancelMethodID = 215

// sendCancellation does not wait for the connection.
func (c *connection) sendCancellation(requestID uint32) {
	header := frameHeader{kind: kindOneWay, method: cancelMethodID, requestID: requestID}
	// A failure closes the connection, which cancels all of its requests.
	go func() { _ = c.stream.sendFrame(c.lifetime, header, nil, nil) }()
}

// requestTable holds the requests of one connection that a server is executing.
type requestTable struct {
	mutex   sync.Mutex
	cancels map[uint32]context.CancelFunc
}

// addRequest returns the context of a handler. The caller calls finish when the handler has returned.
func (t *requestTable) addRequest(ctx context.Context, header frameHeader) (_ context.Context, finish func()) {
	ctx, cancel := context.WithTimeout(ctx, header.timeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cancels[header.requestID] = cancel
	return ctx, func() {
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.cancels, header.requestID)
	}
}

func (t *requestTable) cancelRequest(requestID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cancel, ok := t.cancels[requestID]; ok {
		cancel()
	}
}
