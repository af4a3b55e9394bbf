package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node/clientload"
	"github.com/timbrel-animation/cowstore/internal/node/metrics"
	"github.com/timbrel-animation/cowstore/internal/proxy"
)

// registrationInterval bounds how long a removed proxy runs on, and a restored catalog lacks a proxy.
const registrationInterval = 5 * time.Second

// RunProxy runs a standalone proxy until ctx ends. It fails once the catalog refuses the proxy, because it was removed
// or the cluster's upgrade is not finalized.
func RunProxy(ctx context.Context, node config.Proxy) error {
	caller, err := newCaller(node.Node)
	if err != nil {
		return err
	}
	defer caller.Close()
	addressPath := filepath.Join(node.ConfigDirectory, catalogAddressFileName)
	server := proxy.New(proxy.Options{
		Scheduler: sched.System, Logger: slog.Default(), Identity: node.Peer(), Caller: caller,
		CatalogAddresses: mergeCatalogAddresses([]string{addressPath}, node.Catalogs),
	})
	catalog := server.Catalog
	registration := &proxyRegistration{catalog: catalog, request: &protocol.Proxy{Address: node.Address, Rack: node.Rack}}

	var mux rpc.Mux
	server.RegisterHandlers(&mux)
	// A proxy runs only at this level.
	getLevel := func() feature.Level { return feature.Level3 }
	registerProgramHandler(&mux, getLevel)
	var filter *revocationFilter
	rpc.Handle(&mux, protocol.GetProxyRevocations, func(
		context.Context, *protocol.Empty,
	) (*protocol.RevocationList, error) {
		return &protocol.RevocationList{CredentialIds: filter.list.Load().GetCredentialIds()}, nil
	})
	mux.Wrap(WrapHandler)
	clientload.Install(&mux, sched.System)
	filter = installRemoteRevocationFilter(&mux, catalog)
	return serveNode(ctx, node.Node, &mux,
		transport.ServerOptions{GetLevel: getLevel, QueuedRequestCount: proxy.MaxQueuedRequestCount},
		newHTTPTask(node.Node, protocol.ProxyRole, &mux, registration.checkReadiness, metrics.NewProxySource(server)),
		newLabelTask(node.Node, node.Rack, catalog, getLevel),
		registration.run, newInfallibleTask(server.Run), newInfallibleTask(filter.Run),
		newInfallibleTask(func(ctx context.Context) { saveCatalogAddresses(ctx, catalog, addressPath) }),
	)
}

// proxyRegistration keeps a proxy in the catalog's registry.
type proxyRegistration struct {
	catalog      *catalogclient.Client
	request      *protocol.Proxy
	isRegistered atomic.Bool
}

// run registers the proxy periodically, until ctx ends or the catalog refuses it.
func (r *proxyRegistration) run(ctx context.Context) error {
	for ctx.Err() == nil {
		_, err := catalogclient.Call(ctx, r.catalog, protocol.RegisterProxy, r.request)
		r.isRegistered.Store(err == nil)
		switch errcode.Classify(err) {
		case 0:
		case errcode.UnsupportedVersion:
			return fmt.Errorf("a proxy starts only after `cowstore upgrade finalize`: %w", err)
		case errcode.PermissionDenied, errcode.Conflict, errcode.InvalidArgument, errcode.LimitExceeded:
			return fmt.Errorf("register the proxy: %w", err)
		default:
			if ctx.Err() == nil {
				slog.Warn("register the proxy", "error", err)
			}
		}
		_ = sched.Sleep(ctx, sched.System, registrationInterval) // It fails only when ctx ends.
	}
	return nil
}

func (r *proxyRegistration) checkReadiness() error {
	if !r.isRegistered.Load() {
		return errors.New("the catalog has not confirmed this proxy's registration")
	}
	return nil
}
