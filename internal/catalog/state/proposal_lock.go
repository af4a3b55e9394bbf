package state

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// LockProposals lets a leader check a command against the state to which it will be applied. It excludes only the
// proposers that call it too.
func (d *Database) LockProposals(
	ctx context.Context, scheduler sched.Scheduler, isExclusive bool,
) (unlock func(), err error) {
	if unlock, err = d.proposalLock.acquire(ctx, scheduler, isExclusive); err == nil && isExclusive {
		d.proposalLock.sharedKeys = nil
	}
	return unlock, err
}

// AddSharedKey adds key to a set that each exclusive LockProposals empties, and returns false if that would then
// exceed maxCount. The caller holds the shared lock.
func (d *Database) AddSharedKey(key string, maxCount int) bool {
	l := &d.proposalLock
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sharedKeys == nil {
		l.sharedKeys = map[string]bool{}
	}
	if len(l.sharedKeys) < maxCount {
		l.sharedKeys[key] = true
	}
	return l.sharedKeys[key]
}

// sharedLock is a readers-writer lock that waits through a Scheduler. Each holder precedes those that came later.
type sharedLock struct {
	mutex sync.Mutex
	// last is the newest group that has a member, or nil.
	last       *lockGroup
	sharedKeys map[string]bool
}

// lockGroup is one exclusive holder, or consecutive shared ones.
type lockGroup struct {
	isExclusive bool
	// referenceCount counts its members, and 1 until granted is closed.
	referenceCount int
	granted        chan struct{}
	next           *lockGroup
}

func (l *sharedLock) acquire(ctx context.Context, scheduler sched.Scheduler, isExclusive bool) (func(), error) {
	l.mutex.Lock()
	group := l.last
	if group == nil || group.isExclusive || isExclusive {
		group = &lockGroup{isExclusive: isExclusive}
		if l.last != nil {
			l.last.next, group.referenceCount, group.granted = group, 1, make(chan struct{})
		}
		l.last = group
	}
	group.referenceCount++
	l.mutex.Unlock()
	if group.granted != nil && !scheduler.Wait(ctx, group.granted, sched.NoTimeout) {
		l.release(group)
		return nil, errcode.Unavailable.Errorf("wait for earlier commits: %w", ctx.Err())
	}
	return func() { l.release(group) }, nil
}

func (l *sharedLock) release(group *lockGroup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for group.referenceCount--; group.referenceCount == 0; group.referenceCount-- {
		if group = group.next; group == nil {
			l.last = nil
			return
		}
		close(group.granted)
	}
}
