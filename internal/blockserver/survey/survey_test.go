package survey_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const blockSize = 4 << 10

type cluster struct {
	*memorycluster.Cluster
	t      *testing.T
	admin  rpc.Caller
	client *cowstore.Client
	random *rand.Rand
}

func runCluster(t *testing.T, test func(*testing.T, *cluster)) {
	initial, err := settings.New([]string{"block_size=4KiB"})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, random: rand.New(rand.NewPCG(1, 2)), Cluster: memorycluster.New(memorycluster.Options{
			Settings: initial, UsesPlacement: true,
			Blocks: blocklayer.Options{
				RunServer: func(ctx context.Context, server *blockserver.Server) { server.Repair.Run(ctx) },
			},
		})}
		defer c.Close()
		for range 4 {
			c.AddServer(storetest.NewDisk(), 1<<30).Start()
		}
		time.Sleep(15 * time.Second) // Placement creates the partitions.
		c.admin = c.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
		c.client, err = cowstore.Dial(t.Context(), cowstore.Config{Catalogs: []string{blocklayer.CatalogAddress}},
			cowstore.WithRuntime(c.Scheduler, c.admin))
		require.NoError(t, err)
		defer c.client.Close()
		test(t, c)
	})
}

// writeRandomRanges commits writeCount writes of up to maxLength bytes, at any offset below maxOffset.
func (c *cluster) writeRandomRanges(path string, isNew bool, writeCount, maxLength int, maxOffset int64) {
	transaction, err := c.client.Begin(c.t.Context())
	require.NoError(c.t, err)
	var file *cowstore.File
	if isNew {
		file, err = transaction.Create(c.t.Context(), path)
	} else {
		file, err = transaction.Edit(c.t.Context(), path)
	}
	require.NoError(c.t, err)
	for range writeCount {
		_, err := file.WriteAt(slices.Repeat([]byte{1}, 1+c.random.IntN(maxLength)), c.random.Int64N(maxOffset))
		require.NoError(c.t, err)
	}
	_, err = transaction.Commit(c.t.Context())
	require.NoError(c.t, err)
}

func (c *cluster) listVersions() []*protocol.VersionRoot {
	page, err := protocol.ListVersionRoots.Call(c.t.Context(), c.admin, blocklayer.CatalogAddress,
		&protocol.ListVersionRootsRequest{})
	require.NoError(c.t, err)
	return page.Versions
}

// hideBlocks makes every server deny that it has the blocks that isLost selects.
func (c *cluster) hideBlocks(isLost func(block.ID) bool) {
	c.SetInterceptor(func(
		ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
	) (rpc.Message, error) {
		if request.Method != protocol.InspectBlocks.Descriptor {
			return deliver()
		}
		inspection := &protocol.InspectBlocksRequest{}
		blocklayer.PanicOnError(proto.Unmarshal(request.Body, inspection))
		for _, requested := range inspection.Blocks {
			if selection, _ := requested.DecodeSelection(); isLost(selection.GetKey().ID) {
				requested.Store = 0
			}
		}
		body, _ := proto.Marshal(inspection)
		caller := c.Network.NewCaller(rpc.Peer{Name: request.Source, Role: rpc.RoleServer})
		return caller.Call(ctx, request.Destination, request.Method, body, nil)
	})
}

type lossyLoader struct {
	tree.Loader
	isLost func(block.ID) bool
}

func (l lossyLoader) LoadNode(ctx context.Context, family block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	if l.isLost(pointer.ID) {
		return tree.Node{}, errcode.NotFound
	}
	return l.Loader.LoadNode(ctx, family, pointer)
}

// findLostRanges looks up each slot by itself.
func (c *cluster) findLostRanges(encoded *protocol.Root, loader lossyLoader) (ranges [][2]int64) {
	root, err := tree.DecodeRoot(encoded)
	require.NoError(c.t, err)
	addRange := func(start, end int64) {
		if end = min(end, root.Size); len(ranges) > 0 && ranges[len(ranges)-1][1] == start {
			ranges[len(ranges)-1][1] = end
		} else {
			ranges = append(ranges, [2]int64{start, end})
		}
	}
	for index := range root.BlockCount() {
		slot, err := tree.Tree{Root: root, Loader: loader}.Lookup(c.t.Context(), index)
		if err != nil {
			addRange(root.GetOffset(index), root.GetOffset(index+1))
		}
		for _, slice := range slot.ListSlices() {
			if loader.isLost(slice.ID) {
				addRange(root.GetOffset(index)+int64(slice.Position), root.GetOffset(index)+int64(slice.GetEndPosition()))
			}
		}
	}
	return ranges
}

func TestSurveyNamesExactlyTheBytesOfTheLostBlocks(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for index, maxOffset := range []int64{1, 20 * blockSize, 3000 * blockSize} {
			path := fmt.Sprint("/file", index)
			c.writeRandomRanges(path, true, 1+200*index, blockSize*(1+7*min(index, 1)), maxOffset)
			for range 4 {
				c.writeRandomRanges(path, false, 20, 100, maxOffset)
			}
		}
		versions, blocks, damagedCount := c.listVersions(), c.NewClient(blockio.Options{}), 0
		for _, period := range []uint64{1 << 40, 2, 7, 29, 101} {
			isLost := func(id block.ID) bool {
				return rand.NewPCG(uint64(id.Transaction), uint64(id.Sequence)).Uint64()%period == 0
			}
			expected, actual := map[uint64][][2]int64{}, map[uint64][][2]int64{}
			for _, version := range versions {
				if ranges := c.findLostRanges(version.Root, lossyLoader{blocks, isLost}); ranges != nil {
					expected[version.Version] = ranges
				}
			}
			c.hideBlocks(isLost)
			response, err := protocol.SurveyVersions.Call(t.Context(), c.admin, c.Servers[0].Address,
				&protocol.SurveyVersionsRequest{Versions: versions})
			require.NoError(t, err)
			for _, damage := range response.Damaged {
				require.False(t, damage.HasSilentHolder)
				for _, lost := range damage.Ranges {
					actual[damage.Version] = append(actual[damage.Version], [2]int64{lost.Offset, lost.Offset + lost.Length})
				}
			}
			require.Equal(t, expected, actual, "period=%d", period)
			damagedCount += len(actual)
		}
		require.Greater(t, damagedCount, len(versions))
	})
}

func TestSurveyFollowsBlocksThatMoveAwayFromItsRoutes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.writeRandomRanges("/file", true, 50, 8*blockSize, 500*blockSize)
		request := &protocol.SurveyVersionsRequest{
			Versions: c.listVersions(), Depth: protocol.CheckDepth_CHECK_DEPTH_ALL_COPIES,
		}
		surveyVersions := func() *protocol.SurveyVersionsResponse {
			response, err := protocol.SurveyVersions.Call(t.Context(), c.admin, c.Servers[0].Address, request)
			require.NoError(t, err)
			require.Empty(t, response.Damaged)
			return response
		}
		require.Zero(t, surveyVersions().DegradedBlockCount)
		for _, drained := range c.Servers[1:4] {
			c.AddServer(storetest.NewDisk(), 1<<30).Start()
			time.Sleep(2 * time.Second)
			_, err := protocol.SetServerState.Call(t.Context(), c.admin, blocklayer.CatalogAddress,
				&protocol.SetServerStateRequest{Name: drained.Address, State: protocol.ServerState_SERVER_STATE_DRAINING})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, surveyVersions().DegradedBlockCount)
		c.Servers[4].Stop()
		c.Servers[5].Stop()
		require.Positive(t, surveyVersions().DegradedBlockCount)
	})
}

func TestVerificationContinuesUnderANewLeaderAndPastAStoppedServer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// Each of these sparse files is a batch.
		const fileCount = 200
		for index := range fileCount {
			c.writeRandomRanges(fmt.Sprint("/file", index), true, 8, 100, 1<<34)
		}
		var callCount atomic.Int64
		c.SetInterceptor(func(
			_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if request.Method == protocol.SurveyVersions.Descriptor {
				callCount.Add(1)
				time.Sleep(time.Second)
			}
			return deliver()
		})
		getVerification := func() *protocol.Verification {
			current, err := protocol.GetVerification.Call(t.Context(), c.admin, blocklayer.CatalogAddress, &protocol.Empty{})
			require.NoError(t, err)
			return current
		}
		configureVerification := func(isCanceled bool) {
			_, err := protocol.ConfigureVerification.Call(t.Context(), c.admin, blocklayer.CatalogAddress,
				&protocol.ConfigureVerificationRequest{IsCanceled: isCanceled})
			require.NoError(t, err)
		}
		configureVerification(false)
		time.Sleep(40 * time.Second)
		before := getVerification()
		require.Greater(t, before.VersionCount, int64(fileCount/2))
		require.Equal(t, protocol.CheckDepth_CHECK_DEPTH_INDEX, before.Depth)
		c.StopLeader()
		c.StartLeader()
		configureVerification(false)
		time.Sleep(20 * time.Second)
		c.Servers[0].Stop()
		time.Sleep(3 * time.Minute)

		after := getVerification()
		require.Equal(t, protocol.Verification_FINISHED, after.State)
		require.Equal(t, []int64{before.StartTime, fileCount, fileCount, 0},
			[]int64{after.StartTime, after.TotalVersionCount, after.VersionCount, after.DamagedVersionCount})
		require.Less(t, callCount.Load(), int64(2*fileCount+fileCount/2))

		configureVerification(false)
		time.Sleep(5 * time.Second)
		configureVerification(true)
		time.Sleep(5 * time.Second)
		callCount.Store(0)
		time.Sleep(time.Minute)
		require.Equal(t, protocol.Verification_CANCELED, getVerification().State)
		require.Zero(t, callCount.Load())
	})
}

func TestSlowEstimateOfSpaceServesTheNextRequest(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		// The blocks outnumber the samples.
		for index := range 40 {
			c.writeRandomRanges(fmt.Sprint("/file", index), true, 400, 1, 1<<22)
		}
		for index := range 10 {
			_, err := c.client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
				return transaction.Remove(fmt.Sprint("/file", index))
			})
			require.NoError(t, err)
		}
		c.SetInterceptor(func(
			_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if request.Method == protocol.AttributeBlocks.Descriptor {
				time.Sleep(3 * time.Second)
			}
			return deliver()
		})
		getShares := func() *protocol.SpaceShares {
			defer func(startTime time.Time) { require.Equal(t, time.Second, time.Since(startTime)) }(time.Now())
			shares, err := protocol.GetSpaceShares.Call(t.Context(), c.admin, blocklayer.CatalogAddress,
				&protocol.GetSpaceSharesRequest{Path: "/", MaxWait: int64(time.Second)})
			require.NoError(t, err)
			require.True(t, shares.IsMeasuring)
			return shares
		}
		time.Sleep(time.Minute) // The servers report their used bytes.
		require.EqualValues(t, 1, getShares().Margin)
		time.Sleep(time.Minute)
		shares := getShares()
		require.InDelta(t, 0.011, shares.Margin, 0.004)
		require.InDelta(t, 0.25, shares.Retained/(shares.Live+shares.Retained), 0.04)
		require.InDelta(t, 1, shares.Live+shares.Retained+shares.Slack, 1e-6)
		require.Greater(t, time.Duration(shares.Age), time.Minute)

		for index := range 40 {
			c.writeRandomRanges(fmt.Sprint("/later", index), true, 400, 1, 1<<22)
		}
		time.Sleep(time.Minute)
		require.InDelta(t, 0.5, getShares().Margin, 0.1, "the previous estimate has seen half of the used bytes")
		time.Sleep(time.Minute)
	})
}
