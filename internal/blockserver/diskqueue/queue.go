// Package diskqueue schedules the work of one disk.
//
// Admit bounds the backlog by its expected delay, and Wait divides the disk's time by weighted fair queueing: among
// the classes by their shares, and equally among the users of a class. A share that is not used goes to the others.
package diskqueue

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// Class is a kind of work with a minimum share of the disk's time.
type Class uint8

// The classes. Background is garbage collection and scrubbing.
const (
	Read Class = iota
	Put
	Repair
	Background
	ClassCount
)

// activityWindow is how long a class is expected to use its share after its last request.
const activityWindow = 100 * time.Millisecond

// sheddingWindow is how long the queue counts as shedding reads after it has refused one with a RefusalDelay.
const sheddingWindow = time.Second

// A class without maxDelay is never refused, because servers bound its concurrency.
var policies = [ClassCount]struct {
	name     string
	share    float64
	maxDelay time.Duration
	// timeoutCode ends a wait for a disk that hangs. To a reader, errcode.Unavailable would mean a missing block.
	timeoutCode errcode.Code
}{
	Read:       {"read", 0.55, 400 * time.Millisecond, errcode.Overloaded},
	Put:        {"put", 0.25, 2 * time.Second, errcode.Unavailable},
	Repair:     {name: "repair", share: 0.10},
	Background: {name: "background", share: 0.10},
}

func (c Class) String() string { return policies[c].name }

// Request describes work for Admit.
type Request struct {
	Class Class
	User  string
	Cost
	// MaxDelay, if not 0, declines a read that another replica may serve sooner.
	MaxDelay time.Duration
	// RefusalDelay, if not 0, lowers the class's limit on the expected delay while User has a backlog, as far as
	// overloadDetector allows. It thus orders the requests of one user, and yields nothing to another.
	RefusalDelay time.Duration
	// IsDeferrable marks a put whose payload is sent only once Ticket.HasMemory is closed.
	IsDeferrable bool
}

// Refusal is the errcode.Overloaded error of Admit.
type Refusal struct {
	error
	// Delay is the expected delay of the refused request.
	Delay time.Duration
}

func (r *Refusal) Unwrap() error { return r.error }

// Queue is the scheduler of one disk. It is safe for concurrent use, and only a Ticket's Wait methods block.
type Queue struct {
	scheduler sched.Scheduler

	mutex   sync.Mutex
	speed   speedEstimator
	classes [ClassCount]classState
	// virtualTime is the start tag of the class that was dispatched last.
	virtualTime  time.Duration
	runningCount int
	// runningReads is the cost of the running tickets other than the write.
	runningReads     Cost
	runningWrite     *Ticket
	lastWriteEndTime time.Duration
	sheddingEndTime  time.Duration
	// progressTime is the later of the last completion and the start of the busy period.
	progressTime time.Duration
	failure      error
	// heldBytes is the memory that puts have been granted, and deferred lists the others in order of arrival.
	heldBytes int64
	deferred  []*Ticket
	// repaidAt has, for each user, the time at which the debt of light_users.go reaches 0.
	repaidAt map[string]time.Duration
}

type classState struct {
	ClassStatistics
	// users are those with tickets, in order of arrival.
	users []*userState
	// startTag orders the classes, and virtualTime is the start tag of the user who was dispatched last.
	startTag, virtualTime time.Duration
	activeUntil           time.Duration
	running               Cost
	overload              overloadDetector
}

type userState struct {
	name        string
	ticketCount int
	backlog     Cost
	heldBytes   int64
	startTag    time.Duration
	waiting     []*Ticket
}

// New returns an empty Queue.
func New(scheduler sched.Scheduler) *Queue {
	q := &Queue{scheduler: scheduler, repaidAt: map[string]time.Duration{}}
	q.lastWriteEndTime, q.sheddingEndTime = scheduler.Now(), scheduler.Now()
	q.speed.seekNanoseconds, q.speed.byteNanoseconds = initialSeekNanoseconds, initialByteNanoseconds
	for class := range q.classes {
		q.classes[class].activeUntil = scheduler.Now()
	}
	return q
}

// Admit reserves disk time, or returns a *Refusal. The caller releases the Ticket.
func (q *Queue) Admit(request Request) (*Ticket, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	class := &q.classes[request.Class]
	delay, ahead := q.estimateDelay(request)
	limit, user := policies[request.Class].maxDelay, class.findUser(request.User)
	if user != nil && request.RefusalDelay > 0 {
		limit = min(limit, class.overload.getRefusalDelay(request))
	}
	isOverloaded := limit > 0 && delay > limit ||
		request.Class == Put && !request.IsDeferrable && min(ahead.Bytes, q.heldBytes) >= MaxPutBytes
	if isOverloaded {
		class.RefusedCount++
		if request.Class == Read && request.RefusalDelay > 0 {
			q.sheddingEndTime = q.scheduler.Now() + sheddingWindow
		}
	}
	if request.Class == Read {
		delay = q.estimateReadCost(ahead)
	} else {
		// Clients allow twice the reported delay.
		delay += q.estimateBacklog(Repair) + q.getBatchingDelay(request.Class)/2
	}
	isAdmitted := !isOverloaded && delay <= cmp.Or(request.MaxDelay, delay)
	if class.overload.recordResult(request, isAdmitted); !isAdmitted {
		return nil, &Refusal{Delay: max(delay, time.Microsecond), error: errcode.Overloaded.Errorf(
			"the disk is overloaded: class=%s expected_delay=%s queued_bytes=%d", request.Class, delay, ahead.Bytes)}
	}
	if user == nil {
		user = &userState{name: request.User}
		class.users = append(class.users, user)
	}
	user.ticketCount++
	user.backlog.add(request.Cost, +1)
	class.QueuedCount++
	ticket := &Ticket{Delay: delay, queue: q, request: request, user: user}
	if request.Class == Put {
		q.requestMemory(ticket)
	}
	return ticket, nil
}

func (c *classState) findUser(name string) *userState {
	if index := slices.IndexFunc(c.users, func(user *userState) bool { return user.name == name }); index >= 0 {
		return c.users[index]
	}
	return nil
}

// EstimateDelay returns how long request would wait for the disk.
func (q *Queue) EstimateDelay(request Request) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay, _ := q.estimateDelay(request)
	return delay
}

// estimateDelay also returns the work of request's class that precedes it.
func (q *Queue) estimateDelay(request Request) (delay time.Duration, ahead Cost) {
	now := q.scheduler.Now()
	ahead = q.sumPrecedingWork(request)
	var activeShare float64
	for class := range ClassCount {
		if state := &q.classes[class]; class == request.Class || state.QueuedCount > 0 || now < state.activeUntil {
			activeShare += policies[class].share
		}
	}
	delay = time.Duration(float64(q.speed.estimateTime(ahead)) * activeShare / policies[request.Class].share)
	// A disk that has made no progress for some time is expected to need as long again.
	if !q.hasCapacity() {
		delay = max(delay, now-q.progressTime)
	}
	if request.Class == Put && q.runningWrite != nil {
		delay = max(delay, now-q.runningWrite.startTime)
	}
	return delay, ahead
}

// sumPrecedingWork counts each other user's backlog up to that of request's user, because users are served equally.
func (q *Queue) sumPrecedingWork(request Request) (ahead Cost) {
	class := &q.classes[request.Class]
	own := request.Cost
	if user := class.findUser(request.User); user != nil {
		own.add(user.backlog, +1)
	}
	ownTime := float64(q.speed.estimateTime(own) + 1)
	for _, user := range class.users {
		// Each user's first request precedes a new one, however small that is.
		part := min(max(ownTime/float64(q.speed.estimateTime(user.backlog)+1), 1/float64(user.ticketCount)), 1)
		ahead.add(Cost{int64(part*float64(user.backlog.Seeks) + 0.5), int64(part * float64(user.backlog.Bytes))}, +1)
	}
	return ahead
}

// estimateReadCost returns the delay by which a client chooses among replicas. A read waits for the running work and
// for the reads ahead. It overtakes the queued puts and repairs, but counting them moves it to a disk with spare time.
func (q *Queue) estimateReadCost(ahead Cost) time.Duration {
	for class := Put; class < ClassCount; class++ {
		ahead.add(q.classes[class].running, +1)
	}
	delay := q.speed.estimateTime(ahead)
	if q.runningCount > 0 {
		// Work that is overdue is expected to need as long again. The waiting reads make no progress meanwhile.
		running := min(delay, q.estimateRunningTime())
		delay += (running - (q.scheduler.Now() - q.progressTime)).Abs() - running
	}
	return delay + q.estimateWaitingTime(Put)/2 + q.estimateWaitingTime(Repair)
}

func (q *Queue) estimateWaitingTime(class Class) time.Duration {
	return max(q.estimateBacklog(class)-q.speed.estimateTime(q.classes[class].running), 0)
}

func (q *Queue) estimateBacklog(class Class) time.Duration {
	return q.speed.estimateTime(q.sumBacklog(class))
}

func (q *Queue) sumBacklog(class Class) (backlog Cost) {
	for _, user := range q.classes[class].users {
		backlog.add(user.backlog, +1)
	}
	return backlog
}

// ClassStatistics describes the work of one class since New.
type ClassStatistics struct {
	// QueuedCount is the number of tickets that are not released, and QueuedTime their estimated disk time.
	QueuedCount int64
	QueuedTime  time.Duration
	// DroppedCount counts the tickets whose wait ended before their turn.
	RefusedCount, DroppedCount int64
	Completed                  Cost
	// BusyTime is the class's part of the time during which work was running.
	BusyTime time.Duration
}

// GetStatistics returns the statistics of each class.
func (q *Queue) GetStatistics() (statistics [ClassCount]ClassStatistics) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for class := range q.classes {
		statistics[class] = q.classes[class].ClassStatistics
		statistics[class].QueuedTime = q.estimateBacklog(Class(class))
	}
	return statistics
}
