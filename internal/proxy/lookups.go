package proxy

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// lookupTable merges identical lookups that wait for a credit. One that has been sent is never joined, because its
// answer may precede a commit that was acknowledged before the later lookup began.
type lookupTable struct {
	mutex  sync.Mutex
	unsent map[lookupKey]*sharedLookup
}

// lookupKey has the whole identity, because the answer depends on its grants and its revocation.
type lookupKey struct {
	origin   rpc.Peer
	priority flow.Priority
	body     string
}

// sharedLookup has a result once done is closed, unless its sender has given up.
type sharedLookup struct {
	done      chan struct{}
	hasResult bool
	response  rpc.Message
	err       error
}

// mergeLookup returns the result of send, or of another caller's. send calls its argument before each try.
func (t *lookupTable) mergeLookup(
	ctx context.Context, scheduler sched.Scheduler, key lookupKey, send func(beforeSend func()) (rpc.Message, error),
) (rpc.Message, error) {
	for {
		shared, isSender := t.joinLookup(key)
		if isSender {
			defer close(shared.done)
			closeLookup := sync.OnceFunc(func() { t.removeLookup(key) })
			defer closeLookup()
			shared.response, shared.err = send(closeLookup)
			shared.hasResult = shared.err == nil || ctx.Err() == nil
			return shared.response, shared.err
		}
		if !scheduler.Wait(ctx, shared.done, sched.NoTimeout) {
			return rpc.Message{}, errcode.Unreachable.Errorf("the lookup was not sent: %s", ctx.Err().Error())
		}
		if shared.hasResult {
			return shared.response, shared.err
		}
	}
}

func (t *lookupTable) joinLookup(key lookupKey) (shared *sharedLookup, isSender bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shared = t.unsent[key]; shared != nil {
		return shared, false
	}
	if t.unsent == nil {
		t.unsent = map[lookupKey]*sharedLookup{}
	}
	shared = &sharedLookup{done: make(chan struct{})}
	t.unsent[key] = shared
	return shared, true
}

func (t *lookupTable) removeLookup(key lookupKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.unsent, key)
}
