package catalogclient

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// RouteUpdate brings a copy of the cluster map to Version.
type RouteUpdate struct {
	// Table, if not nil, replaces the copy. Changes follow it, in order.
	Table         *protocol.RouteTable
	Changes       []*protocol.Route
	Version       uint64
	DownAddresses []string
}

// FetchRouteUpdate asks the leader for the changes after version. If version is 0, or they exceed a page, it starts
// from the compact table, which followers serve too.
func FetchRouteUpdate(ctx context.Context, client *Client, version uint64) (RouteUpdate, error) {
	update := RouteUpdate{Version: version}
	for pageCount := 0; ; pageCount++ {
		if pageCount == int(min(version, 1)) {
			table, err := Call(ctx, client, protocol.GetRouteTable, &protocol.Empty{})
			if err != nil {
				return RouteUpdate{}, err
			}
			if table.Version > update.Version {
				update = RouteUpdate{Table: table, Version: table.Version}
			}
		}
		page, err := Call(ctx, client, protocol.ListRoutes, &protocol.ListRoutesRequest{SinceVersion: update.Version})
		if err != nil {
			return RouteUpdate{}, err
		}
		update.Changes = append(update.Changes, page.Routes...)
		update.Version, update.DownAddresses = page.Version, page.DownAddresses
		if !page.HasMore {
			return update, nil
		}
	}
}
