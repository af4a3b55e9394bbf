package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	pollInterval = time.Second
	// fetchTimeout ends a request to a replica that hangs, so that the next one can find the leader.
	fetchTimeout = 5 * time.Second
	// refreshInterval bounds the age of what protocol.RevocationTopic does not announce.
	refreshInterval = 15 * time.Second
)

var errNotFetched = errcode.Unavailable.Errorf("this node has not yet fetched the revoked credentials from the catalog")

// revocationSource answers protocol.ListRevocations.
type revocationSource func(context.Context, *protocol.ListRevocationsRequest) (*protocol.RevocationList, error)

// revocationFilter is a node's in-memory copy of the revoked credential IDs and of the identities.
type revocationFilter struct {
	source revocationSource
	// waitForChange returns when source may have another answer.
	waitForChange func(context.Context)
	// list is nil until the first fetch, so that a restart readmits nobody.
	list    atomic.Pointer[protocol.RevocationList]
	changed sched.Signal
	// identities is nil until a catalog replica has sent them.
	identities atomic.Pointer[protocol.IdentityList]
	// earlyMethods are served to users before the first fetch.
	earlyMethods []*rpc.Descriptor
	// askProxies adds to relayed, which is nil while the source answers.
	askProxies func(context.Context)
	relayed    atomic.Pointer[protocol.RevocationList]
}

// installRevocationFilter puts a revocationFilter in front of every handler that mux has.
func installRevocationFilter(mux *rpc.Mux, source revocationSource) *revocationFilter {
	filter := &revocationFilter{source: source, changed: sched.NewSignal(), waitForChange: waitForPoll}
	filter.askProxies = func(context.Context) {}
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if proxy, isForwarded := rpc.GetProxy(ctx); isForwarded {
				if err := filter.checkProxy(proxy); err != nil {
					// This is no answer for the origin, which must try another proxy.
					return rpc.Message{}, errcode.Unavailable.Errorf("%s", err.Error())
				}
			}
			peer := rpc.GetPeer(ctx)
			if filter.list.Load() == nil && peer.IsRevocable() && slices.Contains(filter.earlyMethods, method) {
				return next(ctx, body, payload)
			}
			if err := filter.checkPeer(peer, method); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
	return filter
}

// installRemoteRevocationFilter is installRevocationFilter for a node that is no catalog replica.
func installRemoteRevocationFilter(mux *rpc.Mux, catalog *catalogclient.Client) *revocationFilter {
	var filter *revocationFilter
	installGrantFilter(mux, catalog, func() *protocol.IdentityList { return filter.identities.Load() })
	filter = installRevocationFilter(mux, func(
		ctx context.Context, request *protocol.ListRevocationsRequest,
	) (*protocol.RevocationList, error) {
		return catalogclient.Call(ctx, catalog, protocol.ListRevocations, request)
	})
	filter.waitForChange = (&revocationWatch{catalog: catalog}).waitForChange
	// Only a proxy has these methods. After a power loss, the clients that it refused would all turn to the replicas. The
	// catalog checks the origin of a forwarded request itself, and the other two reveal no file.
	filter.earlyMethods = append(protocol.ListForwardedMethods(),
		protocol.ProbeProxy.Descriptor, protocol.Watch.Descriptor)
	return filter
}

func waitForPoll(ctx context.Context) {
	_ = sched.Sleep(ctx, sched.System, pollInterval) // It fails only when ctx ends.
}

// revocationWatch follows protocol.RevocationTopic.
type revocationWatch struct {
	catalog *catalogclient.Client
	version uint64
	// hasChanged describes the last long poll.
	hasChanged bool
}

// waitForChange falls back to polling while the watch fails, as with a catalog of v0.3.0.
func (w *revocationWatch) waitForChange(ctx context.Context) {
	for deadline := sched.System.Now() + refreshInterval; sched.System.Now() < deadline; {
		response, err := w.catalog.AwaitChange(ctx, protocol.RevocationTopic.TopicDescriptor, w.version)
		if err != nil {
			waitForPoll(ctx)
			return
		}
		// The fetch after a change may have reached a replica that had not derived the identities yet.
		hadChanged := w.hasChanged
		if w.hasChanged, w.version = response.Version != w.version, response.Version; w.hasChanged || hadChanged {
			return
		}
	}
}

func (f *revocationFilter) checkPeer(peer rpc.Peer, method *rpc.Descriptor) error {
	if peer.IsProxy() {
		// rpc.Mux has checked the method.
		return f.checkProxy(peer)
	}
	if err := f.identities.Load().CheckRemovedReplicas(peer); err != nil {
		return err
	}
	if peer.Role == rpc.RoleServer {
		return f.checkNode(peer, method)
	}
	if !peer.IsRevocable() {
		return nil
	}
	list := f.list.Load()
	if list == nil {
		return errNotFetched
	}
	return cmp.Or(list.CheckPeer(peer), f.relayed.Load().CheckPeer(peer))
}

func (f *revocationFilter) checkProxy(proxy rpc.Peer) error {
	switch {
	case f.list.Load() == nil:
		return errNotFetched
	case !proxy.IsProxy() && classifyNode(f.identities.Load(), proxy) != rpc.KindCatalog:
		return errcode.PermissionDenied.Errorf("%q is not a member of the catalog, and may forward no request", proxy.Name)
	case containsName(f.identities.Load().GetRemovedProxies(), proxy):
		return errcode.PermissionDenied.Errorf("proxy %q was removed: create another with `cowstore init proxy`", proxy.Name)
	}
	return f.identities.Load().CheckRemovedReplicas(proxy)
}

func (f *revocationFilter) checkNode(peer rpc.Peer, method *rpc.Descriptor) error {
	hasFetched, identities := f.list.Load() != nil, f.identities.Load()
	kind, code := classifyNode(identities, peer), errcode.PermissionDenied
	switch serverKind := classifyBlockServer(identities, peer); {
	case !slices.ContainsFunc(rpc.AllKinds, method.AllowsNode):
	case !hasFetched && !method.AllowsNode(rpc.KindUnlisted):
		return errNotFetched
	case method.AllowsNode(kind):
		return nil
	case peer.Kind == "" && serverKind != rpc.KindUnlisted && method.AllowsNode(serverKind):
		// A block server and a catalog replica may have the same name.
		return nil
	case kind == rpc.KindUnlisted:
		// The identities may lack a member that is new, or that a restarted replica has not replayed yet.
		code = errcode.Unavailable
	}
	return code.Errorf("%q is a %s, which may not call %s", peer.Name, kind, method.Name)
}

// classifyNode goes by the name, because the certificates that v0.1.0 issued state no kind.
func classifyNode(identities *protocol.IdentityList, peer rpc.Peer) rpc.NodeKind {
	switch {
	case peer.Kind != rpc.KindBlockServer && containsName(identities.GetCatalogs(), peer):
		return rpc.KindCatalog
	case peer.Kind == rpc.KindCatalog:
		return rpc.KindUnlisted
	}
	return classifyBlockServer(identities, peer)
}

func classifyBlockServer(identities *protocol.IdentityList, peer rpc.Peer) rpc.NodeKind {
	switch {
	case containsName(identities.GetRemovedBlockServers(), peer):
		return rpc.KindRemoved
	case peer.Kind == rpc.KindBlockServer || containsName(identities.GetBlockServers(), peer):
		return rpc.KindBlockServer
	}
	return rpc.KindUnlisted
}

func containsName(sortedNames []string, peer rpc.Peer) bool {
	_, isFound := slices.BinarySearch(sortedNames, peer.Name)
	return isFound
}

// Run keeps the copy current until ctx ends. While the source fails, the last copy stays in force.
func (f *revocationFilter) Run(ctx context.Context) {
	request := &protocol.ListRevocationsRequest{}
	for ctx.Err() == nil {
		stopTimer := sched.RunAfter(sched.System, relayDelay, func() { f.askProxies(ctx) })
		err := f.fetchRevocations(ctx, request)
		if stopTimer(); err != nil {
			slog.Debug("fetch revoked credentials", "error", err)
			waitForPoll(ctx)
		} else {
			f.relayed.Store(nil)
			f.waitForChange(ctx)
		}
	}
}

// fetchRevocations updates the copy, and advances request past it.
func (f *revocationFilter) fetchRevocations(ctx context.Context, request *protocol.ListRevocationsRequest) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request.IdentitiesFingerprint = new(f.identities.Load().GetFingerprint())
	list, err := f.source(ctx, request)
	if err != nil {
		return err
	}
	if list.Identities != nil {
		f.identities.Store(list.Identities)
	}
	list.Identities, list.SupportsIdentities = nil, false
	fingerprint := list.ComputeFingerprint()
	if fingerprint == 0 {
		f.list.CompareAndSwap(nil, list)
		return nil
	}
	request.Fingerprint = fingerprint
	f.list.Store(list)
	f.changed.Notify()
	return nil
}
