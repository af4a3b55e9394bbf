package catalogclient

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// confirmation is a read that all mutations to one unconfirmed address share. hasResult is set before done is closed,
// unless its sender has given up.
type confirmation struct {
	address   string
	done      chan struct{}
	hasResult bool
	err       error
}

// confirmLeader precedes a mutation, whose outcome a silent follower would make unknown. Unless address is confirmed,
// it awaits a read, and returns a failure of the replica as one that has executed nothing.
func (l *leaderTracker) confirmLeader(ctx context.Context, address string) error {
	for {
		shared, isSender := l.joinConfirmation(address)
		switch {
		case shared == nil:
			return nil
		case isSender:
			shared.err = l.sendConfirmation(ctx, address)
			shared.hasResult = ctx.Err() == nil
			l.endConfirmation(shared)
			return shared.err
		case !l.scheduler.Wait(ctx, shared.done, sched.NoTimeout):
			return errcode.Unreachable.Errorf("catalog replica at %s did not answer: %s", address, ctx.Err().Error())
		case shared.hasResult:
			return shared.err
		}
	}
}

// joinConfirmation returns nil if address is confirmed.
func (l *leaderTracker) joinConfirmation(address string) (shared *confirmation, isSender bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if address == l.confirmedAddress {
		return nil, false
	}
	if isSender = l.confirming == nil || l.confirming.address != address; isSender {
		l.confirming = &confirmation{address: address, done: make(chan struct{})}
	}
	return l.confirming, isSender
}

func (l *leaderTracker) endConfirmation(ended *confirmation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if close(ended.done); l.confirming == ended {
		l.confirming = nil
	}
}

func (l *leaderTracker) sendConfirmation(ctx context.Context, address string) error {
	switch _, err := protocol.GetSettings.Call(rpc.WithoutOrigin(ctx), l.caller, address, &protocol.Empty{}); {
	case isAnswer(err), errors.Is(err, errcode.Overloaded):
		// A refusal counts, because further reads would add to the overload.
		l.setConfirmedAddress(address)
		return nil
	case errors.Is(err, errcode.NoResponse):
		return errcode.Unreachable.Errorf("catalog replica at %s did not answer: %s", address, err.Error())
	default:
		return err
	}
}
