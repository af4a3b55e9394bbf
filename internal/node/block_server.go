package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/relay"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/uploads"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodecheck"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node/metrics"
)

// assumedServerCount paces a block server's retries as in the largest supported cluster. No client waits for them.
const assumedServerCount = 1200

// RunBlockServer runs a block server until ctx ends.
func RunBlockServer(ctx context.Context, node config.BlockServer) error {
	caller, err := newCaller(node.Node)
	if err != nil {
		return err
	}
	defer caller.Close()
	options := blockserver.Options{
		Scheduler: sched.System,
		Logger:    slog.Default(),
		Caller:    caller,
		Catalog:   catalogclient.New(sched.System, caller, loadCatalogAddresses(node), catalogTimeout),
		TokenKey:  auth.LeaseTokenKey(node.TokenKey),
		Name:      node.Name,
		Address:   node.Address,
		Machine:   node.Machine,
		Rack:      node.Rack,
	}
	options.Catalog.ObserveClientCount(assumedServerCount)
	options.Catalog.PreferFollowers()
	options.RelayCacheSize = getRelayCacheSize(node)
	storeFailed := sched.NewSignal()
	options.ObserveStoreFailure = storeFailed.Notify
	var stores *storeManager
	options.ReplaceStoreID = func(id block.StoreID) { stores.replaceStoreID(id) }
	server := blockserver.New(options)
	defer closeStores(server.Stores)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := openStores(ctx, node, server.Stores); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	directories := listDirectories(server.Stores)
	files := newServerFiles(ctx, node.Name, directories)
	stores = &storeManager{
		lifetime: ctx, node: node, set: server.Stores, files: files, storeFailed: storeFailed,
		requestHeartbeat: server.Repair.RequestMapUpdate,
	}

	var mux rpc.Mux
	server.RegisterHandlers(&mux)
	stores.registerHandlers(&mux)
	rpc.Handle(&mux, protocol.ListKnownCatalogs, options.Catalog.ServeKnownCatalogs)
	rpc.Handle(&mux, protocol.SyncWitness, followWitness(options.Catalog, files.witness))
	rpc.Handle(&mux, protocol.GetSavedRevocations, files.loadRevocations)
	backup.RegisterCopyHandler(&mux, files.getBackupDirectory, node.ClusterID)
	registerCheckHandler(&mux, node.Node, caller, new(nodecheck.ClientCounters), new(nodecheck.LeaderClock))
	registerProgramHandler(&mux, server.GetLevel)
	var filter *revocationFilter
	limiter := uploads.InstallLimiter(&mux, uploads.Options{
		Scheduler: sched.System, Catalog: options.Catalog, Stores: server.Stores, GetFreeBytes: server.GetFreeBytes,
		GetIdentities: func() *protocol.IdentityList { return filter.identities.Load() },
	})
	filter = installRemoteRevocationFilter(&mux, options.Catalog)
	filter.addProxySource(caller, options.Catalog)
	metricSource := metrics.NewBlockServerSource(server)
	storeCount := int64(len(node.Stores))
	cacheSize := storeCount * store.GetHeapCacheSize(int64(node.CacheSize)/storeCount)
	// Relayed responses displace others, so baseMemoryBudget covers the default of one store.
	relayMemory := 2 * max(0, options.RelayCacheSize-relay.DefaultCacheSizePerStore)
	return serveNode(ctx, node.Node, &mux,
		transport.ServerOptions{GetLevel: server.GetLevel, QueuedBytes: int64(len(directories)) * diskqueue.MaxPutBytes},
		newHTTPTask(node.Node, "block-server", &mux, server.Repair.CheckReadiness, metricSource),
		newInfallibleTask(func(ctx context.Context) { files.run(ctx, filter, options.Catalog) }),
		newInfallibleTask(func(ctx context.Context) { LimitMemory(ctx, baseMemoryBudget+cacheSize+relayMemory) }),
		newInfallibleTask(func(ctx context.Context) { options.Catalog.FollowMembership(ctx, membershipPollInterval) }),
		newLabelTask(node.Node, node.Rack, options.Catalog, server.GetLevel),
		newInfallibleTask(stores.run),
		newInfallibleTask(server.Run),
		newInfallibleTask(filter.Run),
		newInfallibleTask(limiter.Run),
	)
}

// getRelayCacheSize disables relays by default on simulated hard disks, which measure a server without a data cache.
func getRelayCacheSize(node config.BlockServer) int64 {
	switch {
	case node.RelayCacheSize != nil:
		return int64(*node.RelayCacheSize)
	case node.Stores[0].SimulateHardDisk:
		return 0
	}
	return int64(len(node.Stores)) * relay.DefaultCacheSizePerStore
}

func openWitness(name string, directories []string) *witness.Witness {
	return witness.Open(witness.Options{
		FS: vfs.Default, Directories: directories, Name: name, Random: sched.System, Logger: slog.Default(),
	})
}
