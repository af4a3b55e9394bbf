package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
)

const (
	logWriteTime = time.Millisecond
	// applyTime bounds a catalog to 20,000 log entries a second.
	applyTime = 50 * time.Microsecond
	// replicasPerStore keeps the start short. Partitions cause no traffic once they have been created. With fewer, those
	// of a cluster that is still growing would count as enough, and it would never leave its bootstrap.
	replicasPerStore = 4
	markerDirectory  = "/markers"
	statusTimeout    = 500 * time.Millisecond
)

type catalogHost struct {
	*host
	disk    *storetest.Disk
	replica *consensus.Replica
	server  *catalogserver.Server
}

// slowMachine takes applyTime for each entry.
type slowMachine struct{ *state.Machine }

func (m slowMachine) Apply(firstIndex uint64, commands [][]byte, metadata []byte) []any {
	time.Sleep(time.Duration(len(commands)) * applyTime)
	return m.Machine.Apply(firstIndex, commands, metadata)
}

func delayLogWrite(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileWriteAt && filepath.Ext(operation.Path) != ".marker" {
		time.Sleep(logWriteTime)
	}
	return nil
}

func (c *cluster) startCatalogs() {
	var members []consensus.Member
	for index := range *catalogCount {
		name := fmt.Sprint("catalog-", index)
		members, c.catalogAddresses = append(members, consensus.Member{Name: name, Address: name}),
			append(c.catalogAddresses, name)
	}
	for _, name := range c.catalogAddresses {
		c.catalogs = append(c.catalogs, c.startCatalog(name, c.newDisk(), members))
	}
}

// startCatalog assembles a replica as package node does. Without members, the disk has its log and its state.
func (c *cluster) startCatalog(name string, disk *storetest.Disk, members []consensus.Member) *catalogHost {
	started, logger := c.addHost(name), newLogger(name)
	// The transport gives handshakes half of the 8 cores.
	started.handshakeSlotCount = 4
	identity := rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindCatalog}
	machine, err := state.Open(state.Options{FS: disk, Directory: "/state", CacheSize: 64 << 20})
	require.NoError(c.t, err)
	c.closeDisk = append(c.closeDisk, machine.Close)
	catalogserver.RegisterCommands(machine)

	consensusCaller := c.network.newCaller(started, identity)
	options := consensus.Options{
		FS: errorfs.Wrap(disk, errorfs.InjectorFunc(delayLogWrite)), Directory: "/raft", MarkerDirectory: markerDirectory,
		ClusterID: clusterID, Name: name, Address: name, Peers: c.catalogAddresses, Machine: slowMachine{machine},
		Cluster: backup.Cluster{
			Scheduler: sched.System, Machine: machine, Client: backup.Client{Caller: consensusCaller, Timeout: 3 * time.Second},
		},
		Caller: consensusCaller, BypassCaller: c.network.newCaller(started, identity), Logger: logger, IsSimulated: true,
	}
	if members != nil {
		initial := settings.Default()
		// A lease is renewed as often as in the runs on many machines.
		initial.BlockSize, initial.LeaseTTL, initial.EpochInterval = blockSize, 30*time.Second, 2*time.Second
		require.NoError(c.t, namespace.Initialize(c.ctx, state.NewDatabase(machine, state.NewLocalLog(machine)), initial))
		require.NoError(c.t, consensus.Bootstrap(options, members, nil))
	}
	replica, err := consensus.Open(options)
	require.NoError(c.t, err)
	caller := c.network.newCaller(started, identity)
	catalog := catalogclient.New(sched.System, caller, []string{name}, catalogTimeout)
	server := catalogserver.New(catalogserver.Options{
		Scheduler: sched.System, Logger: logger, ClusterID: clusterID, Machine: machine, Log: replica, Identity: identity,
		Caller: caller, Catalog: catalog,
		TokenKey: auth.LeaseTokenKey(tokenKey), ReplicasPerStore: replicasPerStore,
		SetUnfitReplicas: replica.SetUnfitReplicas, ListOtherVoters: replica.ListOtherVoters, IsLearner: replica.IsLearner,
		ListPeerAddresses: replica.ListPeerAddresses, ListCommands: replica.ListCommands,
	})
	mux := new(rpc.Mux)
	replica.RegisterHandlers(mux)
	server.RegisterHandlers(mux)
	keepalives := liveness.New(liveness.Options{Scheduler: sched.System, Logger: logger, Catalog: catalog})
	keepalives.RegisterHandlers(mux)
	registerNodeCheck(mux, caller, &server.NodeCheck.Clients, &server.NodeCheck.LeaderClock)
	mux.Wrap(replica.ObserveHeartbeats)
	mux.Wrap(c.observeDownServers)
	started.listener.Store(&listener{mux, c.countCatalogRequest})
	c.runTasks(started, server.Run, keepalives.Run, func(ctx context.Context) { assert.NoError(c.t, replica.Run(ctx)) })
	return &catalogHost{started, disk, replica, server}
}

// observeDownServers is an argument of rpc.Mux.Wrap.
func (c *cluster) observeDownServers(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method != protocol.SendServerHeartbeat.Descriptor {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		message, err := next(ctx, body, payload)
		var response protocol.ServerHeartbeatResponse
		assert.NoError(c.t, proto.Unmarshal(message.Body, &response))
		for _, name := range response.DownServers {
			c.downServers.Store(name, true)
		}
		return message, err
	}
}

// requireOnlyFaultyServersDown checks the servers that any leader has ever declared down.
func (c *cluster) requireOnlyFaultyServersDown(faulty []*host) {
	for name := range c.downServers.Range {
		assert.True(c.t, slices.ContainsFunc(faulty, func(other *host) bool { return other.name == name }),
			"running server=%s was declared down", name)
	}
}

// findLeader returns the running replica that leads in the highest term, or nil.
func (c *cluster) findLeader() (leader *catalogHost, term uint64) {
	for _, catalog := range c.catalogs {
		if catalog.lifetime.Err() == nil {
			if statistics := catalog.replica.Statistics(); statistics.IsLeader && statistics.Term > term {
				leader, term = catalog, statistics.Term
			}
		}
	}
	return leader, term
}

// countDownNodes returns -1 if the replica cannot build the status in time.
func (h *catalogHost) countDownNodes() int {
	ctx, cancel := context.WithTimeout(rpc.WithPeer(h.lifetime, administrator), statusTimeout)
	defer cancel()
	status, err := h.server.GetStatus(ctx, &protocol.Empty{})
	if err != nil {
		return -1
	}
	return countDownNodes(status)
}
