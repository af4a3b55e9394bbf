package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const turnTimeout = protocol.TurnTimeout

// nextRebaseTimeout limits the time from a conflict that a turn outlasts to its holder's next request: one round trip.
const nextRebaseTimeout = 250 * time.Millisecond

// LookupFunc resolves a path with the permissions of ctx's peer.
type LookupFunc func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error)

// TurnQueue orders the writers that compete for one path, so that none starves.
//
// The loser of a compare-and-swap waits for its turn, rebuilds its tree on the current version and commits. While any
// writer waits, new commits to that path queue behind it. The order is advisory: correctness rests on the
// compare-and-swap, so a turn can time out and the queue is not replicated.
//
// A commit whose expected version is gone passes the queue, because it can only be refused. So each writer waits once.
//
// There is no deadlock, because a ticket enters the queues of all its paths at once, and its holder waits for no other.
type TurnQueue struct {
	// ExpandPath gives the absolute and the inode paths of a file one queue. It is set before the first request.
	ExpandPath func(path string) string
	// GetVersion returns the current version at an expanded path, or 0. It is set before the first request.
	GetVersion func(path string) uint64

	scheduler      sched.Scheduler
	authorizeWrite func(ctx context.Context, path string) error
	// logicalClock orders the arrivals of requests and the proposals of commits.
	logicalClock atomic.Uint64
	nodes        *turnNodeCache

	mutex sync.Mutex
	// tickets has a queue for each expanded path. A ticket has the turn once it is the first in all of its queues.
	tickets map[string][]*ticket
	// heldTurns has the turns that protocol.WaitForTurn has granted, which the writer's next commit ends.
	heldTurns map[writer]*ticket
	// parkedTickets has the tickets between two polls of their writers.
	parkedTickets map[writer]*parkedTicket
	// refusals replaces the additional_paths that a client of an earlier release does not send.
	refusals map[writer]*refusedAttempt
}

// refusedAttempt has the paths of a commit that ended in a conflict, and the rebasedPaths of its turn.
type refusedAttempt struct {
	paths        []string
	rebasedPaths map[string]bool
}

// parkedTicket.ticket is nil once a request has taken it. TurnQueue.mutex guards that.
type parkedTicket struct {
	ticket *ticket
	taken  sched.Signal
}

type writer struct {
	user        string
	transaction uint64
}

type ticket struct {
	// paths are expanded, sorted and distinct.
	paths []string
	// granted is also notified of a previewRoot.
	granted  sched.Signal
	released sched.Signal
	// loggedAt is the logicalClock before the proposal of the holder's commit, once that has a result. A grant copies
	// it to the next ticket's predecessorLoggedAt.
	loggedAt, predecessorLoggedAt atomic.Uint64

	// TurnQueue.mutex guards the remaining fields.
	writer writer
	// isForOneFile means that the request had no additional_paths. requestedPath is the path of the holder's last request.
	isForOneFile  bool
	requestedPath string
	requestCount  int
	// rebasedPaths has the expanded paths that the holder has requested, in this turn and in its refused ones.
	rebasedPaths map[string]bool
	// previewPath is the expanded path for which the last request accepts a preview, or empty.
	previewPath string
	previewRoot *protocol.Root
	// arrivedAt is the logicalClock at the last request that did not follow a preview.
	arrivedAt uint64
	// blockedPathCount is the number of queues in which another ticket is the first.
	blockedPathCount int
	// extendedAt is the time of the grant or of the last extension.
	extendedAt time.Duration
	isReleased bool
}

// NewTurnQueue returns an empty TurnQueue. A caller that authorizeWrite refuses gets no turn, and so delays nobody.
func NewTurnQueue(scheduler sched.Scheduler, authorizeWrite func(ctx context.Context, path string) error) *TurnQueue {
	return &TurnQueue{
		ExpandPath:    func(path string) string { return path },
		GetVersion:    func(string) uint64 { return 0 },
		parkedTickets: map[writer]*parkedTicket{},
		scheduler:     scheduler, authorizeWrite: authorizeWrite, nodes: newTurnNodeCache(),
		tickets: map[string][]*ticket{}, heldTurns: map[writer]*ticket{}, refusals: map[writer]*refusedAttempt{},
	}
}

// RegisterHandlers serves protocol.WaitForTurn.
func (q *TurnQueue) RegisterHandlers(mux *rpc.Mux, lookup LookupFunc) {
	rpc.Handle(mux, protocol.WaitForTurn, func(
		ctx context.Context, request *protocol.WaitForTurnRequest,
	) (*protocol.LookupResponse, error) {
		caller := writer{rpc.GetPeer(ctx).GetPrincipal(), request.Transaction}
		if request.Path == "" {
			q.extendTurn(caller)
			return &protocol.LookupResponse{}, nil
		}
		turn, previewRoot, err := q.acquireWriterTurn(ctx, request, caller)
		switch {
		case err != nil:
			return nil, err
		case previewRoot != nil:
			nodes := q.nodes.collectNodes(previewRoot, request.BlockIndexes)
			return &protocol.LookupResponse{PreviewRoot: previewRoot, TreeNodes: nodes}, nil
		case q.followsLoggedCommit(turn):
			ctx = state.SkipReadBarrier(ctx)
		}
		current, err := lookup(ctx, &protocol.LookupRequest{Path: request.Path})
		// The writer of a deleted file still commits, to learn its conflict.
		if err != nil && !errors.Is(err, errcode.NotFound) {
			q.releaseTicket(turn)
		}
		if current.GetFile().GetRoot() != nil {
			current.TreeNodes = q.nodes.collectNodes(current.File.Root, request.BlockIndexes)
		}
		return current, err
	})
}

// acquireWriterTurn returns the turn that caller holds if it covers request.Path, and otherwise replaces it. With a
// previewRoot, the ticket is parked and has no turn yet.
func (q *TurnQueue) acquireWriterTurn(
	ctx context.Context, request *protocol.WaitForTurnRequest, caller writer,
) (_ *ticket, previewRoot *protocol.Root, _ error) {
	if count := len(request.AdditionalPaths); count > limits.MaxOperationsPerCommit {
		return nil, nil, errcode.LimitExceeded.Errorf("additional_paths has %d paths, the limit is %d",
			count, limits.MaxOperationsPerCommit)
	}
	expandedPath := q.ExpandPath(request.Path)
	if held := q.getHeldTurn(caller); held != nil {
		if _, isCovered := slices.BinarySearch(held.paths, expandedPath); isCovered {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			held.requestedPath, held.rebasedPaths[expandedPath] = request.Path, true
			held.requestCount++
			held.arrivedAt = q.logicalClock.Add(1)
			return held, nil, nil
		}
		q.releaseTicket(held)
	}
	if err := q.authorizeWrite(ctx, request.Path); err != nil {
		return nil, nil, err
	}
	additionalPaths, rebasedPaths := request.AdditionalPaths, map[string]bool{expandedPath: true}
	q.mutex.Lock()
	if refusal := q.refusals[caller]; refusal != nil {
		additionalPaths = slices.Concat(additionalPaths, refusal.paths)
		maps.Copy(rebasedPaths, refusal.rebasedPaths)
	}
	q.mutex.Unlock()
	turn := q.takeParkedTicket(caller, expandedPath)
	if turn == nil {
		paths := []string{request.Path}
		for _, path := range additionalPaths {
			if path != request.Path && q.authorizeWrite(ctx, path) == nil {
				paths = append(paths, path)
			}
		}
		turn = q.requestTicket(paths)
	}
	q.recordRequest(turn, request, expandedPath)
	previewRoot, err := q.pollTicket(ctx, turn, caller, time.Duration(request.PollInterval))
	if err != nil || previewRoot != nil {
		return turn, previewRoot, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !turn.isReleased {
		turn.writer, q.heldTurns[caller] = caller, turn
		turn.isForOneFile, turn.requestedPath = len(request.AdditionalPaths) == 0, request.Path
		turn.rebasedPaths = rebasedPaths
	}
	return turn, nil, nil
}

// GateCommit waits for a turn on the commit's contended paths, unless its transaction holds one or it is bound to
// end in a conflict. The returned function takes the result, or nil, and ends the turn.
func (q *TurnQueue) GateCommit(ctx context.Context, request *protocol.CommitRequest) func(*protocol.CommitResult) {
	if held := q.getHeldTurn(writer{rpc.GetPeer(ctx).GetPrincipal(), request.Attempt.GetTransaction()}); held != nil {
		q.nodes.addNodes(request.TreeNodes)
		q.sendPreviews(held, request.Operations)
		proposedAt := q.logicalClock.Add(1)
		return func(result *protocol.CommitResult) {
			if result != nil {
				held.loggedAt.Store(proposedAt)
			}
			q.finishAttempt(held, request, result)
		}
	}
	var paths []string
	var contended []*protocol.Operation
	for _, operation := range request.Operations {
		if q.isContended(operation.Path) && q.authorizeWrite(ctx, operation.Path) == nil {
			paths, contended = append(paths, operation.Path), append(contended, operation)
		}
	}
	if len(paths) == 0 || slices.ContainsFunc(contended, q.isStale) {
		return func(*protocol.CommitResult) {}
	}
	turn := q.requestTicket(paths)
	for !q.waitForGrant(ctx, turn, stalenessPollInterval, turnTimeout) {
		if ctx.Err() != nil || slices.ContainsFunc(contended, q.isStale) {
			q.releaseTicket(turn)
			break
		}
	}
	return func(*protocol.CommitResult) { q.releaseTicket(turn) }
}

// isStale reports whether operation expects a version that has been superseded.
func (q *TurnQueue) isStale(operation *protocol.Operation) bool {
	expected := operation.Precondition.GetVersion()
	return expected != 0 && !operation.Precondition.Force && q.GetVersion(q.ExpandPath(operation.Path)) > expected
}

// finishAttempt ends a held turn. The exception is for clients of earlier releases, which rebase one file for each
// attempt: the turn outlasts a conflict at another file that it covers and that the holder has rebased. Any other
// file may lack the Rebase option, so that the holder aborts: the turn ends, and a next one covers all of the commit.
func (q *TurnQueue) finishAttempt(held *ticket, request *protocol.CommitRequest, result *protocol.CommitResult) {
	q.mutex.Lock()
	isForOneFile, requestedPath := held.isForOneFile, held.requestedPath
	q.mutex.Unlock()
	index := int(result.GetFailedOperation())
	if isForOneFile && errors.Is(result.GetRefusal().Decode(), errcode.Conflict) && index < len(request.Operations) &&
		request.Operations[index].Path != requestedPath {
		q.recordRefusal(held, request.Operations)
		if q.keepTurnForRebase(held, q.ExpandPath(request.Operations[index].Path)) {
			return
		}
	}
	q.releaseTicket(held)
}

// keepTurnForRebase reports whether held continues after a conflict at expandedPath. It then ends after
// nextRebaseTimeout, unless its holder has requested it again.
func (q *TurnQueue) keepTurnForRebase(held *ticket, expandedPath string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !held.rebasedPaths[expandedPath] || !slices.Contains(held.paths, expandedPath) {
		return false
	}
	held.extendedAt = q.scheduler.Now()
	requestCount := held.requestCount
	q.scheduler.Go(func() {
		q.scheduler.Wait(context.Background(), held.released, nextRebaseTimeout)
		q.mutex.Lock()
		isIdle := held.requestCount == requestCount
		q.mutex.Unlock()
		if isIdle {
			q.releaseTicket(held)
		}
	})
	return true
}

// recordRefusal keeps the paths of operations and held.rebasedPaths for turnTimeout.
func (q *TurnQueue) recordRefusal(held *ticket, operations []*protocol.Operation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	refusal := &refusedAttempt{rebasedPaths: held.rebasedPaths}
	for _, operation := range operations {
		refusal.paths = append(refusal.paths, operation.Path)
	}
	q.refusals[held.writer] = refusal
	q.scheduler.Go(func() {
		q.scheduler.Wait(context.Background(), nil, turnTimeout)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.refusals[held.writer] == refusal {
			delete(q.refusals, held.writer)
		}
	})
}

// HoldTurn waits for the turn on path, and keeps it until done is called, for at most protocol.MaxTurnDuration.
// Commits to path wait meanwhile. Unless isRequired, it takes no turn on a path that is not contended.
func (q *TurnQueue) HoldTurn(ctx context.Context, path string, isRequired bool) (done func()) {
	if !isRequired && !q.isContended(path) {
		return func() {}
	}
	turn := q.requestTicket([]string{path})
	if !q.waitForGrant(ctx, turn, sched.NoTimeout, protocol.MaxTurnDuration) {
		q.releaseTicket(turn)
	}
	return func() { q.releaseTicket(turn) }
}

func (q *TurnQueue) isContended(path string) bool {
	q.mutex.Lock()
	isEmpty := len(q.tickets) == 0
	q.mutex.Unlock()
	if isEmpty {
		return false
	}
	path = q.ExpandPath(path)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tickets[path]) > 0
}

// HoldsTurn reports whether protocol.WaitForTurn has granted a turn to the transaction of ctx's peer.
func (q *TurnQueue) HoldsTurn(ctx context.Context, transaction uint64) bool {
	return q.getHeldTurn(writer{rpc.GetPeer(ctx).GetPrincipal(), transaction}) != nil
}

func (q *TurnQueue) getHeldTurn(holder writer) *ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.heldTurns[holder]
}

func (q *TurnQueue) extendTurn(holder writer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if turn := q.heldTurns[holder]; turn != nil {
		turn.extendedAt = q.scheduler.Now()
	}
}
