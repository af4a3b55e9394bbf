package consensus

import "sync"

// queue is a FIFO with one consumer. push never blocks, so the producers bound its length.
type queue[T any] struct {
	mutex    sync.Mutex
	items    []T
	isClosed bool
	// ready holds a value while there are items, and is closed with the queue.
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

// push returns false if the queue is closed.
func (q *queue[T]) push(item T) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	q.items = append(q.items, item)
	select {
	case q.ready <- struct{}{}:
	default:
	}
	return true
}

// takeAll removes every item. It reuses the memory of previous, an earlier result that the consumer has finished with.
func (q *queue[T]) takeAll(previous []T) []T {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}

// consume handles items until the queue is closed and empty.
func (q *queue[T]) consume(handle func(T)) {
	var items []T
	for range q.ready {
		items = q.takeAll(items)
		for _, item := range items {
			handle(item)
		}
	}
}

func (q *queue[T]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	close(q.ready)
}
