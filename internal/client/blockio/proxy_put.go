package blockio

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// allMembers is the protocol.ProxyPutResponse.DurableMembers of a put that counts (R5).
const allMembers = 1<<block.ReplicaCount - 1

// The first maxAvoidingTryCount tries of a put let the proxy reject a partition. Their failures do not count against
// it: after the loss of a rack they are common.
const maxAvoidingTryCount = 3

// replicate runs r through a proxy or directly. An error is the proxy's own, and says nothing about the members.
func (f *failover) replicate(ctx context.Context, r *replication) ([]putFailure, error) {
	client := f.client
	if client.isSmall(r.size) && client.takeProxyTurn(&f.proxyTries) {
		sentAt := client.scheduler.Now()
		failures, err := f.replicateThroughProxy(ctx, r)
		switch latency := client.scheduler.Now() - sentAt; {
		case errors.Is(err, errNoProxy):
		case err != nil:
			f.proxyTries.recordFailure(err, sentAt, latency)
			return nil, err
		case len(failures) == 0:
			client.chooser.bypassCount.Store(0)
			client.affinity.recordLatency(latency)
			return nil, nil
		default:
			if !isAnswer(failures[0].err) && (f.rewriteCount >= maxAvoidingTryCount || isTimeout(latency)) {
				f.proxyTries.recordFailure(failures[0].err, sentAt, latency)
			}
			return failures, nil
		}
	}
	failures := r.run(ctx)
	if len(failures) == 0 {
		client.recordDirectSuccess(&f.proxyTries)
	}
	return failures, nil
}

func (f *failover) replicateThroughProxy(ctx context.Context, r *replication) ([]putFailure, error) {
	request := &protocol.ProxyPutRequest{
		Route: r.route, LeaseToken: r.leaseToken, Blocks: r.headers, ReservesFirst: r.reservesFirst,
		StragglerCount: uint32(r.stragglerCount), AvoidsSuspects: f.rewriteCount < maxAvoidingTryCount,
	}
	for index, member := range r.route.Members {
		straggler := putFailure{route: r.route, member: member, err: errcode.NoResponse}
		if f.hasRouteWithout([]putFailure{straggler}) {
			request.ReplaceableServers |= 1 << index
		}
		if straggler.sparesServer = true; f.hasRouteWithout([]putFailure{straggler}) {
			request.ReplaceableStores |= 1 << index
		}
	}
	var response *protocol.ProxyPutResponse
	isLaterStep := f.upload.isAdmittedByProxy.Load() || f.upload.isAdmitted.Load()
	err := f.client.tryProxy(ctx, &f.call, f.deadline, isLaterStep,
		func(ctx context.Context, address string, timeout time.Duration) (err error) {
			request.Timeout = int64(timeout)
			response, _, err = protocol.ProxyPut.CallWithPayload(ctx, f.client.caller, address, request, r.payload)
			return err
		})
	if err = cmp.Or(err, response.GetError().Decode()); err != nil {
		return nil, err
	}
	if response.DurableMembers == allMembers {
		r.lacksContact = response.LacksCatalogContact
		f.upload.isAdmittedByProxy.Store(true)
		return nil, nil
	}
	if response.HasStraggler {
		r.stragglerCount++
	}
	return decodeFailures(r.route, response.Failures)
}

// decodeFailures returns at least one failure, or an error. The failures require no ping, which is the proxy's task.
func decodeFailures(route *protocol.Route, encoded []*protocol.MemberFailure) (failures []putFailure, err error) {
	isInvalid := func(f *protocol.MemberFailure) bool { return f.Error == nil || int(f.Member) >= len(route.Members) }
	if len(encoded) == 0 || slices.ContainsFunc(encoded, isInvalid) {
		return nil, errcode.InvalidArgument.Errorf("a proxy reported neither three durable copies nor a member's failure")
	}
	for _, failure := range encoded {
		if err = failure.Error.Decode(); errors.Is(err, errcode.PermissionDenied) {
			// The member may have refused the proxy, and not its client.
			return nil, err
		}
		failures = append(failures, putFailure{
			route: route, member: route.Members[failure.Member], err: err,
			sparesServer: failure.SparesServer, isStoreOffline: failure.IsStoreOffline,
		})
	}
	return failures, nil
}

// recordProxyFailure precedes the next try, which has new block IDs, because the members may have stored the batch. It
// returns err if the backlog has dropped the put, or its operation has expired.
func (f *failover) recordProxyFailure(ctx context.Context, err error) error {
	if f.lastError = err; !f.isOverloaded() {
		return nil
	}
	f.isRewritePaid = f.call.WaitForRetry(ctx, f.deadline, err)
	if !f.isRewritePaid && f.client.scheduler.Now() < f.deadline {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}
