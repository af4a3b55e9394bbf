package blockio

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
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

// replication sends one batch to the members of its partition.
type replication struct {
	batch *Batch
	route *protocol.Route
	*failover
	headers []*protocol.BlockHeader
	// reservations has nil for the first tries of a small batch, and for a member that runs v0.1.0.
	reservations [block.ReplicaCount]*protocol.PutReservation
}

// replicateBatch returns no failures only if every member has made the batch durable. It does not use the payload after
// it returns.
func replicateBatch(ctx context.Context, batch *Batch, state *failover) (failures []putFailure) {
	r := &replication{batch: batch, route: batch.route, failover: state, headers: batch.encodeHeaders()}
	forwarder := noForwarder
	if batch.size >= LargeBatchSize {
		forwarder, failures = r.reserveMembers(ctx)
	} else if state.failedRefreshCount >= 0 || state.rewriteCount >= maxUnreservedTryCount ||
		state.upload.hasFoundFullStore.Load() {
		// Otherwise each failed try would leave a copy on the members that accept it.
		_, failures = r.reserveMembers(ctx)
	}
	if len(failures) == 0 {
		failures = r.sendPayload(ctx, forwarder)
	}
	if len(failures) > 0 {
		r.releaseReservations()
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
		LeaseToken: r.upload.leaseToken, Blocks: r.headers, Reservation: r.reservations[index].GetId(),
		ExpectsReads: index == r.route.FindPreferredMember(r.upload.transaction),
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
	r.upload.isAdmitted.Store(true)
	if slices.Contains(r.reservations[:], nil) || client.scheduler.Now() < time.Duration(client.forwardsFrom.Load()) {
		return noForwarder, nil
	}
	return calls.answered[0], nil
}

// requestReservations gets a reservation from each member, or renews the one that it has.
func (r *replication) requestReservations(ctx context.Context) (calls *memberCalls, failures []putFailure) {
	client, maxDelay := r.client, r.computeRefusalDelay(ctx)
	calls = &memberCalls{
		failover: r.failover, route: r.route, forwarder: noForwarder, usualLatency: client.reserveLatency.estimateP95(0),
	}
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
		case !errors.Is(err, errcode.UnsupportedVersion):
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
	calls := &memberCalls{
		failover: r.failover, route: r.route, forwarder: forwarder,
		usualLatency: client.putLatency.estimateP95(r.batch.size),
	}
	for index, reservation := range r.reservations {
		calls.diskDelays[index] = time.Duration(reservation.GetDelayMicroseconds()) * time.Microsecond
	}
	var lacksContact [block.ReplicaCount]bool
	failures := calls.callMembers(ctx, func(ctx context.Context, index int) error {
		request, payload := r.newRequest(index), r.batch.payload
		if index == forwarder {
			request.ForwardTo = slices.Concat(r.reservations[:index], r.reservations[index+1:])
		} else if forwarder != noForwarder {
			payload = nil
		}
		address := r.route.Members[index].Address
		response, _, err := protocol.PutBlocks.CallWithPayload(ctx, client.caller, address, request, payload)
		lacksContact[index] = response.GetLacksCatalogContact()
		return err
	})
	r.transferTime = calls.transferTimers[max(forwarder, 0)]()
	r.deadline += r.transferTime.Truncate(time.Second)
	switch {
	case len(failures) == 0:
		client.recordLatency(calls.sentAt)
		client.putLatency.addSample(r.batch.size, calls.getElapsed())
		if !slices.Contains(lacksContact[:], false) {
			return r.upload.confirmRoute(ctx, r.batch)
		}
	case forwarder != noForwarder && ctx.Err() == nil:
		r.recordForwardedFailure(failures[0].err)
	}
	return failures
}

func (r *replication) recordForwardedFailure(err error) {
	if !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.NoResponse) {
		return
	}
	if r.forwardedRewriteCount++; r.forwardedRewriteCount >= maxForwardedRewriteCount {
		r.client.forwardsFrom.Store(int64(r.client.scheduler.Now() + forwardingPause))
	}
}

func (r *replication) releaseReservations() {
	for index, reservation := range r.reservations {
		if reservation == nil {
			continue
		}
		r.client.scheduler.Go(func() {
			ctx, cancel := r.client.scheduler.WithTimeout(r.client.lifetime, defaultProbeTimeout)
			defer cancel()
			// If the request is lost, the reservation expires.
			_, _ = protocol.ReleasePut.Call(ctx, r.client.caller, r.route.Members[index].Address, reservation)
		})
	}
}
