package blockio

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxForwardedTokenWait bounds a Forwarder's wait for its retry budget, during which the request occupies the proxy.
const maxForwardedTokenWait = 100 * time.Millisecond

// Forwarder is a proxy's access to the block servers. It fails over and hedges as a Client does, with one health table
// for all callers. It asks each replica once and caches no block: backoff and further rounds are its callers' task.
// Its requests have the origin and the priority of the context. It is safe for concurrent use.
type Forwarder struct{ client *Client }

// NewForwarder returns a Forwarder. It makes no request. observeTransitTime receives the latency of each get that a
// server has answered, without its time at the disk.
func NewForwarder(
	scheduler sched.Scheduler, caller rpc.Caller, catalog *catalogclient.Client, observeTransitTime func(time.Duration),
) *Forwarder {
	client := New(Options{
		Scheduler: scheduler, Caller: caller, Catalog: catalog, NodeCacheSize: -1, Timeout: protocol.MaxProxyTimeout,
	})
	client.isForwarder, client.observeTransitTime = true, observeTransitTime
	return &Forwarder{client}
}

// Run keeps the whole route table cached, so that blocks stay available without the catalog, until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	defer f.client.Close()
	for interval := time.Duration(0); sched.Sleep(ctx, f.client.scheduler, interval) == nil; {
		if interval = tableRefreshInterval; f.client.routes.fetchTable(ctx) != nil {
			interval = routeRefreshInterval
		}
	}
}

// ObserveHealth replaces the servers and stores that are avoided without a failed request.
func (f *Forwarder) ObserveHealth(health *protocol.ServerHealth) {
	table := f.client.health
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.downAddresses = slices.Sorted(slices.Values(health.GetDownAddresses()))
	table.downStores = slices.Sorted(slices.Values(health.GetDownStores()))
}

// StartNodeLoad is Client.StartLoad for a tree node. It ignores descent, which may be nil, if the node is loading.
func (f *Forwarder) StartNodeLoad(
	ctx context.Context, family block.FamilyID, pointer block.Pointer, descent *Descent,
) *Load {
	return f.client.loads.acquireBlock(ctx, family, pointer, true, descent)
}

// StartFetch is Client.StartFetch.
func (f *Forwarder) StartFetch(ctx context.Context, family block.FamilyID, parts []Part) Fetch {
	return f.client.StartFetch(ctx, family, parts, 0, nil)
}

// GetSelection returns verified bytes, which the caller releases.
func (f *Forwarder) GetSelection(ctx context.Context, selection block.Selection) (*buffer.Buffer, error) {
	load := f.client.loads.startUnsharedLoad(ctx, selection)
	defer load.Release()
	if _, err := load.Wait(ctx); err != nil {
		return nil, err
	}
	content := load.content
	load.content = nil
	return content, nil
}

// DeriveRanges is Client.DeriveRanges.
func (f *Forwarder) DeriveRanges(ctx context.Context, selection block.Selection) ([]block.Range, error) {
	return f.client.DeriveRanges(ctx, selection)
}

// FindRoute returns nil unless the partition's route is cached.
func (f *Forwarder) FindRoute(partition block.PartitionID) *protocol.Route {
	cached, _ := f.client.routes.findRoute(partition)
	return cached.route
}

// AppendAvoidedStores appends the members of route that a get would ask last.
func (f *Forwarder) AppendAvoidedStores(stores []uint64, route *protocol.Route) []uint64 {
	for _, member := range route.Members {
		if f.client.health.isAvoided(member, getOperation) {
			stores = append(stores, member.Store)
		}
	}
	return stores
}

// ReplicateBatch sends a client's batch to the members of its partition, and reports their results. The request has
// three members, and at least one block. An error means that nothing was sent.
func (f *Forwarder) ReplicateBatch(
	ctx context.Context, request *protocol.ProxyPutRequest, transaction block.TransactionID, payload []byte,
) (*protocol.ProxyPutResponse, error) {
	client, route := f.client, request.Route
	r := &replication{
		client: client, route: route, alternatives: clientAlternatives{request}, leaseToken: request.LeaseToken,
		transaction: transaction, headers: request.Blocks, payload: [][]byte{payload}, size: len(payload),
		priority: rpc.GetPriority(ctx), reservesFirst: request.ReservesFirst, onReserved: func() {},
		deadline: client.scheduler.Now() + client.timeout, stragglerCount: int(request.StragglerCount),
	}
	failures, err := f.checkMembers(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(failures) == 0 {
		failures = r.run(ctx)
		f.recordResults(ctx, r, failures)
	}
	response := &protocol.ProxyPutResponse{
		DurableMembers: r.durableMembers.Load(), LacksCatalogContact: r.lacksContact,
		HasStraggler: r.stragglerCount > int(request.StragglerCount),
	}
	for _, failure := range failures {
		if errors.Is(failure.err, rpc.ErrHandshakeRefused) {
			failure.err = errcode.Unreachable.Errorf("%s", failure.err.Error())
		}
		response.Failures = append(response.Failures, &protocol.MemberFailure{
			Member: uint32(slices.Index(route.Members, failure.member)), Error: protocol.EncodeError(failure.err),
			SparesServer: failure.sparesServer, IsStoreOffline: failure.isStoreOffline,
		})
	}
	return response, nil
}

// checkMembers returns the failures that are known without a request. It lets a caller name no address that the catalog
// has not.
func (f *Forwarder) checkMembers(ctx context.Context, request *protocol.ProxyPutRequest) ([]putFailure, error) {
	route, partition := request.Route, block.PartitionID(request.Route.Partition)
	isUnknown := func(member *protocol.Replica) bool {
		return !slices.ContainsFunc(f.FindRoute(partition).GetMembers(), func(known *protocol.Replica) bool {
			return known.Store == member.Store && known.Address == member.Address
		})
	}
	if slices.ContainsFunc(route.Members, isUnknown) {
		refresh := f.client.routes.startRefresh(partition)
		if !f.client.scheduler.Wait(ctx, refresh.done, routeConfirmationTimeout) || refresh.err != nil {
			return nil, errcode.Unavailable.Errorf("the proxy has no route of partition %d", partition)
		}
		if index := slices.IndexFunc(route.Members, isUnknown); index >= 0 {
			err := errcode.StaleRoute.Errorf("the store is not a member of partition %d at this address", partition)
			return []putFailure{{route: route, member: route.Members[index], err: err}}, nil
		}
	}
	var failures []putFailure
	for index, member := range route.Members {
		if request.AvoidsSuspects && request.ReplaceableStores>>index&1 != 0 &&
			f.client.health.isAvoided(member, putOperation) {
			failures = append(failures, putFailure{
				route: route, member: member, err: errcode.NoResponse.Errorf("it has failed a recent request"),
				sparesServer: request.ReplaceableServers>>index&1 == 0,
			})
		}
	}
	return failures, nil
}

// recordResults ignores the refusals that may concern only this caller, and the timeouts that the caller has chosen.
func (f *Forwarder) recordResults(ctx context.Context, r *replication, failures []putFailure) {
	if len(failures) == 0 {
		f.client.retries.RecordSuccess()
		f.client.recordMembers(r.route, r.size)
	}
	for _, failure := range failures {
		if ctx.Err() == nil && (rpc.IsUnanswered(failure.err) || failure.isStoreOffline) {
			f.client.health.recordFailure(failure.member, putOperation, failure.probeTimeout)
		}
	}
}

// clientAlternatives are the alternatives that a client has described in its request.
type clientAlternatives struct{ request *protocol.ProxyPutRequest }

func (a clientAlternatives) hasRouteWithout(stragglers []putFailure) bool {
	return !slices.ContainsFunc(stragglers, func(straggler putFailure) bool {
		replaceable := a.request.ReplaceableServers
		if straggler.sparesServer {
			replaceable = a.request.ReplaceableStores
		}
		return replaceable>>slices.Index(a.request.Route.Members, straggler.member)&1 == 0
	})
}

func (clientAlternatives) forgetTransientFailures() {}

func (clientAlternatives) refreshRoutes() {}

// endForwardedRound returns the error of a Forwarder's worker that has no source left.
func (d *download) endForwardedRound() error {
	cause := cmp.Or(d.getLastError(), errcode.Unavailable.Errorf("no replica has answered"))
	if !errors.Is(cause, errcode.Overloaded) {
		d.client.routes.startRefresh(d.selection.GetKey().Partition)
	}
	return cause
}
