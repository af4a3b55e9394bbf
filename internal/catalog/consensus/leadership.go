package consensus

import (
	"context"
	"math"
)

// stoppedTerm is the leadership term of a replica whose Run has ended.
const stoppedTerm = math.MaxUint64

// leadership is a period in which the replica leads in one term, or does not lead if term is 0.
type leadership struct {
	term uint64
	// ctx ends with the period.
	ctx    context.Context
	cancel context.CancelFunc
}

func newLeadership(term uint64) leadership {
	ctx, cancel := context.WithCancel(context.Background())
	return leadership{term, ctx, cancel}
}

// setLeadership requires r.mutex.
func (r *Replica) setLeadership(term uint64) {
	if term != r.leadership.term {
		r.leadership.cancel()
		r.leadership = newLeadership(term)
	}
}

// WaitForLeadership returns once this replica leads and has applied an entry of its term. The returned context ends
// when the replica stops leading or ctx ends.
func (r *Replica) WaitForLeadership(ctx context.Context) (context.Context, error) {
	for ctx.Err() == nil {
		r.mutex.Lock()
		current := r.leadership
		r.mutex.Unlock()
		if current.term == stoppedTerm {
			return nil, r.newStoppedError()
		}
		if current.term != 0 {
			termContext, cancel := context.WithCancel(ctx)
			context.AfterFunc(current.ctx, cancel)
			return termContext, nil
		}
		select {
		case <-ctx.Done():
		case <-current.ctx.Done():
		}
	}
	return nil, ctx.Err()
}
