package flow

import (
	"container/heap"
	"container/list"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// waiter is a request that could not be admitted at once.
type waiter struct {
	ticket      *Ticket
	arrivalTime time.Duration
	// dequeued is notified when the request is admitted or shed.
	dequeued sched.Signal
	isShed   bool
	// backlog and element are nil once the request has left the queue.
	backlog *backlog
	element *list.Element
}

func (w *waiter) isQueued() bool { return w.backlog != nil }

// backlog has the waiting requests of one user, oldest first. It is never empty.
type backlog struct {
	waiters     list.List
	waitingCost int64
	// startTag is the virtual time at which the user's next request starts, and finishTag adds the cost of the oldest.
	startTag, finishTag int64
	// sequence breaks ties between finish tags in order of arrival.
	sequence uint64
	// heap is class.timely or class.late.
	heap      *backlogHeap
	heapIndex int
}

func (b *backlog) getWaiter(isNewest bool) *waiter {
	if isNewest {
		return b.waiters.Back().Value.(*waiter)
	}
	return b.waiters.Front().Value.(*waiter)
}

// moveTo takes nil for a backlog that has become empty.
func (b *backlog) moveTo(target *backlogHeap) {
	if b.heap != nil {
		heap.Remove(b.heap, b.heapIndex)
	}
	if b.heap = target; target != nil {
		heap.Push(target, b)
	}
}

// class orders users by self-clocked fair queueing. A request pays its cost before it is admitted, so a user without
// waiting requests needs no state.
//
// A user whose requests are all late leaves the round until the next arrives, and such users share one admission in
// priorityWeight+1. A new request would otherwise wait for a round of every user that has an old one.
type class struct {
	backlogs     map[string]*backlog
	timely, late backlogHeap
	// timelyCost is what timely users were admitted while late ones waited, since the last admission of one.
	timelyCost   int64
	waitingCost  int64
	waitingCount int
	// virtualTime is the finish tag of the last admitted request.
	virtualTime  int64
	lastSequence uint64
	// overtakingCost is what higher priorities were admitted while this class waited, since its last admission.
	overtakingCost int64
	// largest is the largest backlog that has grown since it was itself chosen, or nil. That takes constant time, and a
	// user who floods the queue is chosen at each arrival.
	largest *backlog
}

// selectWaiter returns the class's next request, or nil.
func (c *class) selectWaiter(isLate func(*waiter) bool) *waiter {
	for len(c.timely) > 0 && isLate(c.timely[0].getWaiter(true)) {
		c.timely[0].moveTo(&c.late)
	}
	if len(c.late) > 0 {
		if next := c.late[0].getWaiter(true); len(c.timely) == 0 || c.timelyCost/priorityWeight >= next.ticket.request.Cost {
			return next
		}
	}
	if len(c.timely) == 0 {
		return nil
	}
	return c.timely[0].getWaiter(isLate(c.timely[0].getWaiter(false)))
}

// getLargestBacklog requires a waiting request.
func (c *class) getLargestBacklog() *backlog {
	switch {
	case c.largest != nil:
		return c.largest
	case len(c.late) > 0:
		return c.late[len(c.late)-1]
	}
	return c.timely[len(c.timely)-1]
}

func (c *class) addWaiter(waiting *waiter) {
	request := waiting.ticket.request
	user := c.backlogs[request.User]
	if user == nil {
		if c.backlogs == nil {
			c.backlogs = map[string]*backlog{}
		}
		user = &backlog{}
		c.backlogs[request.User] = user
	}
	waiting.backlog, waiting.element = user, user.waiters.PushBack(waiting)
	if user.heap != &c.timely {
		c.lastSequence++
		user.startTag, user.sequence = max(user.startTag, c.virtualTime), c.lastSequence
		user.finishTag = user.startTag + user.getWaiter(false).ticket.request.Cost
		user.moveTo(&c.timely)
	}
	user.waitingCost += request.Cost
	c.waitingCost += request.Cost
	c.waitingCount++
	if c.largest == nil || user.waitingCost >= c.largest.waitingCost {
		c.largest = user
	}
}

// serveWaiter removes an admitted request, and charges its user.
func (c *class) serveWaiter(waiting *waiter) {
	c.virtualTime, c.overtakingCost = max(c.virtualTime, waiting.backlog.finishTag), 0
	if c.timelyCost += waiting.ticket.request.Cost; len(c.late) == 0 || waiting.backlog.heap == &c.late {
		c.timelyCost = 0
	}
	waiting.backlog.startTag += waiting.ticket.request.Cost
	c.removeWaiter(waiting)
}

func (c *class) removeWaiter(waiting *waiter) {
	user, request := waiting.backlog, waiting.ticket.request
	user.waiters.Remove(waiting.element)
	waiting.backlog, waiting.element = nil, nil
	user.waitingCost -= request.Cost
	c.waitingCost -= request.Cost
	c.waitingCount--
	if user.waiters.Len() > 0 {
		user.finishTag = user.startTag + user.getWaiter(false).ticket.request.Cost
		heap.Fix(user.heap, user.heapIndex)
		return
	}
	user.moveTo(nil)
	delete(c.backlogs, request.User)
	if c.largest == user {
		c.largest = nil
	}
}

// backlogHeap implements heap.Interface.
type backlogHeap []*backlog

func (h *backlogHeap) Len() int { return len(*h) }

func (h *backlogHeap) Less(i, j int) bool {
	left, right := (*h)[i], (*h)[j]
	return left.finishTag < right.finishTag || left.finishTag == right.finishTag && left.sequence < right.sequence
}

func (h *backlogHeap) Swap(i, j int) {
	order := *h
	order[i], order[j] = order[j], order[i]
	order[i].heapIndex, order[j].heapIndex = i, j
}

func (h *backlogHeap) Push(element any) {
	user := element.(*backlog)
	user.heapIndex = len(*h)
	*h = append(*h, user)
}

func (h *backlogHeap) Pop() any {
	lastIndex := len(*h) - 1
	user := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return user
}
