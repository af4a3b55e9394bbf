package node

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/mirror"
	"github.com/timbrel-animation/cowstore/internal/node/metrics"
)

// RunMirror is worker.Run that serves the HTTP endpoints of a node, unless metricsAddress is empty.
func RunMirror(ctx context.Context, worker *mirror.Mirror, metricsAddress string) error {
	group, ctx := errgroup.WithContext(ctx)
	ctx, stopServing := context.WithCancel(ctx)
	defer stopServing()
	if metricsAddress != "" {
		handler := metrics.NewHandler(new(rpc.Mux), func() error { return nil }, metrics.NewMirrorSource(worker))
		group.Go(func() error {
			if err := serveHTTP(ctx, metricsAddress, handler); err != nil {
				return fmt.Errorf("--metrics-address %s: %w", metricsAddress, err)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer stopServing()
		return worker.Run(ctx)
	})
	return group.Wait()
}
