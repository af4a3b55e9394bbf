package diskqueue

import "time"

const (
	// minRunningCount keeps the disk busy while the holder of one ticket uses the CPU.
	minRunningCount = 2
	// More tickets run until their estimated time reaches maxRunningTime, so flash gets a deep queue.
	maxRunningTime = 20 * time.Millisecond
	// maxRunningCount and maxRunningBytes bound the threads and the buffers that a disk holds when it hangs.
	maxRunningCount, maxRunningBytes = 256, 32 << 20
	// A group of writes is closed at maxGroupTime or maxGroupBytes, which bounds the delay that it causes to reads.
	maxGroupTime, maxGroupBytes = 80 * time.Millisecond, 16 << 20
)

func (q *Queue) hasCapacity() bool {
	return q.runningCount < minRunningCount || q.runningCount < maxRunningCount &&
		q.runningReads.Bytes < maxRunningBytes && q.speed.estimateTime(q.runningReads) < maxRunningTime
}

// enqueueTicket gives no credit for the time during which a class or a user was idle.
func (q *Queue) enqueueTicket(t *Ticket) {
	class := &q.classes[t.request.Class]
	class.startTag = max(class.startTag, q.virtualTime)
	t.user.startTag = max(t.user.startTag, class.virtualTime)
	t.state, t.user.waiting = stateWaiting, append(t.user.waiting, t)
	q.dispatchTickets()
}

func (q *Queue) dispatchTickets() {
	canRun := func(t *Ticket) bool { return t.write == nil || q.runningWrite == nil }
	for q.hasCapacity() {
		var next *Ticket
		for index := range q.classes {
			class := &q.classes[index]
			if next != nil && class.startTag >= q.classes[next.request.Class].startTag {
				continue
			}
			if candidate := class.findNextTicket(canRun); candidate != nil {
				next = candidate
			}
		}
		if next == nil {
			return
		}
		q.startTicket(next)
	}
}

// findNextTicket returns the first eligible ticket of the user with the lowest start tag, or nil.
func (c *classState) findNextTicket(isEligible func(*Ticket) bool) (next *Ticket) {
	for _, user := range c.users {
		if next != nil && user.startTag >= next.user.startTag {
			continue
		}
		for _, t := range user.waiting {
			if isEligible(t) {
				next = t
				break
			}
		}
	}
	return next
}

func (q *Queue) startTicket(t *Ticket) {
	t.state, t.startTime, t.runningCost = stateRunning, q.scheduler.Now(), t.request.Cost
	if q.runningCount++; q.runningCount == 1 {
		q.progressTime = t.startTime
	}
	q.virtualTime = max(q.virtualTime, q.classes[t.request.Class].startTag)
	q.chargeTicket(t, t.request.Cost)
	if t.write == nil {
		q.runningReads.add(t.runningCost, +1)
	} else {
		q.runningWrite = t
		q.mergeWrites(t)
	}
	q.classes[t.request.Class].running.add(t.runningCost, +1)
	t.ready.Notify()
}

// mergeWrites adds waiting writes of leader's class to its group.
func (q *Queue) mergeWrites(leader *Ticket) {
	total := &leader.runningCost
	for total.Bytes < maxGroupBytes && q.speed.estimateTime(Cost{Bytes: total.Bytes}) < maxGroupTime {
		next := q.classes[leader.request.Class].findNextTicket(func(t *Ticket) bool { return t.write != nil })
		if next == nil {
			return
		}
		q.chargeTicket(next, Cost{Bytes: next.request.Bytes})
		total.Bytes += next.request.Bytes
		next.state, leader.merged = stateMerged, append(leader.merged, next)
	}
}

// chargeTicket dequeues t, and advances the start tags of its class and its user by cost.
func (q *Queue) chargeTicket(t *Ticket, cost Cost) {
	class, duration := &q.classes[t.request.Class], q.speed.estimateTime(cost)
	t.user.waiting = removeElement(t.user.waiting, t)
	class.startTag += time.Duration(float64(duration) / policies[t.request.Class].share)
	// The increment keeps a stream of new users, who all start at virtualTime, from starving a user with a backlog.
	class.virtualTime = max(class.virtualTime+duration/time.Duration(len(class.users)+1), t.user.startTag)
	t.user.startTag += duration
}

// divideBusyTime divides elapsed among the classes in proportion to their running work.
func (q *Queue) divideBusyTime(elapsed time.Duration) {
	var total Cost
	for class := range q.classes {
		total.add(q.classes[class].running, +1)
	}
	scale := float64(elapsed) / float64(q.speed.estimateTime(total)+1)
	for class := range q.classes {
		q.classes[class].BusyTime += time.Duration(scale * float64(q.speed.estimateTime(q.classes[class].running)))
	}
}

func (q *Queue) finishTicket(t *Ticket) {
	class, now := &q.classes[t.request.Class], q.scheduler.Now()
	class.Completed.add(t.runningCost, +1)
	q.divideBusyTime(now - q.progressTime)
	class.running.add(t.runningCost, -1)
	class.activeUntil = now + activityWindow
	q.speed.recordWork(t.runningCost, now-q.progressTime)
	q.progressTime = now
	q.runningCount--
	if t.write == nil {
		q.runningReads.add(t.runningCost, -1)
	} else {
		q.runningWrite = nil
	}
	for _, merged := range t.merged {
		merged.ready.Notify()
	}
	q.dispatchTickets()
}
