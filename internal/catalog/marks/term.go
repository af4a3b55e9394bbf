package marks

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/cachelease"
)

const (
	// markLifetime is how long a mark stays after the last subscription to it.
	markLifetime = 30 * time.Minute
	// maxExpiryCount marks are removed in one log entry.
	maxExpiryCount = 2048

	// A key is not marked for minBusyPeriod after a commit has revoked it. That period doubles, up to maxBusyPeriod, for
	// a key that is revoked again within maxBusyPeriod of its end.
	minBusyPeriod, maxBusyPeriod = time.Second, 32 * time.Second
	maxBusyKeyCount              = 1 << 16

	// proxyConfirmationTimeout allows for the proxy's wait for a dead mount.
	proxyConfirmationTimeout = protocol.HonoredCacheLeaseDuration + 100*time.Millisecond
	maxProxySessionCount     = 4096
	// subscriptionsPerMark bounds the subscriptions of all proxies.
	subscriptionsPerMark = 8
)

// term is the memory of one leader. It ends with the leadership, or when an update of the marks has failed.
type term struct {
	Options
	id  uint64
	ctx context.Context
	end context.CancelFunc
	// earlierLeaseEnd is when the leases that earlier terms have granted are over.
	earlierLeaseEnd time.Duration
	proxies         *cachelease.Grantor

	mutex sync.Mutex
	// marks has the keys that are marked, or will be by an update, ordered by their last subscription.
	marks *simplelru.LRU[uint64, mark]
	// revocationCounts has the keys whose marks are being removed. They accept no subscription.
	revocationCounts map[uint64]int
	busyKeys         *simplelru.LRU[uint64, busyPeriod]
	// nextUpdate collects the changes while an earlier update is in the log. It may be nil.
	nextUpdate *update
	isUpdating bool
}

type mark struct {
	// added is closed once the state has the mark, or the term has ended.
	added      <-chan struct{}
	expiryTime time.Duration
	// owner is 0 unless the key is an owned one.
	owner uint64
}

type busyPeriod struct{ end, duration time.Duration }

type update struct {
	protocol.MarkUpdate
	// done is closed once the update is applied, or the term has ended.
	done chan struct{}
}

// beginTerm inherits the marks of earlier terms as expired ones.
func beginTerm(leadership context.Context, options Options) (*term, error) {
	id, err := beginTermCommand.Propose(leadership, options.Database, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	now := options.Scheduler.Now()
	t := &term{Options: options, id: *id, earlierLeaseEnd: now, revocationCounts: map[uint64]int{}}
	inherited, err := state.Query(leadership, options.Database, func(reader state.Reader) ([]*protocol.CacheMark, error) {
		return listMarks(reader), nil
	})
	if err != nil {
		return nil, err
	}
	// NewLRU fails only for a size below 1.
	t.marks, _ = simplelru.NewLRU[uint64, mark](math.MaxInt, nil)
	t.busyKeys, _ = simplelru.NewLRU[uint64, busyPeriod](maxBusyKeyCount, nil)
	added := make(chan struct{})
	close(added)
	for _, row := range inherited {
		t.marks.Add(row.Key, mark{added: added, expiryTime: now, owner: row.Owner})
		t.earlierLeaseEnd = now + protocol.HonoredCacheLeaseDuration
	}
	maxKeyCount := subscriptionsPerMark * options.MaxMarkCount
	t.proxies = cachelease.NewGrantor(cachelease.GrantorOptions{
		Scheduler: options.Scheduler, ConfirmationTimeout: proxyConfirmationTimeout,
		MaxSessionCount: maxProxySessionCount, MaxSessionKeyCount: maxKeyCount, MaxKeyCount: maxKeyCount,
	})
	t.ctx, t.end = context.WithCancel(leadership)
	return t, nil
}

// isActive accepts nil.
func (t *term) isActive() bool { return t != nil && t.ctx.Err() == nil }

// subscribeSession returns those of the requested keys that it has subscribed the session to, once they are marked.
func (t *term) subscribeSession(ctx context.Context, request *protocol.CacheSubscription) ([]uint64, error) {
	keys, additions, err := t.addSubscriptions(request)
	for _, added := range additions {
		if err == nil {
			err = t.waitForUpdate(ctx, added)
		}
	}
	return keys, err
}

func (t *term) addSubscriptions(request *protocol.CacheSubscription) (keys []uint64, _ []<-chan struct{}, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, markCount := t.Scheduler.Now(), t.marks.Len()
	for _, key := range request.Keys {
		current, isMarked := t.marks.Peek(key)
		if busy, isBusy := t.busyKeys.Peek(key); isBusy && now < busy.end || t.revocationCounts[key] > 0 ||
			!isMarked && markCount >= t.MaxMarkCount || isMarked && current.owner != request.GetKeyOwner(key) {
			continue
		}
		if keys = append(keys, key); !isMarked {
			markCount++
		}
	}
	if isSubscribed, err := t.proxies.Subscribe(request.Session, keys); !isSubscribed {
		return nil, nil, err
	}
	additions := make([]<-chan struct{}, len(keys))
	for index, key := range keys {
		current, isMarked := t.marks.Peek(key)
		if !isMarked {
			next := t.getNextUpdate()
			current.added, current.owner = next.done, request.GetKeyOwner(key)
			next.AddedMarks = append(next.AddedMarks, &protocol.CacheMark{Key: key, Owner: current.owner})
		}
		current.expiryTime, additions[index] = now+markLifetime, current.added
		t.marks.Add(key, current)
	}
	return keys, additions, nil
}

// revokeKeys returns nil once no copy depends on keys, and their marks are removed. isBusy keeps them unmarked for a
// while, so that the commit which needs the revocation, and those that follow it, meet no mark.
func (t *term) revokeKeys(ctx context.Context, keys []uint64, isBusy bool) error {
	t.mutex.Lock()
	for _, key := range keys {
		t.revocationCounts[key]++
	}
	waitForProxies := t.proxies.Invalidate(keys)
	t.mutex.Unlock()
	done := make(chan struct{})
	// The keys accept no subscription until the removal is applied, even if the caller gives up.
	t.Scheduler.Go(func() {
		defer close(done)
		if waitForProxies(t.ctx) == nil && sched.Sleep(t.ctx, t.Scheduler, t.earlierLeaseEnd-t.Scheduler.Now()) == nil {
			t.removeMarks(keys, isBusy)
		}
	})
	return t.waitForUpdate(ctx, done)
}

func (t *term) removeMarks(keys []uint64, isBusy bool) {
	t.mutex.Lock()
	// Without a mark in memory, a concurrent revocation may still have the removal in the log.
	next := t.getNextUpdate()
	for _, key := range keys {
		if t.marks.Remove(key) {
			next.RemovedKeys = append(next.RemovedKeys, key)
		}
	}
	t.mutex.Unlock()
	t.Scheduler.Wait(t.ctx, next.done, sched.NoTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if t.revocationCounts[key]--; t.revocationCounts[key] == 0 {
			delete(t.revocationCounts, key)
		}
		if isBusy {
			t.extendBusyPeriod(key)
		}
	}
}

// extendBusyPeriod requires the mutex.
func (t *term) extendBusyPeriod(key uint64) {
	now, duration := t.Scheduler.Now(), minBusyPeriod
	if last, wasBusy := t.busyKeys.Peek(key); wasBusy && now < last.end {
		duration = last.duration
	} else if wasBusy && now < last.end+maxBusyPeriod {
		duration = min(2*last.duration, maxBusyPeriod)
	}
	t.busyKeys.Add(key, busyPeriod{end: now + duration, duration: duration})
}

// expireMarks removes the marks that have expired, and the oldest ones while the table is nearly full.
func (t *term) expireMarks(ctx context.Context) error {
	for {
		keys := t.listExpiredKeys()
		if len(keys) == 0 {
			return nil
		}
		if err := t.revokeKeys(ctx, keys, false); err != nil {
			return err
		}
	}
}

func (t *term) listExpiredKeys() (keys []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, excessCount := t.Scheduler.Now(), t.marks.Len()-t.MaxMarkCount*7/8
	// An earlier revocation would only wait, and refuse the subscriptions to inherited marks meanwhile.
	for now >= t.earlierLeaseEnd && len(keys) < min(maxExpiryCount, t.marks.Len()) {
		key, oldest, _ := t.marks.GetOldest()
		if now < oldest.expiryTime && len(keys) >= excessCount {
			break
		}
		keys = append(keys, key)
		t.marks.Get(key) // The LRU shows only its oldest element.
	}
	return keys
}

// waitForUpdate never returns errcode.OutcomeUnknown, which a client would take for that of its declined commit.
func (t *term) waitForUpdate(ctx context.Context, done <-chan struct{}) error {
	if !t.Scheduler.Wait(ctx, done, sched.NoTimeout) || !t.isActive() {
		return errTermEnded
	}
	return nil
}

// getNextUpdate requires the mutex.
func (t *term) getNextUpdate() *update {
	if t.nextUpdate == nil {
		t.nextUpdate = &update{MarkUpdate: protocol.MarkUpdate{Term: t.id}, done: make(chan struct{})}
	}
	if !t.isUpdating {
		t.isUpdating = true
		t.Scheduler.Go(t.proposeUpdates)
	}
	return t.nextUpdate
}

// proposeUpdates proposes one update at a time, so that they are applied in order.
func (t *term) proposeUpdates() {
	for {
		t.mutex.Lock()
		next := t.nextUpdate
		t.nextUpdate, t.isUpdating = nil, next != nil
		t.mutex.Unlock()
		if next == nil {
			return
		}
		if t.isActive() && len(next.AddedMarks)+len(next.RemovedKeys) > 0 {
			if _, err := updateMarksCommand.Propose(t.ctx, t.Database, &next.MarkUpdate); err != nil {
				t.end()
			}
		}
		close(next.done)
	}
}
