// Package admission bounds the work that one client has in progress while the cluster is saturated.
//
// An operation that waits before it starts holds no buffer and no base version, whereas one that waits in the cluster
// holds both, and meets more conflicts. journal/overload.md has the measurements.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// Slow operations lower the limit to minLimit, which keeps a distant or slow cluster busy. Only those that take
	// severeFactor times their target, as large blocks do under overload, lower it to severeMinLimit.
	minLimit       = 16
	severeMinLimit = 4
	severeFactor   = 4
	// The limit rises by 1 after this many fast operations. Fast reads must not outweigh the fewer commits that are slow.
	fastCountPerIncrease = 16
	// An operation is refused if maxQueueLength others wait, the first for longer than maxQueueDelay. The length spares a
	// program with a fixed number of workers, and the delay spares a burst.
	maxQueueLength = 256
	maxQueueDelay  = 500 * time.Millisecond
	// The queue serves the newest first for reversalTime after an operation has failed from overload or is about to.
	reversalTime = 3 * time.Second
	// stallTimeout without any progress indicates an outage and not saturation. The operations in progress then use no
	// resources, and must not block those that do not depend on the failed server.
	stallTimeout = time.Second
	// reservationTimeout bounds how long a reserved Permit counts, and is the interval at which waiters check timeouts.
	reservationTimeout = 250 * time.Millisecond
	// maxRefusedWriteCount bounds the writes while servers refuse one, because each keeps its data in memory.
	maxRefusedWriteCount = 4
)

// Kind separates the operations that hold data from those that do not.
type Kind uint8

// The kinds of operations.
const (
	Read Kind = iota
	Write
	kindCount
)

// Limiter is an adaptive concurrency limit for all kinds of operations, which are thus refused in proportion to their
// arrivals. It has no limit until an operation is slow. Each slow one lowers the limit, and fast
// ones raise it gradually. It is safe for concurrent use.
type Limiter struct {
	scheduler sched.Scheduler
	timeout   time.Duration
	retries   *retry.Budget

	mutex        sync.Mutex
	limit        int
	fastCount    int
	activeCounts [kindCount]int
	// A put in a backoff uses no resource of the cluster, and does not count against limit.
	refusedWriteCount int
	// progressedAt is when an operation was last admitted or ended.
	progressedAt time.Duration
	// newestFirstUntil reverses the queue while operations time out from overload. In FIFO order all would be late.
	newestFirstUntil time.Duration
	// waiting and reserved list *Permit values, oldest first.
	waiting  [kindCount]list.List
	reserved list.List
}

// Permit counts one operation against the limit.
type Permit struct {
	limiter       *Limiter
	kind          Kind
	isReservation bool
	// granted is closed when a waiting Permit becomes active, or has got err.
	granted chan struct{}
	err     error

	// Limiter.mutex guards the remaining fields.
	isActive bool
	// startedAt is when the Permit began to wait or became active.
	startedAt time.Duration
	// element is the entry in Limiter.waiting or Limiter.reserved, if any.
	element *list.Element
}

// NewLimiter returns an idle Limiter. timeout bounds the wait in its queue. With sched.NoTimeout it refuses nothing.
// Otherwise the operations that are shed and wait for retries join the backlog of the process.
func NewLimiter(scheduler sched.Scheduler, timeout time.Duration, retries *retry.Budget) *Limiter {
	if timeout != sched.NoTimeout && scheduler == sched.System {
		// Simulated clients share no process.
		retries.Backlog = &process.backlog
	}
	return &Limiter{
		scheduler: scheduler, timeout: timeout, retries: retries, limit: math.MaxInt32, newestFirstUntil: math.MinInt64,
	}
}

// NewOperation returns the state of a read or a transaction that begins now, with the Limiter's timeout.
func (l *Limiter) NewOperation() *retry.Operation { return retry.NewOperation(l.scheduler, l.timeout) }

// Acquire waits for the Permit of a Read. It fails with ctx's error or with errcode.Overloaded.
func (l *Limiter) Acquire(ctx context.Context) (*Permit, error) {
	return l.waitForPermit(ctx, &Permit{limiter: l})
}

// Reserve is Acquire for a Write. Its Permit also expires, because its holder may stay idle for any length of time.
func (l *Limiter) Reserve(ctx context.Context) (*Permit, error) {
	return l.waitForPermit(ctx, &Permit{limiter: l, kind: Write, isReservation: true})
}

// ForceAcquire returns a Permit without waiting, for a later step of an operation that was admitted by Reserve.
func (l *Limiter) ForceAcquire() *Permit {
	permit := &Permit{limiter: l, kind: Write}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activatePermit(permit, l.scheduler.Now())
	return permit
}

// BeginWriteBackoff records that a put waits after a server's refusal, until the idempotent end is called. l may be
// nil.
func (l *Limiter) BeginWriteBackoff() (end func()) {
	if l == nil {
		return func() {}
	}
	l.updateState(func(time.Duration) { l.refusedWriteCount++ })
	return sync.OnceFunc(func() { l.updateState(func(time.Duration) { l.refusedWriteCount-- }) })
}

// ReleaseWhenShed stops counting the Permit once operation is shed or late. Such an operation uses only spare capacity
// of the cluster, and must not hold back the client's new ones. Finish still adapts the limit.
func (p *Permit) ReleaseWhenShed(operation *retry.Operation) {
	if operation.SetShedObserver(p.Release); operation.IsLate() {
		p.Release()
	}
}

func (l *Limiter) countActive() int {
	return l.activeCounts[Read] + max(0, l.activeCounts[Write]-l.refusedWriteCount)
}

func (l *Limiter) countWaiting() int { return l.waiting[Read].Len() + l.waiting[Write].Len() }

func (l *Limiter) hasCapacity(kind Kind) bool {
	refusedCount := l.refusedWriteCount
	return l.countActive() < l.limit &&
		(kind == Read || refusedCount == 0 || max(refusedCount, l.activeCounts[Write]) < maxRefusedWriteCount)
}

// findNextWaiter returns the oldest or the newest of the waiters for whose kind there is capacity, or nil.
func (l *Limiter) findNextWaiter(isNewestFirst bool) (next *Permit) {
	for kind := range kindCount {
		if l.waiting[kind].Len() == 0 || !l.hasCapacity(kind) {
			continue
		}
		candidate := getOldest(&l.waiting[kind])
		if isNewestFirst {
			candidate = l.waiting[kind].Back().Value.(*Permit)
		}
		if next == nil || candidate.startedAt > next.startedAt == isNewestFirst {
			next = candidate
		}
	}
	return next
}

// Finish releases the Permit, and adapts the limit by whether it was active for longer than targetLatency.
// err is the operation's result.
func (p *Permit) Finish(targetLatency time.Duration, err error) {
	l := p.limiter
	l.updateState(func(now time.Duration) {
		switch latency := now - p.startedAt; {
		case errcode.Classify(err) == errcode.Overloaded:
			l.lowerLimit(true)
			l.newestFirstUntil = now + reversalTime
		case errcode.IsTransient(err):
			// A timeout indicates an outage, which the waiting operations should report by their own errors.
		case now < l.newestFirstUntil && latency > targetLatency/2:
			l.lowerLimit(true)
		case latency > targetLatency:
			l.lowerLimit(latency > severeFactor*targetLatency)
		case errcode.Classify(err) != errcode.NoResponse:
			l.recordFastOperation()
		}
		l.progressedAt = now
		l.removePermit(p)
	})
}

// Release ends the Permit without adapting the limit. It is idempotent.
func (p *Permit) Release() {
	p.limiter.updateState(func(time.Duration) { p.limiter.removePermit(p) })
}

func (l *Limiter) recordFastOperation() {
	l.fastCount++
	if l.fastCount%fastCountPerIncrease == 0 {
		l.limit++
	}
}

// lowerLimit first drops a limit that is far above the operations in progress. It leaves room beside them, because they
// may all be waiting for one failed server.
func (l *Limiter) lowerLimit(isSevere bool) {
	floor := min(l.limit, minLimit)
	if isSevere {
		floor = severeMinLimit
	}
	l.limit = max(floor, min(l.limit, l.countActive()+minLimit)-1)
}

func (l *Limiter) waitForPermit(ctx context.Context, permit *Permit) (*Permit, error) {
	var err error
	var start time.Duration
	l.updateState(func(now time.Duration) { start, err = now, l.addPermit(permit, now) })
	for err == nil && permit.granted != nil && !l.scheduler.Wait(ctx, permit.granted, reservationTimeout) {
		l.updateState(func(now time.Duration) {
			if err = l.checkWaiter(ctx, now-permit.startedAt); err != nil {
				l.removePermit(permit)
			}
		})
	}
	if permit.granted != nil {
		retry.GetOperation(ctx).RecordQueueing(l.scheduler.Now() - start)
	}
	if err = cmp.Or(err, permit.err); err != nil {
		return nil, err
	}
	return permit, nil
}

// checkWaiter returns the error that ends a wait which has lasted queueDelay, or nil.
func (l *Limiter) checkWaiter(ctx context.Context, queueDelay time.Duration) error {
	if l.timeout != sched.NoTimeout && queueDelay >= l.timeout/2 {
		l.newestFirstUntil = l.scheduler.Now() + reversalTime
		if ctx.Err() == nil && queueDelay >= l.timeout {
			return l.newOverloadError(l.timeout)
		}
	}
	return ctx.Err()
}

// updateState runs change under the mutex. It then applies the timeouts, and admits the waiters that fit the limit.
func (l *Limiter) updateState(change func(now time.Duration)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.scheduler.Now()
	change(now)
	for l.reserved.Len() > 0 && now-getOldest(&l.reserved).startedAt >= reservationTimeout {
		l.removePermit(getOldest(&l.reserved))
	}
	if l.countWaiting() > 0 && now-l.progressedAt >= stallTimeout {
		l.limit = max(l.limit, 2*l.countActive())
	}
	isNewestFirst := now < l.newestFirstUntil
	for next := l.findNextWaiter(isNewestFirst); next != nil; next = l.findNextWaiter(isNewestFirst) {
		l.removePermit(next)
		l.activatePermit(next, now)
		close(next.granted)
	}
}

// addPermit activates, queues or refuses a new permit.
func (l *Limiter) addPermit(permit *Permit, now time.Duration) error {
	queue := &l.waiting[permit.kind]
	if queue.Len() == 0 && l.hasCapacity(permit.kind) {
		l.activatePermit(permit, now)
		return nil
	}
	isQueueFull := l.countWaiting() >= maxQueueLength && queue.Len() > 0 && now-getOldest(queue).startedAt > maxQueueDelay
	if isQueueFull && l.timeout != sched.NoTimeout {
		if now >= l.newestFirstUntil {
			return l.newOverloadError(maxQueueDelay)
		}
		displaced := getOldest(queue)
		displaced.err = l.newOverloadError(maxQueueDelay)
		l.removePermit(displaced)
		close(displaced.granted)
	}
	permit.granted, permit.startedAt, permit.element = make(chan struct{}), now, queue.PushBack(permit)
	return nil
}

func (l *Limiter) newOverloadError(queueDelay time.Duration) error {
	return errcode.Overloaded.Errorf(
		"the cluster is too slow for this client's load: %d operations are in progress and %d are queued, the first "+
			"for at least %s",
		l.activeCounts[Read]+l.activeCounts[Write], l.countWaiting(), queueDelay)
}

func (l *Limiter) activatePermit(permit *Permit, now time.Duration) {
	permit.isActive = true
	permit.startedAt = now
	l.progressedAt = now
	l.activeCounts[permit.kind]++
	process.activeCount.Add(1)
	if permit.isReservation {
		permit.element = l.reserved.PushBack(permit)
	}
}

// removePermit accepts a permit in any state.
func (l *Limiter) removePermit(permit *Permit) {
	owner := &l.waiting[permit.kind]
	if permit.isActive {
		owner = &l.reserved
		l.activeCounts[permit.kind]--
		process.activeCount.Add(-1)
	}
	if permit.element != nil {
		owner.Remove(permit.element)
	}
	permit.isActive, permit.element = false, nil
}

func getOldest(permits *list.List) *Permit { return permits.Front().Value.(*Permit) }
