package connection

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxCheckedRouteCount bounds the connections that a status opens.
const maxCheckedRouteCount = 8

// checkUploadRoutes makes a healthy status unhealthy if this client reaches no writable partition. The leader cannot
// test the links of clients.
func (c *Connection) checkUploadRoutes(ctx context.Context, status *protocol.ClusterStatus) {
	if !status.GetHealthy() {
		return
	}
	listContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// The leader has just reported that there are some.
	writable, _ := catalogclient.Call(listContext, c.Catalog, protocol.GetWritablePartitions, &protocol.Empty{})
	routes := writable.GetRoutes()
	if err := pingAnyRoute(ctx, c.Caller, routes[:min(len(routes), maxCheckedRouteCount)]); err != nil {
		status.Healthy, status.Alerts = false, append(status.Alerts, &protocol.Alert{
			Name: "block_servers_unreachable", Critical: true,
			Message: "this machine reaches no three block servers that accept an upload: " + err.Error(),
			Remedy:  "check the routes and firewalls between the clients and the block servers, and the servers' load",
		})
	}
}

// pingAnyRoute returns nil once every member of one of routes has answered, or if routes is empty.
func pingAnyRoute(ctx context.Context, caller rpc.Caller, routes []*protocol.Route) error {
	ctx, cancel := context.WithTimeout(ctx, 2*statusTimeout)
	defer cancel()
	var isReachable atomic.Bool
	var checks sync.WaitGroup
	failures := make([]error, len(routes))
	for index, route := range routes {
		checks.Go(func() {
			if failures[index] = pingMembers(ctx, caller, route); failures[index] == nil {
				isReachable.Store(true)
				cancel()
			}
		})
	}
	if checks.Wait(); len(routes) == 0 || isReachable.Load() {
		return nil
	}
	return failures[0]
}

func pingMembers(ctx context.Context, caller rpc.Caller, route *protocol.Route) error {
	var pings errgroup.Group
	for _, member := range route.Members {
		pings.Go(func() error {
			if _, err := protocol.Ping.Call(ctx, caller, member.Address, &protocol.Empty{}); rpc.IsUnanswered(err) {
				return fmt.Errorf("ping %s: %w", member.Address, err)
			}
			return nil
		})
	}
	return pings.Wait()
}
