package backup

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// testReplica is its own Log, which shares one state with the others.
type testReplica struct {
	*Service
	state.Log
	status      *protocol.CatalogReplica
	readBarrier func(context.Context) error
}

func (r *testReplica) ReadBarrier(ctx context.Context) error { return r.readBarrier(ctx) }

func (r *testReplica) runLeaderStep(t *testing.T) {
	require.NoError(t, r.options.Database.ReadLocal(func(reader state.Reader) error {
		return r.writeDueBackup(t.Context(), reader)
	}))
}

func (r *testReplica) countLocalFiles() int {
	paths, _ := filepath.Glob(filepath.Join(r.options.LocalDirectory, "*"+fileSuffix))
	return len(paths)
}

// fileClock has the wall time of the file system, which a synctest bubble does not change.
type fileClock struct {
	sched.Scheduler
	wallTime time.Time
}

func (c fileClock) WallTime() time.Time { return c.wallTime }

func runWithReplicas(t *testing.T, test func(t *testing.T, a, b, c *testReplica)) {
	clock := fileClock{sched.System, time.Now()}
	synctest.Test(t, func(t *testing.T) {
		machine, network := openMemoryMachine(t), rpctest.NewNetwork()
		namespace.RegisterCommands(machine)
		RegisterCommands(machine)
		log := state.NewLocalLog(machine)
		require.NoError(t, namespace.Initialize(t.Context(), state.NewDatabase(machine, log), settings.Default()))
		var followers sync.WaitGroup
		t.Cleanup(followers.Wait)
		var replicas []*testReplica
		for _, name := range []string{"a", "b", "c"} {
			r := &testReplica{
				Log: log, readBarrier: log.ReadBarrier, status: &protocol.CatalogReplica{Address: name, Current: true},
			}
			r.Service = NewService(Options{
				Scheduler: clock, Database: state.NewDatabase(machine, r), Logger: slog.New(slog.DiscardHandler),
				LocalDirectory: t.TempDir(), Caller: network.NewCaller(rpc.Peer{Role: rpc.RoleServer, Kind: rpc.KindCatalog}),
				ListOtherVoters: func() (others []*protocol.CatalogReplica) {
					for _, other := range replicas {
						if other != r {
							others = append(others, other.status)
						}
					}
					return others
				},
			})
			r.termStartTime.Store(int64(clock.Now()))
			mux := &rpc.Mux{}
			r.RegisterHandlers(mux)
			network.Attach(name, mux)
			followers.Go(func() { r.RunFollower(t.Context()) })
			replicas = append(replicas, r)
		}
		test(t, replicas[0], replicas[1], replicas[2])
	})
}

func TestFollowerWritesTheDefaultBackupAndElectionsCauseNone(t *testing.T) {
	runWithReplicas(t, func(t *testing.T, a, b, c *testReplica) {
		countFiles := func() []int { return []int{a.countLocalFiles(), b.countLocalFiles(), c.countLocalFiles()} }
		for _, leader := range []*testReplica{a, b, c} {
			leader.runLeaderStep(t)
			require.Equal(t, []int{0, 1, 0}, countFiles())
			require.Equal(t, b.options.LocalDirectory, filepath.Dir(leader.getLocalStatus().Newest.Path))
		}
		b.status.Current = false
		c.runLeaderStep(t)
		require.Equal(t, []int{0, 1, 0}, countFiles())
		time.Sleep(absentVoterWait)
		c.runLeaderStep(t)
		require.Equal(t, []int{1, 1, 0}, countFiles())
	})
}

func TestLeaderWritesTheBackupIfItsFollowersFailOrStall(t *testing.T) {
	runWithReplicas(t, func(t *testing.T, a, b, c *testReplica) {
		b.readBarrier = func(context.Context) error { return errors.New("no leader") }
		c.readBarrier = func(ctx context.Context) error { return sched.Sleep(ctx, sched.System, time.Hour) }
		startTime := time.Now()
		a.runLeaderStep(t)
		require.Equal(t, 1, a.countLocalFiles())
		require.Equal(t, jobStallTimeout, time.Since(startTime))
	})
}
