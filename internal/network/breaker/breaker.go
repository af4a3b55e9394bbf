// Package breaker is a circuit breaker for batch jobs that call many servers and must not wait for one that is down.
package breaker

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A server is avoided for this multiple of the time that a failed call took, which bounds the share lost to it.
const avoidanceFactor = 10

var backoff = sched.Backoff{Initial: 10 * time.Millisecond, Limit: 2 * time.Second}

// Breaker remembers the servers that did not answer. It is safe for concurrent use.
type Breaker struct {
	scheduler sched.Scheduler
	timeout   time.Duration

	mutex sync.Mutex
	// retryTimes has an entry for every server that did not answer some call.
	retryTimes    map[string]time.Duration
	downAddresses []string
	// isRetried has the servers that RetryAvoided has readmitted, and that have not answered since.
	isRetried map[string]bool
}

// New returns a Breaker that stops retrying a call after timeout.
func New(scheduler sched.Scheduler, timeout time.Duration) *Breaker {
	return &Breaker{
		scheduler: scheduler, timeout: timeout, retryTimes: map[string]time.Duration{}, isRetried: map[string]bool{},
	}
}

// CallServer retries an idempotent call to address until the server answers, refuses the connection or times out. It
// fails at once with errcode.Unreachable while the server is avoided.
func (b *Breaker) CallServer(ctx context.Context, address string, call func(context.Context) error) error {
	startTime := b.scheduler.Now()
	if b.isAvoided(address, startTime) {
		return errcode.Unreachable.Errorf("%s is down or did not answer an earlier request", address)
	}
	var err error
	isDone := backoff.Retry(ctx, b.scheduler, b.timeout, func() bool {
		// Half of the timeout leaves room for a second try after a lost message.
		tryContext, cancel := b.scheduler.WithTimeout(ctx, b.timeout/2)
		defer cancel()
		err = call(tryContext)
		code := errcode.Classify(err)
		return code != errcode.NoResponse && code != errcode.Overloaded
	})
	if !isDone || errcode.Classify(err) == errcode.Unreachable {
		b.avoidUntil(address, startTime+avoidanceFactor*(b.scheduler.Now()-startTime))
	} else {
		b.recordAnswer(address)
	}
	return err
}

// RetryAvoided readmits the avoided servers, for a caller that has no other source. It does so only once for a server
// that keeps failing.
func (b *Breaker) RetryAvoided() {
	now := b.scheduler.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for address, retryTime := range b.retryTimes {
		if now < retryTime && !b.isRetried[address] {
			b.retryTimes[address], b.isRetried[address] = now, true
		}
	}
}

func (b *Breaker) recordAnswer(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.isRetried, address)
}

// SetDownAddresses replaces the servers that are avoided without a failed call,
// because another source knows them to be down.
func (b *Breaker) SetDownAddresses(addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.downAddresses = addresses
}

func (b *Breaker) avoidUntil(address string, retryTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryTimes[address] = retryTime
}

func (b *Breaker) isAvoided(address string, now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	retryTime, ok := b.retryTimes[address]
	return ok && now < retryTime || slices.Contains(b.downAddresses, address)
}

// ListUnreachable returns the sorted addresses of the servers that ever failed to answer.
func (b *Breaker) ListUnreachable() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Sorted(maps.Keys(b.retryTimes))
}
