package combiner_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/combiner"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const followerName = "follower"

type logWithFollowers struct {
	catalogserver.Log
	names []string
}

func (l logWithFollowers) ReportStatus(status *protocol.ClusterStatus) {
	for _, name := range l.names {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{Name: name, Address: name, Up: true})
	}
}

func newClusterWithFollowers(t *testing.T, names ...string) *clienttest.Cluster {
	cluster := clienttest.NewCluster(func(options *catalogserver.Options) {
		options.Log = logWithFollowers{options.Log, names}
	})
	t.Cleanup(cluster.Close)
	return cluster
}

// runWithFollower is runCombiner for a leader with one follower, whose requests pass through followerLink.
func runWithFollower(
	t *testing.T, test func(t *testing.T, _ *clienttest.Cluster, _ *clienttest.Client, followerLink *clienttest.Link),
) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterWithFollowers(t, followerName)
		link := cluster.NewLink(followerName)
		startFollower(t, cluster, followerName, link)
		client := cluster.Dial(t)
		client.PutFile("/a", original)
		synctest.Wait()
		test(t, cluster, client, link)
	})
}

// startFollower replaces any earlier follower, as a restart does.
func startFollower(t *testing.T, cluster *clienttest.Cluster, name string, link *clienttest.Link) {
	follower := combiner.NewService(combiner.Options{
		Scheduler: cluster.Scheduler, Identity: rpc.Peer{Name: name}, TokenKey: blocklayer.TokenKey,
		Caller: link, CatalogClient: cluster.NewCatalogClient(link, time.Minute),
	})
	mux := new(rpc.Mux)
	follower.RegisterHandlers(mux)
	cluster.Network.Attach(name, mux)
	t.Cleanup(blocklayer.StartTask(follower.RunFollower))
}

func countBlockRequests(link *clienttest.Link) int {
	counts := link.TakeCallCounts()
	return counts["PutBlocks"] + counts["GetBlock"]
}

func mergeBlock(t *testing.T, client *clienttest.Client, blockIndex int, content []byte) {
	_, err := beginMerge(t, client, "/a", blockIndex, content).Commit(t.Context())
	require.NoError(t, err)
}

func TestLeaderFoldsOnlyWhileItsFollowerFails(t *testing.T) {
	failPut := func(clienttest.Deliver) (rpc.Message, error) { return rpc.Message{}, errcode.PermissionDenied }
	for name, injectFault := range map[string]func(leader, follower *clienttest.Link){
		"lost response": func(leader, _ *clienttest.Link) {
			leader.InterceptNext(protocol.FoldPatches.Descriptor, clienttest.DropResponse)
		},
		"stalled upload": func(_, follower *clienttest.Link) {
			follower.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
				time.Sleep(time.Second)
				return clienttest.DropRequest(deliver)
			})
		},
		"refused upload": func(_, follower *clienttest.Link) {
			follower.SetInterceptor(protocol.PutBlocks.Descriptor, failPut)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFollower(t, func(t *testing.T, c *clienttest.Cluster, client *clienttest.Client, follower *clienttest.Link) {
				injectFault(c.CombinerLink, follower)
				start := time.Now()
				mergeBlock(t, client, 0, patchA)
				require.Less(t, time.Since(start), 2*time.Second, "virtual time")
				require.NotZero(t, countBlockRequests(c.CombinerLink))
				follower.SetInterceptor(protocol.PutBlocks.Descriptor, nil)
				time.Sleep(20 * time.Second)
				mergeBlock(t, client, 1, patchB)
				require.Zero(t, countBlockRequests(c.CombinerLink))
				client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
			})
		})
	}
}

func TestSecondFollowerRepeatsASlowFold(t *testing.T) {
	const foldDuration, batchCount = 30 * time.Millisecond, 4
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterWithFollowers(t, "first", "second")
		for _, name := range []string{"first", "second"} {
			startFollower(t, cluster, name, cluster.NewLink(name))
		}
		client := cluster.Dial(t)
		client.PutFile("/a", original)
		mergeBlock(t, client, 0, patchB)
		var foldCount atomic.Int32
		cluster.CombinerLink.SetInterceptor(protocol.FoldPatches.Descriptor,
			func(deliver clienttest.Deliver) (rpc.Message, error) {
				if time.Sleep(foldDuration); foldCount.Add(1) == batchCount {
					time.Sleep(250 * time.Millisecond)
				}
				return deliver()
			})
		var waitForLast func() error
		for blockIndex := range batchCount {
			_, waitForLast = startMerge(t, client, "/a", blockIndex, patchA)
			time.Sleep(foldDuration - time.Millisecond)
		}
		startTime := time.Now()
		require.NoError(t, waitForLast())
		// The hedge starts after two folds' time, and its follower first answers with its incarnation.
		require.Less(t, time.Since(startTime), 4*foldDuration, "virtual time")
		time.Sleep(time.Second)
		cluster.CollectGarbage(t)
		cluster.Dial(t).RequireContent("/a", patchA, patchA, patchA, patchA, original[batchCount*blockSize:])
	})
}

func TestFollowerVerifiesTreesAndLeaderConfirmsAFailure(t *testing.T) {
	runWithFollower(t, func(t *testing.T, c *clienttest.Cluster, client *clienttest.Client, follower *clienttest.Link) {
		lookupRoot := func() *protocol.Root {
			ctx := rpc.WithPeer(t.Context(), rpc.Peer{Role: rpc.RoleAdmin})
			response, err := c.Leader.Catalog.Lookup(ctx, &protocol.LookupRequest{Path: "/a"})
			require.NoError(t, err)
			return response.File.Root
		}
		base := lookupRoot()
		client.CommitEdit("/a", 1, patchB)
		root := lookupRoot()
		require.NoError(t, c.Leader.Combiner.VerifyTree(t.Context(), base, root))
		require.NotZero(t, countBlockRequests(follower))
		require.Zero(t, countBlockRequests(c.CombinerLink))

		missing, err := block.DecodePointer(root.Pointer)
		require.NoError(t, err)
		missing.ID.Sequence += 100
		root.Pointer = missing.Encode()
		require.ErrorIs(t, c.Leader.Combiner.VerifyTree(t.Context(), base, root), errcode.Corrupt)
		require.NotZero(t, countBlockRequests(c.CombinerLink))
	})
}

func TestDuplicatedFoldRequestUploadsNothingEvenAfterARestart(t *testing.T) {
	runWithFollower(t, func(t *testing.T, c *clienttest.Cluster, client *clienttest.Client, follower *clienttest.Link) {
		mergeBlock(t, client, 0, patchB)
		c.CombinerLink.InterceptNext(protocol.FoldPatches.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			_, err := deliver()
			assert.NoError(t, err)
			follower.TakeCallCounts()
			_, err = deliver()
			assert.ErrorIs(t, err, errcode.Aborted)
			startFollower(t, c, followerName, follower)
			synctest.Wait()
			response, err := deliver()
			assert.Zero(t, countBlockRequests(follower))
			return response, err
		})
		mergeBlock(t, client, 0, patchA)
		mergeBlock(t, client, 1, patchB)
		require.Zero(t, countBlockRequests(c.CombinerLink))
		client.RequireContent("/a", patchA, patchB, original[2*blockSize:])
	})
}

func TestMergeConfirmsTheRoutesOfIsolatedServersBeforeItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewCluster()
		t.Cleanup(cluster.Close)
		client, link := cluster.Dial(t), cluster.CombinerLink
		client.PutFile("/a", original)
		mergeBlock(t, client, 0, patchA)
		var hasUploaded, hasConfirmed atomic.Bool
		link.SetInterceptor(protocol.PutBlocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			message, err := deliver()
			if hasUploaded.Store(true); err == nil {
				message.Body, err = proto.Marshal(&protocol.PutBlocksResponse{LacksCatalogContact: true})
			}
			return message, err
		})
		link.SetInterceptor(protocol.GetRoutes.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			if hasUploaded.Load() {
				time.Sleep(2 * time.Second)
				hasConfirmed.Store(true)
			}
			return deliver()
		})
		mergeBlock(t, client, 1, patchB)
		assert.True(t, hasConfirmed.Load())
		time.Sleep(2 * time.Second) // The interceptor must return before the test does.
	})
}

func TestLongVerificationIsNotRepeatedForALateCommit(t *testing.T) {
	runWithFollower(t, func(t *testing.T, c *clienttest.Cluster, _ *clienttest.Client, _ *clienttest.Link) {
		ctx := rpc.WithPeer(t.Context(), rpc.Peer{Role: rpc.RoleAdmin})
		response, err := c.Leader.Catalog.Lookup(ctx, &protocol.LookupRequest{Path: "/a"})
		require.NoError(t, err)
		callCount := 0
		c.CombinerLink.SetInterceptor(protocol.VerifyTree.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			callCount++
			time.Sleep(time.Second)
			return deliver()
		})
		for range 2 {
			require.NoError(t, c.Leader.Combiner.VerifyTree(t.Context(), response.File.Root, response.File.Root))
			time.Sleep(2 * time.Minute)
		}
		require.Equal(t, 1, callCount)
	})
}
