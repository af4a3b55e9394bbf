package changefeed_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/proxy/changefeed"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// countingSource is the real catalog behind a link that has a delay and can fail.
type countingSource struct {
	catalog                changefeed.Source
	directCount, feedCount atomic.Int64
	// Every failurePeriod-th request of a round fails, unless that is 0.
	failurePeriod, roundRequestCount atomic.Int64
}

const linkDelay = 2 * time.Millisecond

func (s *countingSource) sendRoundRequest() error {
	time.Sleep(linkDelay)
	if count, period := s.roundRequestCount.Add(1), s.failurePeriod.Load(); period > 0 && count%period == 0 {
		return errcode.NoQuorum
	}
	return nil
}

func (s *countingSource) ListChanges(
	ctx context.Context, request *protocol.ListChangesRequest,
) (*protocol.ChangePage, error) {
	s.directCount.Add(1)
	defer time.Sleep(linkDelay)
	return s.catalog.ListChanges(ctx, request)
}

func (s *countingSource) ListChangeKeys(
	ctx context.Context, request *protocol.ListChangeKeysRequest,
) (*protocol.ChangeKeys, error) {
	if err := s.sendRoundRequest(); err != nil {
		return nil, err
	}
	return s.catalog.ListChangeKeys(ctx, request)
}

func (s *countingSource) ReadChangeFeeds(
	ctx context.Context, request *protocol.ReadChangeFeedsRequest,
) (*protocol.ReadChangeFeedsResponse, error) {
	if err := s.sendRoundRequest(); err != nil {
		return nil, err
	}
	s.feedCount.Add(int64(len(request.Feeds)))
	return s.catalog.ReadChangeFeeds(ctx, request)
}

type fixture struct {
	t       *testing.T
	cluster *clienttest.Cluster
	writer  *clienttest.Client
	source  *countingSource
	hub     *changefeed.Hub
	// ctx has the peer "reader".
	ctx   context.Context
	group sync.WaitGroup
}

func runHub(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewCluster()
		defer cluster.Close()
		peer, err := accesstest.AddWriter(cluster.Leader.Database, "reader")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		f := &fixture{
			t: t, cluster: cluster, writer: cluster.Dial(t), source: &countingSource{catalog: cluster.Leader.Catalog},
			ctx: rpc.WithPeer(ctx, peer),
		}
		defer f.writer.Close()
		f.hub = changefeed.New(sched.System, slog.New(slog.DiscardHandler), f.source)
		f.group.Go(func() { f.hub.Run(ctx) })
		defer f.group.Wait()
		defer cancel()
		test(f)
	})
}

// follower records what it has received.
type follower struct {
	mutex    sync.Mutex
	paths    []string
	maxDelay time.Duration
	err      error
}

// startFollower reads path from the start of the log, and calls pause between its requests.
func (f *fixture) startFollower(path string, pause func()) *follower {
	started := &follower{}
	f.group.Go(func() {
		request := &protocol.ListChangesRequest{Path: path, WaitTimeout: int64(3 * time.Second)}
		for ; f.ctx.Err() == nil; pause() {
			page, err := f.hub.WatchChanges(f.ctx, request)
			started.mutex.Lock()
			for _, change := range page.GetChanges() {
				if change.Type == protocol.FileType_FILE_TYPE_SYMLINK {
					started.paths = append(started.paths, change.Path)
					started.maxDelay = max(started.maxDelay, time.Since(time.Unix(0, change.Time)))
				}
			}
			started.err = err
			started.mutex.Unlock()
			if err != nil {
				return
			}
			request.AfterPosition = &page.Position
		}
	})
	return started
}

func (f *follower) requireState(t *testing.T, expectedPaths []string, expectedError error) (maxDelay time.Duration) {
	t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.ErrorIs(t, f.err, expectedError)
	require.True(t, assert.ObjectsAreEqual(expectedPaths, f.paths),
		"expected %d changes, actual %d", len(expectedPaths), len(f.paths))
	return f.maxDelay
}

// commitLinks creates count links in directory, and appends their paths to paths.
func (f *fixture) commitLinks(paths []string, directory string, count int) []string {
	f.writer.MustUpdate(func(transaction *cowstore.Transaction) error {
		for range count {
			paths = append(paths, fmt.Sprint(directory, "/", len(paths)))
			if err := transaction.Symlink("target", paths[len(paths)-1]); err != nil {
				return err
			}
		}
		return nil
	})
	return paths
}

func TestFollowersShareTheRequestsToTheCatalog(t *testing.T) {
	runHub(t, func(f *fixture) {
		const shotCount, followerCount, commitCount = 100, 10_000, 200
		var followers []*follower
		for index := range followerCount {
			followers = append(followers, f.startFollower(fmt.Sprint("/shot-", index%shotCount), func() {}))
		}
		time.Sleep(time.Second)
		directCount, requestCount := f.source.directCount.Load(), f.source.roundRequestCount.Load()
		var paths [shotCount][]string
		for index := range commitCount {
			shot := index % shotCount
			paths[shot] = f.commitLinks(paths[shot], fmt.Sprint("/shot-", shot), 1)
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(9 * time.Second)

		for index, next := range followers {
			require.Less(f.t, next.requireState(f.t, paths[index%shotCount], nil), 50*time.Millisecond)
		}
		require.Equal(f.t, directCount, f.source.directCount.Load())
		require.EqualValues(f.t, commitCount, f.source.feedCount.Load())
		require.Less(f.t, f.source.roundRequestCount.Load()-requestCount, int64(400))
	})
}

func TestSlowFollowersFailuresAndLargeCommitsLoseNoChange(t *testing.T) {
	runHub(t, func(f *fixture) {
		f.source.failurePeriod.Store(7)
		random := rand.New(rand.NewPCG(1, 2))
		var followers []*follower
		var paths, otherPaths []string
		for index := range 60 {
			if index%5 == 0 {
				pause := time.Duration(index*index) * 3 * time.Millisecond
				followers = append(followers, f.startFollower("/shot", func() { time.Sleep(pause) }))
			}
			paths = f.commitLinks(paths, "/shot", []int{1, 1, 1, 2, 200, 1, 1, 1, 700, 1, 1, 1, 5000}[index%13])
			otherPaths = f.commitLinks(otherPaths, "/other", 1)
			time.Sleep(time.Duration(random.ExpFloat64() * float64(100*time.Millisecond)))
		}
		time.Sleep(3 * time.Minute)
		for _, next := range followers {
			next.requireState(f.t, paths, nil)
		}
	})
}

func TestFollowerReadsTheCatalogWhileRoundsFail(t *testing.T) {
	runHub(t, func(f *fixture) {
		started := f.startFollower("/shot", func() {})
		time.Sleep(time.Second)
		f.source.failurePeriod.Store(1)
		paths := f.commitLinks(nil, "/shot", 1)
		time.Sleep(10 * time.Second)
		started.requireState(f.t, paths, nil)
		require.Less(f.t, f.source.directCount.Load(), int64(10))
	})
}

func TestFollowerLosesItsFeedWithItsGrant(t *testing.T) {
	runHub(t, func(f *fixture) {
		started := f.startFollower("/shot", func() {})
		paths := f.commitLinks(nil, "/shot", 1)
		time.Sleep(time.Second)
		require.NoError(f.t, accesstest.SetGrant(f.cluster.Leader.Database, "reader", protocol.Grant_NONE, "/shot"))
		f.commitLinks(paths, "/shot", 1)
		time.Sleep(time.Second)
		started.requireState(f.t, paths, errcode.PermissionDenied)

		time.Sleep(time.Minute)
		requestCount := f.source.roundRequestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(f.t, requestCount, f.source.roundRequestCount.Load(), "a Hub without followers polls")
	})
}
