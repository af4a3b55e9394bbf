// Package sorted computes the union of ascending sequences.
package sorted

import (
	"container/heap"
	"iter"
)

// Source returns the next element of an ascending sequence, or false at its end.
type Source[T any] func() (T, bool)

// Union consumes sources and yields each distinct element once, in ascending order.
func Union[T any](sources []Source[T], compare func(T, T) int) iter.Seq[T] {
	return func(yield func(T) bool) {
		queue := &cursorHeap[T]{compare: compare}
		for _, source := range sources {
			if head, ok := source(); ok {
				heap.Push(queue, cursor[T]{head, source})
			}
		}
		for queue.Len() > 0 {
			smallest := queue.cursors[0].head
			if !yield(smallest) {
				return
			}
			for queue.Len() > 0 && compare(queue.cursors[0].head, smallest) == 0 {
				queue.advanceFirst()
			}
		}
	}
}

type cursor[T any] struct {
	head T
	next Source[T]
}

type cursorHeap[T any] struct {
	cursors []cursor[T]
	compare func(T, T) int
}

func (h *cursorHeap[T]) advanceFirst() {
	head, ok := h.cursors[0].next()
	if !ok {
		heap.Pop(h)
		return
	}
	h.cursors[0].head = head
	heap.Fix(h, 0)
}

func (h *cursorHeap[T]) Len() int { return len(h.cursors) }

func (h *cursorHeap[T]) Less(i, j int) bool {
	return h.compare(h.cursors[i].head, h.cursors[j].head) < 0
}

func (h *cursorHeap[T]) Swap(i, j int) { h.cursors[i], h.cursors[j] = h.cursors[j], h.cursors[i] }

func (h *cursorHeap[T]) Push(value any) { h.cursors = append(h.cursors, value.(cursor[T])) }

func (h *cursorHeap[T]) Pop() any {
	last := h.cursors[len(h.cursors)-1]
	h.cursors = h.cursors[:len(h.cursors)-1]
	return last
}
