package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// turnTimeout bounds how long a stalled writer delays the others.
const turnTimeout = 2 * time.Second

// LookupFunc resolves a path with the permissions of ctx's peer.
type LookupFunc func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error)

// TurnQueue orders the writers that compete for one path with strict commits, so that none starves.
//
// The loser of a compare-and-swap waits for its turn, rebuilds its tree on the current version and commits. While any
// writer waits, new commits to that path queue behind it. The order is advisory: correctness rests on the
// compare-and-swap, so a turn can time out and the queue is not replicated.
type TurnQueue struct {
	scheduler      sched.Scheduler
	authorizeWrite func(ctx context.Context, path string) error

	mutex sync.Mutex
	// The first ticket of each path has the turn.
	tickets map[string][]*ticket
}

type writer struct {
	user        string
	transaction uint64
}

type ticket struct {
	writer   writer
	path     string
	granted  sched.Signal
	released sched.Signal
}

// NewTurnQueue returns an empty TurnQueue. A caller that authorizeWrite refuses gets no turn, and so delays nobody.
func NewTurnQueue(scheduler sched.Scheduler, authorizeWrite func(ctx context.Context, path string) error) *TurnQueue {
	return &TurnQueue{scheduler: scheduler, authorizeWrite: authorizeWrite, tickets: map[string][]*ticket{}}
}

// RegisterHandlers serves protocol.WaitForTurn.
func (q *TurnQueue) RegisterHandlers(mux *rpc.Mux, lookup LookupFunc) {
	rpc.Handle(mux, protocol.WaitForTurn, func(
		ctx context.Context, request *protocol.WaitForTurnRequest,
	) (*protocol.LookupResponse, error) {
		turn, err := q.acquireTurn(ctx, request.Path, writer{rpc.GetPeer(ctx).GetPrincipal(), request.Transaction})
		if err != nil {
			return nil, err
		}
		current, err := lookup(ctx, &protocol.LookupRequest{Path: request.Path})
		if err != nil {
			q.releaseTicket(turn)
		}
		return current, err
	})
}

// GateCommit waits for the turn on the commit's first contended path, if it has one. done ends the turn.
func (q *TurnQueue) GateCommit(ctx context.Context, request *protocol.CommitRequest) (done func()) {
	for _, operation := range request.Operations {
		if q.getHolder(operation.Path) == nil {
			continue
		}
		turn, err := q.acquireTurn(ctx, operation.Path, writer{
			rpc.GetPeer(ctx).GetPrincipal(), request.Attempt.GetTransaction(),
		})
		if err == nil {
			return func() { q.releaseTicket(turn) }
		}
	}
	return func() {}
}

func (q *TurnQueue) getHolder(path string) *ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if tickets := q.tickets[path]; len(tickets) > 0 {
		return tickets[0]
	}
	return nil
}

func (q *TurnQueue) acquireTurn(ctx context.Context, path string, caller writer) (*ticket, error) {
	if holder := q.getHolder(path); holder != nil && holder.writer == caller {
		return holder, nil
	}
	if err := q.authorizeWrite(ctx, path); err != nil {
		return nil, err
	}
	waiting := &ticket{writer: caller, path: path, granted: sched.NewSignal(), released: sched.NewSignal()}
	q.mutex.Lock()
	q.tickets[path] = append(q.tickets[path], waiting)
	q.tickets[path][0].granted.Notify()
	q.mutex.Unlock()

	if !q.scheduler.Wait(ctx, waiting.granted, sched.NoTimeout) {
		q.releaseTicket(waiting)
		return nil, ctx.Err()
	}
	q.scheduler.Go(func() {
		if !q.scheduler.Wait(context.Background(), waiting.released, turnTimeout) {
			q.releaseTicket(waiting)
		}
	})
	return waiting, nil
}

func (q *TurnQueue) releaseTicket(released *ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	released.released.Notify()
	remaining := slices.DeleteFunc(q.tickets[released.path], func(other *ticket) bool { return other == released })
	if len(remaining) == 0 {
		delete(q.tickets, released.path)
		return
	}
	q.tickets[released.path] = remaining
	remaining[0].granted.Notify()
}
