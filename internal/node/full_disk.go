package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

// startFullDiskReport answers in place of a replica that waits for space to open its state, until stop returns.
func startFullDiskReport(ctx context.Context, node config.Catalog, fileSystem vfs.FS) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for isFull := false; !isFull; isFull = fulldisk.IsFull(fileSystem, node.DataDirectory) {
			if sched.Sleep(ctx, sched.System, time.Second) != nil {
				return
			}
		}
		alert := core.NewFullDiskAlert(node.Name)
		mux := rpc.Mux{UnknownMethodError: errcode.Unavailable.Errorf("%s", alert.Message)}
		rpc.Handle(&mux, protocol.GetReplicaStatus, func(context.Context, *protocol.Empty) (*protocol.ClusterStatus, error) {
			return &protocol.ClusterStatus{Alerts: []*protocol.Alert{alert}}, nil
		})
		if err := serveNode(ctx, node.Node, &mux, transport.ServerOptions{}); err != nil && ctx.Err() == nil {
			slog.Warn("cannot report the full disk", "error", err)
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
