package scale_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const (
	targetServerCount, storesPerServer, rackCount = 1200, 12, 30
	emulatedCapacity                              = 20e12
)

// emulatedServer is a block server without data, with its own sockets. It reports every assignment as synced.
type emulatedServer struct {
	catalog *catalogclient.Client
	request *protocol.ServerHeartbeatRequest
	// isOff suspends the heartbeats. The server then returns with new boot IDs.
	isOff        atomic.Bool
	maxDownCount *atomic.Int64
}

func (c *emulatedCluster) startServer(index int) *emulatedServer {
	listener, err := transport.Listen(c.b.Context(), "127.0.0.1:0")
	require.NoError(c.b, err)
	var mux rpc.Mux
	rpc.Handle(&mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	options := transport.ServerOptions{ClusterID: c.configuration.ClusterID, Logger: slog.Default()}
	probed := transport.NewServer(&mux, options)
	c.tasks.Go(func() { assert.NoError(c.b, probed.Serve(c.b.Context(), listener)) })

	name := fmt.Sprint("emulated-", index)
	registration := &protocol.ServerRegistration{
		Name: name, Address: listener.Addr().String(), Machine: name, Rack: fmt.Sprint("rack-", index%rackCount),
	}
	server := &emulatedServer{
		catalog: c.newCatalogClient(rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindBlockServer}),
		request: &protocol.ServerHeartbeatRequest{Registration: registration}, maxDownCount: &c.maxDownCount,
	}
	server.catalog.ObserveClientCount(targetServerCount)
	for store := range storesPerServer {
		id := uint64(1 + index*storesPerServer + store)
		registration.Stores = append(registration.Stores, &protocol.ServerRegistration_Store{Id: id, BootId: 1})
		server.request.Usage = append(server.request.Usage,
			&protocol.StoreUsage{Store: id, CapacityBytes: emulatedCapacity, FreeBytes: emulatedCapacity})
	}
	c.tasks.Go(func() { server.runHeartbeats(c.b.Context()) })
	return server
}

func (s *emulatedServer) runHeartbeats(ctx context.Context) {
	const minInterval = 20 * time.Millisecond
	for interval := minInterval; sched.Sleep(ctx, sched.System, interval) == nil; {
		if s.isOff.Load() {
			s.resetProcess()
		} else {
			interval = max(minInterval, s.sendHeartbeat(ctx))
		}
	}
}

func (s *emulatedServer) resetProcess() {
	s.request.Incarnation++
	s.request.Session, s.request.MapVersion, s.request.Reports = 0, 0, nil
	for _, store := range s.request.Registration.Stores {
		store.BootId++
	}
}

// sendHeartbeat returns the leader's heartbeat interval, or 0.
func (s *emulatedServer) sendHeartbeat(ctx context.Context) time.Duration {
	request := s.request
	request.Sequence++
	response, err := catalogclient.Call(ctx, s.catalog, protocol.SendServerHeartbeat, request)
	if err != nil {
		return 0
	}
	if downCount := int64(len(response.DownServers)); downCount > s.maxDownCount.Load() {
		s.maxDownCount.Store(downCount)
	}
	request.Session, request.MapVersion, request.Reports = response.Session, response.MapVersion, nil
	for _, assignment := range response.Assignments {
		report := &protocol.PartitionReport{Store: assignment.Store, Partition: assignment.Partition}
		if assignment.Role == protocol.PartitionAssignment_MEMBER {
			report.HasCopy, report.WritableGeneration = true, assignment.Generation
			report.Sync = &protocol.SyncResult{Generation: assignment.Generation, SyncRound: assignment.SyncRound}
		}
		request.Reports = append(request.Reports, report)
	}
	request.IsUrgent = len(request.Reports) > 0
	return time.Duration(response.HeartbeatInterval)
}
