package combiner

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxSharedVerifications bounds the work that outlives its requests. Further verifications end with theirs.
	maxSharedVerifications = 256
	// A success that took longVerification is kept for its commit, which may first await other files for any time. It
	// ends with the term, or when the table is full.
	longVerification = time.Second
)

// verificationTable lets a resent commit join the verification that an earlier send has started.
type verificationTable struct {
	mutex sync.Mutex
	// entries are ordered from the oldest.
	entries []*verification
}

// verification has a valid err once done is closed.
type verification struct {
	// key is the encoded request.
	key     string
	done    chan struct{}
	err     error
	evicted sched.Signal
}

func (v *verification) isDone() bool {
	select {
	case <-v.done:
		return true
	default:
		return false
	}
}

// acquireEntry returns nil if the table is full of running verifications.
func (t *verificationTable) acquireEntry(key string) (entry *verification, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.entries, func(entry *verification) bool { return entry.key == key }); index >= 0 {
		return t.entries[index], false
	}
	if len(t.entries) == maxSharedVerifications {
		index := slices.IndexFunc(t.entries, (*verification).isDone)
		if index < 0 {
			return nil, false
		}
		t.entries[index].evicted.Notify()
		t.entries = slices.Delete(t.entries, index, index+1)
	}
	entry = &verification{key: key, done: make(chan struct{}), evicted: sched.NewSignal()}
	t.entries = append(t.entries, entry)
	return entry, true
}

func (t *verificationTable) removeEntry(removed *verification) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry *verification) bool { return entry == removed })
}

// VerifyRootBlock returns errcode.Corrupt if no block server has the block that root points to.
func (s *Service) VerifyRootBlock(ctx context.Context, root *protocol.Root) error {
	term, err := s.getLeader(ctx)
	if err != nil {
		return err
	}
	decoded, err := tree.DecodeRoot(root)
	if err != nil {
		return err
	}
	return term.worker.blocks.VerifyIndexedRange(ctx, decoded.Family, decoded.Pointer.GetWholeRange())
}

// VerifyTree implements namespace.Options.VerifyTree.
func (s *Service) VerifyTree(ctx context.Context, base, root *protocol.Root) error {
	term, err := s.getLeader(ctx)
	if err != nil {
		return err
	}
	scheduler, request := s.options.Scheduler, &protocol.VerifyTreeRequest{Base: base, Root: proto.CloneOf(root)}
	verify := func(ctx context.Context) error {
		return term.verifyTree(ctx, request)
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
			defer s.verifications.removeEntry(entry)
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
				scheduler.Wait(term.ctx, entry.evicted, sched.NoTimeout)
			}
		})
	}
	if !scheduler.Wait(ctx, entry.done, sched.NoTimeout) {
		return ctx.Err()
	}
	return entry.err
}

func (l *leader) verifyTree(ctx context.Context, request *protocol.VerifyTreeRequest) error {
	_, err := delegateWork(ctx, l.delegator, delegatedWork[*protocol.Empty]{
		family: request.Base.GetFamily(), hedgeDelay: sched.NoTimeout,
		runRemotely: func(ctx context.Context, address string) (*protocol.Empty, error) {
			return protocol.VerifyTree.Call(ctx, l.options.Caller, address, request)
		},
		runLocally: func() (*protocol.Empty, error) { return nil, l.worker.verifyTree(ctx, request) },
	})
	return err
}
