package namespace

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// No commit takes long to read entries with at most maxCheapAttributeCount attributes.
const maxCheapAttributeCount = 256

// lockForScreening keeps other commits from putting costly entries under a large commit between its screening and its
// application. Commits overlap freely unless there are such entries.
func (s *Service) lockForScreening(ctx context.Context, request *protocol.CommitRequest) (unlock func(), err error) {
	attributeCounts, isLarge := map[string]int{}, len(request.Operations) > maxUnmeteredOperationCount
	addsCostlyRow := false
	for _, operation := range request.Operations {
		if count := len(operation.Attributes.GetSetExtendedAttributes()); count > 0 {
			attributeCounts[operation.Path] += count
			addsCostlyRow = addsCostlyRow || attributeCounts[operation.Path] > maxCheapAttributeCount
		}
	}
	unlock, err = s.screenLock.acquire(ctx, s.options.Scheduler, addsCostlyRow)
	if err != nil || !isLarge || !s.options.Database.HasCostlyRows() {
		return unlock, err
	}
	unlock()
	if unlock, err = s.screenLock.acquire(ctx, s.options.Scheduler, true); err != nil {
		return nil, err
	}
	// A new leader may not have applied its predecessor's commits yet.
	if err = s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		unlock()
	}
	return unlock, err
}

// sharedLock is a readers-writer lock that waits through a Scheduler. Each holder precedes those that came later.
type sharedLock struct {
	mutex sync.Mutex
	// last is the newest group that has a member, or nil.
	last *lockGroup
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
