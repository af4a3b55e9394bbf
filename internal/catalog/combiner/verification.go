package combiner

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxSharedVerifications bounds the work that outlives its requests. Further verifications end with theirs.
	maxSharedVerifications = 256
	// A success that took longVerification is kept for verificationRetention, for a resend of its commit.
	longVerification      = time.Second
	verificationRetention = time.Minute
)

// verificationTable lets a resent commit join the verification that an earlier send has started.
type verificationTable struct {
	mutex sync.Mutex
	// entries is keyed by the encoded request.
	entries map[string]*verification
}

// verification has a valid err once done is closed.
type verification struct {
	done chan struct{}
	err  error
}

// acquireEntry returns nil if the table is full.
func (t *verificationTable) acquireEntry(key string) (entry *verification, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry = t.entries[key]; entry != nil || len(t.entries) == maxSharedVerifications {
		return entry, false
	}
	if t.entries == nil {
		t.entries = map[string]*verification{}
	}
	t.entries[key] = &verification{done: make(chan struct{})}
	return t.entries[key], true
}

func (t *verificationTable) removeEntry(key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, key)
}

// VerifyTree implements namespace.Options.VerifyTree.
func (s *Service) VerifyTree(ctx context.Context, base, root *protocol.Root) error {
	term, err := s.getLeader(ctx)
	if err != nil {
		return err
	}
	scheduler, request := s.options.Scheduler, &protocol.VerifyTreeRequest{Base: base, Root: proto.CloneOf(root)}
	verify := func(ctx context.Context) error {
		return term.delegator.delegateWork(ctx, base.GetFamily(), func(ctx context.Context, address string) error {
			_, err := protocol.VerifyTree.Call(ctx, s.options.Caller, address, request)
			return err
		}, func() error { return term.worker.verifyTree(ctx, request) })
	}
	key, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	entry, isNew := s.verifications.acquireEntry(string(key))
	if entry == nil {
		return verify(ctx)
	}
	if isNew {
		scheduler.Go(func() {
			defer s.verifications.removeEntry(string(key))
			detached, cancel := scheduler.WithTimeout(term.ctx, outage.Timeout)
			defer cancel()
			start := scheduler.Now()
			switch entry.err = verify(detached); {
			case term.ctx.Err() != nil:
				entry.err = errcode.NotLeader.Errorf("the verification of a tree has outlasted its leader")
			case detached.Err() != nil:
				entry.err = errcode.Unavailable.Errorf("the verification of a tree has outlasted its timeout")
			}
			close(entry.done)
			if entry.err == nil && scheduler.Now()-start >= longVerification {
				scheduler.Wait(term.ctx, nil, verificationRetention)
			}
		})
	}
	if !scheduler.Wait(ctx, entry.done, sched.NoTimeout) {
		return ctx.Err()
	}
	return entry.err
}
