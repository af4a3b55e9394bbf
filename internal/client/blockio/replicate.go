package blockio

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// LargeBatchSize is the size from which a put is reserved first and forwarded by a member. Below it, the extra round
// trips would cost more than the two extra copies (journal/put-protocol.md). Only the simulation, whose blocks are
// small, changes it.
var LargeBatchSize = 512 << 10

const (
	// forwardingPause is how long a client sends each copy itself after servers have failed to forward one.
	forwardingPause = 10 * time.Second
	// maxUnreservedTryCount bounds the copies that a small put leaves while a member is down.
	maxUnreservedTryCount = 3
	// maxForwardedRewriteCount rewrites of one put suggest that the network between the servers is slow.
	maxForwardedRewriteCount = 2
)

// alternatives are the other partitions to which a put may be rewritten.
type alternatives interface {
	// hasRouteWithout reports whether one would remain usable if stragglers counted as failures.
	hasRouteWithout(stragglers []putFailure) bool
	// forgetTransientFailures and refreshRoutes may add some.
	forgetTransientFailures()
	refreshRoutes()
}

// replication sends one batch to the members of its partition. A client runs it for itself, or a proxy for the client.
type replication struct {
	client *Client
	route  *protocol.Route
	alternatives
	leaseToken  []byte
	transaction block.TransactionID
	headers     []*protocol.BlockHeader
	payload     [][]byte
	size        int
	priority    flow.Priority
	// reservesFirst reserves a batch below LargeBatchSize too. onReserved is called once all members have.
	reservesFirst bool
	onReserved    func()
	// run extends deadline by transferTime, and increments stragglerCount if it abandons a slow member.
	deadline       time.Duration
	stragglerCount int

	// reservations has nil for a batch that is not reserved.
	reservations [block.ReplicaCount]*protocol.PutReservation
	transferTime time.Duration
	// durableMembers has the bit of each member that has stored the batch.
	durableMembers atomic.Uint32
	// lacksContact means that no member is in contact with the catalog, so that the route must be confirmed (R5).
	lacksContact, isForwarded, isRewritePaid bool
}

// run returns no failures only if every member has made the batch durable. It does not use the payload after it
// returns.
func (r *replication) run(ctx context.Context) (failures []putFailure) {
	ctx, forwarder := rpc.WithPriority(ctx, r.priority), noForwarder
	if r.size >= LargeBatchSize {
		forwarder, failures = r.reserveMembers(ctx)
	} else if r.reservesFirst {
		_, failures = r.reserveMembers(ctx)
	}
	if len(failures) == 0 {
		failures = r.sendPayload(ctx, forwarder)
	}
	if len(failures) > 0 {
		r.releaseReservations(ctx)
		r.explainTimeouts(failures)
	}
	return failures
}

// explainTimeouts attributes a missing answer to load if a member has announced a wait for its disk.
func (r *replication) explainTimeouts(failures []putFailure) {
	isLoaded := func(reservation *protocol.PutReservation) bool { return reservation.GetDelayMicroseconds() > 0 }
	for index, failure := range failures {
		switch code := errcode.Classify(failure.err); {
		case code != errcode.NoResponse && code != errcode.Unreachable || !slices.ContainsFunc(r.reservations[:], isLoaded):
		case r.client.scheduler.Now() >= r.deadline:
			failures[index].err = errcode.Overloaded.Errorf("the put was still in the queue of a disk")
		case code == errcode.NoResponse && r.reservations[slices.Index(r.route.Members, failure.member)] != nil:
			failures[index].probeTimeout = 0
		}
	}
}

func (r *replication) newRequest(index int) *protocol.PutBlocksRequest {
	return &protocol.PutBlocksRequest{
		Store: r.route.Members[index].Store, Partition: r.route.Partition, Generation: r.route.Generation,
		LeaseToken: r.leaseToken, Blocks: r.headers, Reservation: r.reservations[index].GetId(),
		ExpectsReads: index == r.route.FindPreferredMember(r.transaction),
	}
}

// reserveMembers chooses the member that answers first as the forwarder, because its connection is the least busy.
func (r *replication) reserveMembers(ctx context.Context) (forwarder int, failures []putFailure) {
	client := r.client
	calls, failures := r.requestReservations(ctx)
	if len(failures) == 0 {
		client.reserveLatency.addSample(0, calls.getElapsed())
	}
	for len(failures) == 0 && slices.ContainsFunc(r.reservations[:], (*protocol.PutReservation).GetIsDeferred) {
		_, failures = r.requestReservations(ctx)
	}
	if len(failures) > 0 {
		return noForwarder, failures
	}
	r.onReserved()
	if client.scheduler.Now() < time.Duration(client.forwardsFrom.Load()) {
		return noForwarder, nil
	}
	return calls.answered[0], nil
}

// requestReservations gets a reservation from each member, or renews the one that it has.
func (r *replication) requestReservations(ctx context.Context) (calls *memberCalls, failures []putFailure) {
	client, maxDelay := r.client, r.computeRefusalDelay()
	calls = &memberCalls{replication: r, forwarder: noForwarder, usualLatency: client.reserveLatency.estimateP95(0)}
	for index, reservation := range r.reservations {
		if reservation.GetIsDeferred() {
			calls.diskDelays[index] = protocol.ReservationPollTimeout
		}
	}
	// A refusal does not cancel the other requests, whose reservations could then not be released.
	var refusals [block.ReplicaCount]error
	failures = calls.callMembers(ctx, func(ctx context.Context, index int) error {
		request := r.newRequest(index)
		request.MaxDelayMicroseconds = uint32(maxDelay.Microseconds())
		switch reservation, err := protocol.ReservePut.Call(ctx, client.caller, r.route.Members[index].Address, request); {
		case err == nil:
			r.reservations[index] = reservation
		case errors.Is(err, errcode.Overloaded):
			refusals[index] = err
		default:
			return err
		}
		return nil
	})
	for index, failure := range failures {
		failures[index].isStoreOffline = errors.Is(failure.err, errcode.Unavailable)
	}
	for index, err := range refusals {
		if err != nil {
			failures = append(failures, putFailure{route: r.route, member: r.route.Members[index], err: err})
		}
	}
	return calls, failures
}

func (r *replication) sendPayload(ctx context.Context, forwarder int) []putFailure {
	client := r.client
	calls := &memberCalls{replication: r, forwarder: forwarder, usualLatency: client.putLatency.estimateP95(r.size)}
	for index, reservation := range r.reservations {
		calls.diskDelays[index] = time.Duration(reservation.GetDelayMicroseconds()) * time.Microsecond
	}
	var lacksContact [block.ReplicaCount]bool
	failures := calls.callMembers(ctx, func(ctx context.Context, index int) error {
		request, payload := r.newRequest(index), r.payload
		if index == forwarder {
			request.ForwardTo = slices.Concat(r.reservations[:index], r.reservations[index+1:])
		} else if forwarder != noForwarder {
			payload = nil
		}
		address := r.route.Members[index].Address
		response, _, err := protocol.PutBlocks.CallWithPayload(ctx, client.caller, address, request, payload)
		if lacksContact[index] = response.GetLacksCatalogContact(); err == nil {
			r.durableMembers.Or(1 << index)
		}
		return err
	})
	r.transferTime = calls.transferTimers[max(forwarder, 0)]()
	r.deadline += r.transferTime.Truncate(time.Second)
	r.isForwarded, r.lacksContact = forwarder != noForwarder, !slices.Contains(lacksContact[:], false)
	if len(failures) == 0 {
		client.putLatency.addSample(r.size, calls.getElapsed())
	}
	return failures
}

// computeRefusalDelay returns the longest wait for a disk that the put accepts. It leaves time for the later steps.
func (r *replication) computeRefusalDelay() time.Duration {
	remaining := r.deadline - r.client.scheduler.Now()
	if limit, isLimited := putRefusalDelays[r.priority]; isLimited {
		return max(time.Millisecond, min(limit, remaining/4))
	}
	return max(time.Millisecond, min(time.Minute, remaining/2))
}

func (r *replication) releaseReservations(ctx context.Context) {
	for index, reservation := range r.reservations {
		if reservation == nil {
			continue
		}
		r.client.scheduler.Go(func() {
			ctx, cancel := r.client.scheduler.WithTimeout(r.client.detachContext(ctx), defaultProbeTimeout)
			defer cancel()
			// If the request is lost, the reservation expires.
			_, _ = protocol.ReleasePut.Call(ctx, r.client.caller, r.route.Members[index].Address, reservation)
		})
	}
}
