package blockio

import (
	"sync"
	"time"
)

const (
	// The window's length is a number of large puts.
	minWindowLength, initialWindowLength, maxWindowLength = 3, 6, 1024
	// The window shrinks while a payload spends more than targetTransferTime on the client's link.
	targetTransferTime = time.Second
	// slowLinkFactor times the transfer time of a concurrent put is more than the client's own link explains.
	slowLinkFactor = 8
)

// putWindow bounds a client's large puts to what its link carries in about targetTransferTime.
type putWindow struct {
	// permits has one element for each put that may start.
	permits chan struct{}

	mutex  sync.Mutex
	length int
	// successTime and transferTime describe the latest put that succeeded.
	successTime, transferTime time.Duration
}

func newPutWindow(now time.Duration) *putWindow {
	window := &putWindow{permits: make(chan struct{}, maxWindowLength), length: initialWindowLength, successTime: now}
	for range window.length {
		window.releasePermit()
	}
	return window
}

func (w *putWindow) releasePermit() { w.permits <- struct{}{} }

// finishPut releases the permit of a put that succeeded, and adapts the window.
func (w *putWindow) finishPut(now, transferTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.successTime, w.transferTime = now, transferTime
	switch {
	case transferTime > targetTransferTime && w.length > minWindowLength:
		w.length--
		return
	case transferTime < targetTransferTime/2 && len(w.permits) == 0 && w.length < maxWindowLength:
		w.length++
		w.releasePermit()
	}
	w.releasePermit()
}

func (w *putWindow) getSuccessTime() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.successTime
}

// estimateLinkDelay returns how long the client's link may have delayed a request whose connection has spent
// transferTime on payloads since sentAt. That exceeds transferTime, because the kernel's queue hides some progress.
func (w *putWindow) estimateLinkDelay(sentAt, transferTime time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.successTime > sentAt {
		transferTime = min(transferTime, slowLinkFactor*w.transferTime)
	}
	return transferTime + max(transferTime, w.transferTime)/2
}
