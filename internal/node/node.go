// Package node runs a catalog replica or a block server on real sockets, disks and clocks.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodecheck"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node/clientload"
)

const (
	// catalogTimeout bounds a node's own requests to the catalog, with their retries.
	catalogTimeout = 30 * time.Second
)

func newCaller(node config.Node) (*connection.Caller, error) {
	tlsConfig, err := node.ClientTLS()
	if err != nil {
		return nil, err
	}
	return &connection.Caller{Client: transport.NewClient(transport.ClientOptions{
		TLS:       tlsConfig,
		Identity:  node.Peer(),
		ClusterID: node.ClusterID,
	})}, nil
}

// serveNode serves mux and the HTTP endpoints and runs tasks, until ctx ends or any of them fails.
// It refuses callers that do not support the result of getLevel.
func serveNode(
	ctx context.Context, node config.Node, mux *rpc.Mux, options transport.ServerOptions,
	tasks ...func(context.Context) error,
) error {
	tlsConfig, err := node.ServerTLS()
	if err != nil {
		return err
	}
	listener, err := transport.Listen(ctx, node.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address=%s: %w", node.ListenAddress, err)
	}
	options.TLS, options.ClusterID, options.Logger = tlsConfig, node.ClusterID, slog.Default()
	server := transport.NewServer(mux, options)
	slog.Info("node started", "name", node.Name, "address", node.Address)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return serveProfiles(ctx, node) })
	for _, task := range tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

// WrapHandler is an argument of rpc.Mux.Wrap. Only the fault tool replaces it, before it starts a node.
var WrapHandler = func(_ *rpc.Descriptor, next rpc.Handler) rpc.Handler { return next }

// registerCheckHandler must follow the handlers whose results the check reports.
func registerCheckHandler(
	mux *rpc.Mux, node config.Node, caller rpc.Caller, clients *nodecheck.ClientCounters,
	leaderClock *nodecheck.LeaderClock,
) {
	mux.Wrap(WrapHandler)
	clientload.Install(mux, sched.System)
	nodecheck.RegisterHandler(mux, sched.System, caller, node.GetCertificate, clients, leaderClock, []byte(node.TokenKey))
}

func registerProgramHandler(mux *rpc.Mux, getLevel func() feature.Level) {
	rpc.Handle(mux, protocol.GetNodeProgram, func(context.Context, *protocol.Empty) (*protocol.ProgramStatus, error) {
		program := feature.GetLocalProgram()
		return &protocol.ProgramStatus{
			Release: program.Release, SupportedLevel: uint32(program.SupportedLevel), Level: uint32(getLevel()),
		}, nil
	})
}

func newInfallibleTask(run func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}
