package placement

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// routeTableLifetime is how long one encoding answers GetRouteTable while the later changes fit one page.
	routeTableLifetime = 10 * time.Second
	// A replica sends tables at a tenth of a 10 Gbit/s link, so that Raft's messages do not queue behind them.
	tableBytesPerSecond = 128 << 20
	maxTableBacklog     = 50 * time.Millisecond
)

// routeView is the immutable routes of one map version. Downloads use it without the mutex that heartbeats need.
type routeView struct {
	version uint64
	// routes is the result of clusterMap.listRoutes.
	routes []*protocol.Route
}

// appendRoute appends nothing if there is no such partition.
func (v *routeView) appendRoute(routes []*protocol.Route, partition uint32) []*protocol.Route {
	if partition == 0 || int(partition) > len(v.routes) {
		return routes
	}
	return append(routes, v.routes[partition-1])
}

// readRoutes is readMap for a view that is at least as new as the reader.
func (s *Service) readRoutes(ctx context.Context, visit func(state.Reader, *routeView) error) error {
	return s.options.Database.Read(ctx, func(reader state.Reader) error {
		if s.routeView.Load().version < mapVersionCounter.Get(reader) {
			s.updateRouteView(reader)
		}
		return visit(reader, s.routeView.Load())
	})
}

func (s *Service) updateRouteView(reader state.Reader) {
	defer s.lockMap(reader)()
	if s.routeView.Load().version < s.clusterMap.version {
		s.routeView.Store(&routeView{s.clusterMap.version, s.clusterMap.listRoutes()})
	}
}

// routeTableCache holds the response to GetRouteTable.
type routeTableCache struct {
	mutex     sync.Mutex
	version   uint64
	expiresAt time.Duration
	// table has its encoding as unknown fields, which each response only copies.
	table *protocol.RouteTable
	// sendingEnd is when the tables that were returned will have been sent at tableBytesPerSecond.
	sendingEnd time.Duration
}

func (c *routeTableCache) getTable(view *routeView, now time.Duration) (*protocol.RouteTable, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.table != nil && c.sendingEnd-now > maxTableBacklog {
		return nil, errcode.Overloaded.Errorf("route table downloads exceed %d bytes per second", tableBytesPerSecond)
	}
	if c.table == nil || view.version > c.version && (now >= c.expiresAt || view.version-c.version > routePageSize) {
		if err := c.encodeTable(view, now); err != nil {
			return nil, err
		}
	}
	c.sendingEnd = max(c.sendingEnd, now) + time.Duration(proto.Size(c.table))*time.Second/tableBytesPerSecond
	return c.table, nil
}

func (c *routeTableCache) encodeTable(view *routeView, now time.Duration) error {
	table := protocol.EncodeRouteTable(view.routes)
	table.Version = view.version
	encoded, err := proto.Marshal(table)
	if err != nil {
		return err
	}
	c.table, c.version, c.expiresAt = &protocol.RouteTable{}, view.version, now+routeTableLifetime
	c.table.ProtoReflect().SetUnknown(encoded)
	return nil
}
