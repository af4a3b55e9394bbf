package diskqueue

import (
	"cmp"
	"slices"
)

// MaxPutBytes bounds the payloads of the admitted puts, except that a user below an equal share is still admitted.
const MaxPutBytes = 128 << 20

// sharedPutBytes leaves the rest of MaxPutBytes to small puts and to the users who hold no memory.
const sharedPutBytes = MaxPutBytes * 7 / 8

func (q *Queue) requestMemory(t *Ticket) {
	if !t.request.IsDeferrable {
		q.holdMemory(t, t.request.Bytes)
		return
	}
	t.HasMemory, q.deferred = make(chan struct{}), append(q.deferred, t)
	q.grantMemory()
}

func (q *Queue) releaseMemory(t *Ticket) {
	q.deferred = removeElement(q.deferred, t)
	q.holdMemory(t, -t.heldBytes)
	q.grantMemory()
}

func (q *Queue) holdMemory(t *Ticket, byteCount int64) {
	t.heldBytes += byteCount
	t.user.heldBytes += byteCount
	q.heldBytes += byteCount
}

// grantMemory serves the oldest put of the user who holds the least, as long as there is memory.
func (q *Queue) grantMemory() {
	for len(q.deferred) > 0 && q.heldBytes < MaxPutBytes {
		next := slices.MinFunc(q.deferred, func(a, b *Ticket) int { return cmp.Compare(a.user.heldBytes, b.user.heldBytes) })
		if next.user.heldBytes > 0 && q.heldBytes+next.request.Bytes > sharedPutBytes {
			return
		}
		q.deferred = removeElement(q.deferred, next)
		q.holdMemory(next, next.request.Bytes)
		close(next.HasMemory)
	}
}
