package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// cancellationDelay is how long a read ignores its context, because watching that costs as much as the read itself.
const cancellationDelay = 50 * time.Millisecond

// readBarrier joins concurrent reads into groups, each of which is one read for the core. A group is open until
// the core requests its index, so a read waits only for the core's next round.
type readBarrier struct {
	replica   *Replica
	startRead func(*core.Engine, func(error))
	// open is nil if there is no such group.
	open atomic.Pointer[readGroup]
}

type readGroup struct {
	// done is closed once err is set, and doneOrLate after cancellationDelay at the latest.
	done, doneOrLate chan struct{}
	err              error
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
	for {
		if group := b.open.Load(); group != nil {
			return group
		}
		group := &readGroup{done: make(chan struct{}), doneOrLate: make(chan struct{})}
		if b.open.CompareAndSwap(nil, group) {
			b.startGroup(group)
			return group
		}
	}
}

// closeGroup makes later reads join another group.
func (b *readBarrier) closeGroup() { b.open.Store(nil) }

func (b *readBarrier) startGroup(group *readGroup) {
	lateTimer := time.AfterFunc(cancellationDelay, func() { close(group.doneOrLate) })
	complete := func(err error) {
		b.open.CompareAndSwap(group, nil) // A refusal needs no request.
		group.err = err
		close(group.done)
		if lateTimer.Stop() {
			close(group.doneOrLate)
		}
	}
	if !b.replica.inputs.push(func() { b.startRead(b.replica.node, complete) }) {
		complete(b.replica.newStoppedError())
	}
}
