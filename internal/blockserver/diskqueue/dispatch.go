package diskqueue

import (
	"cmp"
	"time"
)

const (
	// minRunningCount keeps the disk busy while the holder of one ticket uses the CPU.
	minRunningCount = 2
	// More tickets run until their estimated time reaches maxRunningTime, so flash gets a deep queue.
	maxRunningTime = 20 * time.Millisecond
	// maxRunningCount and maxRunningBytes bound the threads and the buffers that a disk holds when it hangs.
	maxRunningCount, maxRunningBytes = 256, 32 << 20
	// A group of writes is closed at maxGroupTime or maxGroupBytes, which bounds the delay that it causes to reads.
	maxGroupTime, maxGroupBytes = 80 * time.Millisecond, 16 << 20
	// Work of exclusiveTime or more runs alone. On a hard disk, a request between two of its parts would add a seek.
	exclusiveTime = 40 * time.Millisecond
	// Puts yield to reads for the time of batchingBytes, up to maxBatchingDelay, and so form larger groups.
	batchingBytes, maxBatchingDelay = 48 << 20, 400 * time.Millisecond
	// After readDeadline, a read precedes the other classes, unless the start tag of reads leads by maxReadTagLead.
	readDeadline, maxReadTagLead = 120 * time.Millisecond, time.Second
)

func (q *Queue) estimateRunningTime() time.Duration {
	var total Cost
	for class := range q.classes {
		total.add(q.classes[class].running, +1)
	}
	return q.speed.estimateTime(total)
}

func (q *Queue) hasCapacity() bool {
	// A request that is overdue may be stuck, and does not keep the disk to itself.
	if running := q.estimateRunningTime(); running >= exclusiveTime && q.scheduler.Now()-q.progressTime < 2*running {
		return false
	}
	return q.runningCount < minRunningCount || q.runningCount < maxRunningCount &&
		q.runningReads.Bytes < maxRunningBytes && q.speed.estimateTime(q.runningReads) < maxRunningTime
}

// enqueueTicket gives no credit for the time during which a class or a user was idle.
func (q *Queue) enqueueTicket(t *Ticket) {
	class := &q.classes[t.request.Class]
	minStartTag := q.virtualTime
	if head := class.findNextTicket(func(*Ticket) bool { return true }); head != nil {
		// A class that waits gains credit for only its next ticket.
		minStartTag -= head.request.Class.divideByShare(q.speed.estimateTime(head.request.Cost))
	}
	class.startTag = max(class.startTag, minStartTag)
	t.user.startTag = max(t.user.startTag, class.virtualTime)
	t.state, t.enqueueTime, t.user.waiting = stateWaiting, q.scheduler.Now(), append(t.user.waiting, t)
	q.dispatchTickets()
}

// getBatchingDelay returns how long a write of class yields. It is 0 unless reads can use the disk meanwhile, and the
// group has room. The end of a read therefore always follows, and no timer is needed.
func (q *Queue) getBatchingDelay(class Class) time.Duration {
	if class != Put || q.estimateBacklog(Read) < maxRunningTime/2 || q.isGroupFull(q.sumBacklog(Put).Bytes) {
		return 0
	}
	return min(q.speed.estimateTime(Cost{Bytes: batchingBytes}), maxBatchingDelay)
}

func (q *Queue) isGroupFull(byteCount int64) bool {
	return byteCount >= maxGroupBytes || q.speed.estimateTime(Cost{Bytes: byteCount}) >= maxGroupTime
}

func (q *Queue) dispatchTickets() {
	canRun := func(t *Ticket) bool {
		return t.write == nil ||
			q.runningWrite == nil && q.scheduler.Now()-t.enqueueTime >= q.getBatchingDelay(t.request.Class)
	}
	for q.hasCapacity() {
		var next *Ticket
		for class := range q.classes {
			candidate := q.classes[class].findNextTicket(canRun)
			if candidate != nil && (next == nil || q.computeDispatchTag(candidate) < q.computeDispatchTag(next)) {
				next = candidate
			}
		}
		if next == nil {
			return
		}
		q.virtualTime = max(q.virtualTime, q.classes[next.request.Class].startTag)
		q.startTicket(q.preferLightUser(q.preferDelayedRead(next)))
	}
}

// computeDispatchTag returns the start tag that t's class will have after t. It puts short work before long work.
func (q *Queue) computeDispatchTag(t *Ticket) time.Duration {
	if q.isSheddingReads() {
		return q.classes[t.request.Class].startTag
	}
	return q.classes[t.request.Class].startTag + t.request.Class.divideByShare(q.speed.estimateTime(t.request.Cost))
}

// isSheddingReads reports whether refusals bound the delay of reads. Any time that puts yielded would then only admit
// more reads.
func (q *Queue) isSheddingReads() bool { return q.scheduler.Now() < q.sheddingEndTime }

func (c Class) divideByShare(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / policies[c].share)
}

// preferDelayedRead gives the turn of next to a read that has waited for a group of writes, or for readDeadline. The
// other classes get their time back afterwards.
func (q *Queue) preferDelayedRead(next *Ticket) *Ticket {
	reads := &q.classes[Read]
	if next.request.Class == Read || q.isSheddingReads() || reads.startTag-q.virtualTime >= maxReadTagLead {
		return next
	}
	isDelayed := func(t *Ticket) bool {
		return t.enqueueTime < max(q.lastWriteEndTime, q.scheduler.Now()-readDeadline)
	}
	return cmp.Or(reads.findNextTicket(isDelayed), next)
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

// mergeWrites adds waiting writes of leader's class to its group, except those that fill a group alone.
func (q *Queue) mergeWrites(leader *Ticket) {
	total := &leader.runningCost
	for !q.isGroupFull(total.Bytes) {
		next := q.classes[leader.request.Class].findNextTicket(func(t *Ticket) bool {
			return t.write != nil && (!leader.isPreferred || t.user == leader.user) && !q.isGroupFull(t.request.Bytes)
		})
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
	class.startTag += t.request.Class.divideByShare(duration)
	// The increment keeps a stream of new users, who all start at virtualTime, from starving a user with a backlog.
	class.virtualTime = max(class.virtualTime+duration/time.Duration(len(class.users)+1), t.user.startTag)
	t.user.startTag += duration
	q.addDebt(t, duration)
}

// divideBusyTime divides elapsed among the classes in proportion to their running work.
func (q *Queue) divideBusyTime(elapsed time.Duration) {
	scale := float64(elapsed) / float64(q.estimateRunningTime()+1)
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
		q.runningWrite, q.lastWriteEndTime = nil, now
	}
	for _, merged := range t.merged {
		merged.ready.Notify()
	}
}
