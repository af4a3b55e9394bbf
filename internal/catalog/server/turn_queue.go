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

const turnTimeout = protocol.TurnTimeout

// LookupFunc resolves a path with the permissions of ctx's peer.
type LookupFunc func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error)

// TurnQueue orders the writers that compete for one path with strict commits, so that none starves.
//
// The loser of a compare-and-swap waits for its turn, rebuilds its tree on the current version and commits. While any
// writer waits, new commits to that path queue behind it. The order is advisory: correctness rests on the
// compare-and-swap, so a turn can time out and the queue is not replicated.
type TurnQueue struct {
	// ExpandPath gives the absolute and the inode paths of a file one queue. It is set before the first request.
	ExpandPath func(path string) string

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
	// extendedAt is the time of the grant or of the last extension. TurnQueue.mutex guards it.
	extendedAt time.Duration
}

// NewTurnQueue returns an empty TurnQueue. A caller that authorizeWrite refuses gets no turn, and so delays nobody.
func NewTurnQueue(scheduler sched.Scheduler, authorizeWrite func(ctx context.Context, path string) error) *TurnQueue {
	return &TurnQueue{
		ExpandPath: func(path string) string { return path },
		scheduler:  scheduler, authorizeWrite: authorizeWrite, tickets: map[string][]*ticket{},
	}
}

// RegisterHandlers serves protocol.WaitForTurn.
func (q *TurnQueue) RegisterHandlers(mux *rpc.Mux, lookup LookupFunc) {
	rpc.Handle(mux, protocol.WaitForTurn, func(
		ctx context.Context, request *protocol.WaitForTurnRequest,
	) (*protocol.LookupResponse, error) {
		caller := writer{rpc.GetPeer(ctx).GetPrincipal(), request.Transaction}
		if request.Path == "" {
			q.extendTurns(caller)
			return &protocol.LookupResponse{}, nil
		}
		turn, err := q.acquireTurn(ctx, request.Path, caller)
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

// GateCommit waits for the turns on the commit's contended paths, in the order in which a rebase takes them. done ends
// the turns.
func (q *TurnQueue) GateCommit(ctx context.Context, request *protocol.CommitRequest) (done func()) {
	caller := writer{rpc.GetPeer(ctx).GetPrincipal(), request.Attempt.GetTransaction()}
	var turns []*ticket
	for _, path := range q.listContendedPaths(request) {
		if turn, err := q.acquireTurn(ctx, path, caller); err == nil {
			turns = append(turns, turn)
		}
	}
	return func() {
		for _, turn := range turns {
			q.releaseTicket(turn)
		}
	}
}

func (q *TurnQueue) listContendedPaths(request *protocol.CommitRequest) (paths []string) {
	q.mutex.Lock()
	isEmpty := len(q.tickets) == 0
	q.mutex.Unlock()
	if isEmpty {
		return nil
	}
	for _, operation := range request.Operations {
		if path := q.ExpandPath(operation.Path); q.getHolder(path) != nil {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (q *TurnQueue) extendTurns(holder writer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, tickets := range q.tickets {
		if tickets[0].writer == holder {
			tickets[0].extendedAt = q.scheduler.Now()
		}
	}
}

// expireTurn releases a granted turn turnTimeout after its last extension, or after protocol.MaxTurnDuration.
func (q *TurnQueue) expireTurn(turn *ticket) {
	q.mutex.Lock()
	turn.extendedAt = q.scheduler.Now()
	finalDeadline := turn.extendedAt + protocol.MaxTurnDuration
	q.mutex.Unlock()
	for timeout := turnTimeout; timeout > 0; {
		if q.scheduler.Wait(context.Background(), turn.released, timeout) {
			return
		}
		q.mutex.Lock()
		timeout = min(turn.extendedAt+turnTimeout, finalDeadline) - q.scheduler.Now()
		q.mutex.Unlock()
	}
	q.releaseTicket(turn)
}

// HoldTurn waits for the turn on path, and keeps it until done is called, for at most protocol.MaxTurnDuration.
// Commits to path wait meanwhile.
func (q *TurnQueue) HoldTurn(ctx context.Context, path string) (done func()) {
	turn, err := q.waitForTurn(ctx, q.ExpandPath(path), writer{user: rpc.GetPeer(ctx).GetPrincipal()})
	if err != nil {
		return func() {}
	}
	q.scheduler.Go(func() {
		if !q.scheduler.Wait(context.Background(), turn.released, protocol.MaxTurnDuration) {
			q.releaseTicket(turn)
		}
	})
	return func() { q.releaseTicket(turn) }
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
	key := q.ExpandPath(path)
	if holder := q.getHolder(key); holder != nil && holder.writer == caller {
		return holder, nil
	}
	if err := q.authorizeWrite(ctx, path); err != nil {
		return nil, err
	}
	turn, err := q.waitForTurn(ctx, key, caller)
	if err != nil {
		return nil, err
	}
	q.scheduler.Go(func() { q.expireTurn(turn) })
	return turn, nil
}

func (q *TurnQueue) waitForTurn(ctx context.Context, key string, caller writer) (*ticket, error) {
	waiting := &ticket{writer: caller, path: key, granted: sched.NewSignal(), released: sched.NewSignal()}
	q.mutex.Lock()
	q.tickets[key] = append(q.tickets[key], waiting)
	q.tickets[key][0].granted.Notify()
	q.mutex.Unlock()

	if !q.scheduler.Wait(ctx, waiting.granted, sched.NoTimeout) {
		q.releaseTicket(waiting)
		return nil, ctx.Err()
	}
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
