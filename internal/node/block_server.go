package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/uploads"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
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
		Catalog:   catalogclient.New(sched.System, caller, node.Catalogs, catalogTimeout),
		TokenKey:  auth.LeaseTokenKey(node.TokenKey),
		Name:      node.Name,
		Address:   node.Address,
		Machine:   node.Machine,
		Rack:      node.Rack,
	}
	options.Catalog.ObserveClientCount(assumedServerCount)
	var revocations revocationFile
	storesByDirectory := map[string]*store.Store{}
	for _, disk := range node.Stores {
		opened, err := openStore(node, disk)
		storesByDirectory[disk.Directory] = opened
		if errors.Is(err, syscall.EIO) {
			// One failed disk must not take the machine's other disks out of service.
			slog.Error("store is unreadable and stays offline", "directory", disk.Directory, "error", err)
			continue
		}
		if err != nil {
			return err
		}
		defer opened.Close()
		options.Stores = append(options.Stores, opened)
		revocations = revocationFile(filepath.Join(disk.Directory, "REVOCATIONS"))
	}
	if len(options.Stores) == 0 {
		return fmt.Errorf("none of the %d configured stores is readable: replace the disks", len(node.Stores))
	}

	server := blockserver.New(options)
	var mux rpc.Mux
	server.RegisterHandlers(&mux)
	rpc.Handle(&mux, protocol.GetSavedRevocations, revocations.LoadList)
	var filter *revocationFilter
	limiter := uploads.InstallLimiter(&mux, uploads.Options{
		Scheduler: sched.System, Catalog: options.Catalog, GetFreeBytes: server.GetFreeBytes,
		IsKnownWriter: func(credentialID uint64) bool { return filter.isWriter(credentialID) },
	})
	filter = installRevocationFilter(&mux, errcode.Unavailable, func(
		ctx context.Context, request *protocol.ListRevocationsRequest,
	) (*protocol.RevocationList, error) {
		return catalogclient.Call(ctx, options.Catalog, protocol.ListRevocations, request)
	})
	metricSource := metrics.NewBlockServerSource(server, storesByDirectory)
	cacheSize := cmp.Or(int64(node.CacheSize), store.DefaultCacheSize*int64(len(node.Stores)))
	return serveNode(ctx, node.Node, &mux,
		newHTTPTask(node.Node, "block-server", &mux, server.Repair.CheckReadiness, metricSource),
		newInfallibleTask(func(ctx context.Context) { revocations.RunSaver(ctx, filter) }),
		newInfallibleTask(func(ctx context.Context) { limitMemory(ctx, baseMemoryBudget+cacheSize) }),
		newInfallibleTask(releaseIdleMemory),
		newInfallibleTask(server.Run),
		newInfallibleTask(filter.Run),
		newInfallibleTask(limiter.Run),
	)
}

func openStore(node config.BlockServer, disk config.Store) (*store.Store, error) {
	return store.Open(store.Options{
		FS:        vfs.Default,
		Directory: disk.Directory,
		ClusterID: node.ClusterID,
		CacheSize: int64(node.CacheSize) / int64(len(node.Stores)),
		Capacity:  int64(disk.Capacity),
		Random:    sched.System,
		Logger:    slog.Default().With("store_directory", disk.Directory),
	})
}
