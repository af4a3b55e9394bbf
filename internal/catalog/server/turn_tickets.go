package server

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// stalenessPollInterval is how often a commit that waits for a turn is compared with its files' versions.
const stalenessPollInterval = 100 * time.Millisecond

// expireTurn releases a granted turn timeout after its last extension, or after protocol.MaxTurnDuration.
func (q *TurnQueue) expireTurn(turn *ticket, timeout time.Duration) {
	q.mutex.Lock()
	turn.extendedAt = q.scheduler.Now()
	finalDeadline := turn.extendedAt + protocol.MaxTurnDuration
	q.mutex.Unlock()
	for remaining := timeout; remaining > 0; {
		if q.scheduler.Wait(context.Background(), turn.released, remaining) {
			return
		}
		q.mutex.Lock()
		remaining = min(turn.extendedAt+timeout, finalDeadline) - q.scheduler.Now()
		q.mutex.Unlock()
	}
	q.releaseTicket(turn)
}

// requestTicket joins the queues of all paths.
func (q *TurnQueue) requestTicket(paths []string) *ticket {
	waiting := &ticket{granted: sched.NewSignal(), released: sched.NewSignal()}
	for _, path := range paths {
		waiting.paths = append(waiting.paths, q.ExpandPath(path))
	}
	slices.Sort(waiting.paths)
	waiting.paths = slices.Compact(waiting.paths)
	q.enqueueTicket(waiting)
	return waiting
}

// waitForGrant reports whether waiting has got the turn within waitTimeout. That then expires turnTimeout after its
// grant or its last extension.
func (q *TurnQueue) waitForGrant(ctx context.Context, waiting *ticket, waitTimeout, turnTimeout time.Duration) bool {
	if !q.scheduler.Wait(ctx, waiting.granted, 0) {
		// The request need not resume, because only one for each path continues at a time.
		flow.GetTicket(ctx).Suspend()
		if !q.scheduler.Wait(ctx, waiting.granted, waitTimeout) {
			return false
		}
	}
	q.mutex.Lock()
	isBlocked := waiting.blockedPathCount > 0
	q.mutex.Unlock()
	if isBlocked {
		return false
	}
	q.scheduler.Go(func() { q.expireTurn(waiting, turnTimeout) })
	return true
}

// pollTicket waits for the turn of caller's ticket. If pollInterval is positive, and the ticket has only advanced
// within one, it fails with errcode.Locked and keeps the ticket for takeParkedTicket. So a request's timeout bounds the
// time without progress, and not the length of the queue. It also keeps the ticket if it returns a previewRoot.
func (q *TurnQueue) pollTicket(
	ctx context.Context, waiting *ticket, caller writer, pollInterval time.Duration,
) (previewRoot *protocol.Root, _ error) {
	if pollInterval <= 0 {
		pollInterval = sched.NoTimeout
	} else {
		pollInterval = max(pollInterval, stalenessPollInterval)
	}
	for initialCount := q.countPredecessors(waiting); !q.waitForGrant(ctx, waiting, pollInterval, turnTimeout); {
		if ctx.Err() != nil {
			q.releaseTicket(waiting)
			return nil, ctx.Err()
		}
		if previewRoot = q.takePreview(waiting); previewRoot != nil {
			q.parkTicket(waiting, caller)
			return previewRoot, nil
		}
		if count := q.countPredecessors(waiting); count < initialCount {
			q.parkTicket(waiting, caller)
			return nil, errcode.Locked.Errorf("the transaction still waits behind %d other writers", count)
		}
	}
	return nil, nil
}

func (q *TurnQueue) countPredecessors(waiting *ticket) (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, path := range waiting.paths {
		count += slices.Index(q.tickets[path], waiting)
	}
	return count
}

// parkTicket keeps a ticket without a request in its queues for turnTimeout.
func (q *TurnQueue) parkTicket(waiting *ticket, caller writer) {
	parked := &parkedTicket{waiting, sched.NewSignal()}
	q.mutex.Lock()
	q.parkedTickets[caller] = parked
	q.mutex.Unlock()
	q.scheduler.Go(func() {
		q.scheduler.Wait(context.Background(), parked.taken, turnTimeout)
		q.mutex.Lock()
		if q.parkedTickets[caller] == parked {
			delete(q.parkedTickets, caller)
		}
		isTaken := parked.ticket == nil
		q.mutex.Unlock()
		if !isTaken {
			q.releaseTicket(waiting)
		}
	})
}

// takeParkedTicket returns caller's parked ticket if it covers expandedPath, and otherwise nil.
func (q *TurnQueue) takeParkedTicket(caller writer, expandedPath string) (taken *ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if parked := q.parkedTickets[caller]; parked != nil {
		delete(q.parkedTickets, caller)
		parked.taken.Notify()
		if slices.Contains(parked.ticket.paths, expandedPath) {
			taken, parked.ticket = parked.ticket, nil
		}
	}
	return taken
}

func (q *TurnQueue) enqueueTicket(waiting *ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, path := range waiting.paths {
		if len(q.tickets[path]) > 0 {
			waiting.blockedPathCount++
		}
		q.tickets[path] = append(q.tickets[path], waiting)
	}
	if waiting.blockedPathCount == 0 {
		waiting.granted.Notify()
	}
}

// releaseTicket accepts a ticket that waits, has the turn, or has been released.
func (q *TurnQueue) releaseTicket(released *ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if released.isReleased {
		return
	}
	released.isReleased = true
	released.released.Notify()
	if q.heldTurns[released.writer] == released {
		delete(q.heldTurns, released.writer)
	}
	for _, path := range released.paths {
		index := slices.Index(q.tickets[path], released)
		remaining := slices.Delete(q.tickets[path], index, index+1)
		if len(remaining) == 0 {
			delete(q.tickets, path)
			continue
		}
		q.tickets[path] = remaining
		if next := remaining[0]; index == 0 {
			if next.blockedPathCount--; next.blockedPathCount == 0 {
				next.predecessorLoggedAt.Store(released.loggedAt.Load())
				next.granted.Notify()
			}
		}
	}
}
