package consensus_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node/asynclog"
)

const (
	testTimeout = time.Minute
	clusterID   = "test"
)

var (
	// putValue stores a value under its log index, and returns that index.
	putValue   = state.NewCommand[wrapperspb.BytesValue, uint64](1, "PutValue")
	valueTable = state.NewTable[wrapperspb.BytesValue](1)
)

// testGroup runs replicas with the production state machine on real files.
type testGroup struct {
	t testing.TB
	// network is nil if the replicas use TCP on loopback.
	network    *rpctest.Network
	directory  string
	maxLogSize int
	addresses  []string
	replicas   []*testReplica
}

type testReplica struct {
	*consensus.Replica
	options       consensus.Options
	dataDirectory string
	listener      net.Listener
	machine       *state.Machine
	database      *state.Database
	// stop is nil unless the replica is running.
	stop func()
	// diskLock blocks all file I/O and logging while it is held.
	diskLock  sync.RWMutex
	syncDelay atomic.Int64
}

func startGroup(t testing.TB, network *rpctest.Network, replicaCount, maxLogSize int) *testGroup {
	g := &testGroup{t: t, network: network, directory: t.TempDir(), maxLogSize: maxLogSize}
	var members []consensus.Member
	for range replicaCount {
		r := g.createReplica()
		members = append(members, consensus.Member{Name: r.options.Name, Address: r.options.Address})
	}
	for _, r := range g.replicas {
		g.openMachine(r)
		require.NoError(t, consensus.Bootstrap(r.options, members, nil))
		require.NoError(t, r.machine.Close())
		g.startReplica(r)
	}
	return g
}

func (g *testGroup) createReplica() *testReplica {
	name := fmt.Sprintf("catalog-%d", len(g.replicas)+1)
	r, address := &testReplica{dataDirectory: filepath.Join(g.directory, name)}, name+":1"
	if g.network == nil {
		var err error
		r.listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(g.t, err)
		address = r.listener.Addr().String()
	}
	// The logger of a node, on an output that stalls together with the replica's files.
	logger, stopLogging := asynclog.NewLogger(r, func(output io.Writer) slog.Handler {
		return slog.NewTextHandler(output, nil)
	})
	g.t.Cleanup(stopLogging)
	r.options = consensus.Options{
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(r.delayOperation)), Logger: logger,
		Directory: filepath.Join(r.dataDirectory, "raft"), MarkerDirectory: filepath.Join(g.directory, "markers"),
		ClusterID: clusterID, Name: name, Address: address, MaxLogSize: g.maxLogSize,
	}
	g.replicas, g.addresses = append(g.replicas, r), append(g.addresses, address)
	g.t.Cleanup(func() {
		if r.stop != nil {
			r.stop()
		}
	})
	return r
}

func (r *testReplica) delayOperation(operation errorfs.Op) error {
	r.diskLock.RLock()
	defer r.diskLock.RUnlock()
	if operation.Kind == errorfs.OpFileWriteAt && filepath.Ext(operation.Path) != ".marker" {
		time.Sleep(time.Duration(r.syncDelay.Load()))
	}
	return nil
}

// Write is the replica's log file.
func (r *testReplica) Write(line []byte) (int, error) {
	return len(line), r.delayOperation(errorfs.Op{Kind: errorfs.OpFileWrite})
}

func (g *testGroup) openMachine(r *testReplica) {
	var err error
	r.machine, err = state.Open(state.Options{FS: r.options.FS, Directory: filepath.Join(r.dataDirectory, "state")})
	require.NoError(g.t, err)
	putValue.Register(r.machine, func(tx *state.Tx, value *wrapperspb.BytesValue) (*uint64, error) {
		valueTable.Put(tx, state.NewKey(tx.Revision()), value)
		return new(tx.Revision()), nil
	})
	cluster := backup.Cluster{
		Scheduler: sched.System, Machine: r.machine,
		Client: backup.Client{Caller: g.newCaller(r.options.Name), Timeout: testTimeout},
	}
	r.options.Machine, r.options.Cluster = r.machine, testCluster{cluster}
}

// testCluster lists one block server.
type testCluster struct{ backup.Cluster }

func (testCluster) ListBlockServers() (feature.Level, []core.BlockServer, error) {
	return feature.SupportedLevel, []core.BlockServer{{Name: "block-server", Address: "block-server"}}, nil
}

// startWitness starts the block server, and waits until every replica lists it, as a recovery requires.
func (g *testGroup) startWitness() {
	mux := &rpc.Mux{}
	rpc.Handle(mux, protocol.SyncWitness, witness.Open(witness.Options{
		FS: vfs.NewMem(), Directories: []string{"/"}, Name: "block-server", Random: sched.System, Logger: slog.Default(),
	}).Sync)
	rpc.Handle(mux, protocol.GetSeenRevision, func(context.Context, *protocol.Empty) (*protocol.Revision, error) {
		return nil, nil
	})
	rpc.Handle(mux, protocol.GetSavedRevocations,
		func(context.Context, *protocol.Empty) (*protocol.RevocationList, error) { return nil, nil })
	g.network.Attach("block-server", mux)
	for _, r := range g.replicas {
		g.waitUntil(r.options.Name+" lists the witness", func() bool {
			_, encoded := r.machine.GetApplied()
			metadata, err := consensuspb.DecodeMetadata(encoded)
			return err == nil && len(metadata.GetMembership().GetWitnesses()) > 0
		})
	}
}

func (g *testGroup) newCaller(name string) rpc.Caller {
	serverPeer := rpc.Peer{Name: name, Role: rpc.RoleServer}
	if g.network != nil {
		return g.network.NewCaller(serverPeer)
	}
	client := transport.NewClient(transport.ClientOptions{Identity: serverPeer, ClusterID: clusterID})
	g.t.Cleanup(client.Close)
	return client
}

func (g *testGroup) startReplica(r *testReplica) {
	g.openMachine(r)
	r.options.Caller, r.options.Peers = g.newCaller(r.options.Name), g.addresses
	var err error
	r.Replica, err = consensus.Open(r.options)
	require.NoError(g.t, err)
	r.database = state.NewDatabase(r.machine, r.Replica)
	mux := &rpc.Mux{}
	r.RegisterHandlers(mux)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var runError, serveError error
	running.Go(func() { runError = r.Run(ctx) })
	if g.network != nil {
		g.network.Attach(r.options.Address, mux)
	} else {
		server := transport.NewServer(mux, transport.ServerOptions{
			ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler),
		})
		running.Go(func() { serveError = server.Serve(ctx, r.listener) })
	}
	r.stop = func() {
		r.stop = nil
		if g.network != nil {
			g.network.Detach(r.options.Address)
		}
		cancel()
		running.Wait()
		require.NoError(g.t, runError)
		require.NoError(g.t, serveError)
		require.NoError(g.t, r.machine.Close())
	}
}

func (g *testGroup) waitUntil(description string, condition func() bool) {
	g.t.Helper()
	require.Eventually(g.t, condition, testTimeout, 2*time.Millisecond, description)
}

func (g *testGroup) waitForLeader() (leader *testReplica) {
	g.waitUntil("a replica leads", func() bool {
		for _, leader = range g.replicas {
			if leader.stop != nil && leader.ReadBarrier(g.t.Context()) == nil {
				return true
			}
		}
		return false
	})
	return leader
}

func (r *testReplica) proposeValue(ctx context.Context, value []byte) (*uint64, error) {
	return putValue.Propose(ctx, r.database, wrapperspb.Bytes(value))
}

// commitValue retries until a leader acknowledges value, and returns its index.
func (g *testGroup) commitValue(value []byte) uint64 {
	for deadline := time.Now().Add(testTimeout); ; {
		index, err := g.waitForLeader().proposeValue(g.t.Context(), value)
		if err == nil {
			return *index
		}
		require.True(g.t, time.Now().Before(deadline), "commit: %v", err)
	}
}

// requireValues checks that every running replica has the expected value at each index.
func (g *testGroup) requireValues(expected map[uint64][]byte) {
	for _, r := range g.replicas {
		for index, value := range expected {
			if r.stop == nil {
				break
			}
			g.waitUntil(r.options.Name+" applies the value", func() bool { return r.Statistics().AppliedIndex >= index })
			require.NoError(g.t, r.database.ReadLocal(func(reader state.Reader) error {
				require.Equal(g.t, value, valueTable.Get(reader, state.NewKey(index)).GetValue())
				return nil
			}))
		}
	}
}
