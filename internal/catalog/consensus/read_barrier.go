package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

const (
	// maxGroupDelay is how long a group of reads waits for the previous one before it starts anyway.
	maxGroupDelay = time.Millisecond
	// cancellationDelay is how long a read ignores its context, because watching that costs as much as the read itself.
	cancellationDelay = 50 * time.Millisecond
)

// readBarrier joins concurrent reads into groups, each of which is one read for the core.
type readBarrier struct {
	replica   *Replica
	startRead func(*core.Engine, func(error))

	mutex sync.Mutex // guards changes to the fields below
	// open is the group that has not started, or nil.
	open         atomic.Pointer[readGroup]
	runningCount int
}

type readGroup struct {
	// done is closed once err is set, and doneOrLate after cancellationDelay at the latest.
	done, doneOrLate chan struct{}
	err              error
	// timer is that of maxGroupDelay, or nil.
	timer *time.Timer
}

func (b *readBarrier) wait(ctx context.Context) error {
	group := b.joinGroup()
	<-group.doneOrLate
	select {
	case <-group.done:
		return group.err
	default:
	}
	select {
	case <-group.done:
		return group.err
	case <-ctx.Done():
		return errcode.NoQuorum.Errorf("wait for catalog replica %s: %w", b.replica.name, ctx.Err())
	}
}

func (b *readBarrier) joinGroup() *readGroup {
	if group := b.open.Load(); group != nil {
		return group
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if group := b.open.Load(); group != nil {
		return group
	}
	group := &readGroup{done: make(chan struct{}), doneOrLate: make(chan struct{})}
	if b.open.Store(group); b.runningCount == 0 {
		b.startOpenGroup()
		return group
	}
	group.timer = time.AfterFunc(maxGroupDelay, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.open.Load() == group {
			b.startOpenGroup()
		}
	})
	return group
}

// startOpenGroup requires the mutex.
func (b *readBarrier) startOpenGroup() {
	group := b.open.Swap(nil)
	if group.timer != nil {
		group.timer.Stop()
	}
	b.runningCount++
	lateTimer := time.AfterFunc(cancellationDelay, func() { close(group.doneOrLate) })
	complete := func(err error) {
		b.finishGroup()
		group.err = err
		close(group.done)
		if lateTimer.Stop() {
			close(group.doneOrLate)
		}
	}
	if !b.replica.inputs.push(func() { b.startRead(b.replica.node, complete) }) {
		go complete(b.replica.newStoppedError())
	}
}

func (b *readBarrier) finishGroup() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.runningCount--; b.open.Load() != nil {
		b.startOpenGroup()
	}
}
