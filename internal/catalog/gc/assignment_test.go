package gc

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestWorkerThatMissedAServerGetsNoShardOfTheNextCycle(t *testing.T) {
	r := newRegistry()
	var shards []*protocol.ShardID
	for index, address := range []string{"a", "b", "c", "d", "e"} {
		r.recordPoll(&protocol.PollGCRequest{Address: address}, &gcpb.Control{}, 0)
		shards = append(shards, &protocol.ShardID{Cycle: &protocol.CycleID{Number: 2}, Index: uint32(index)})
	}
	require.Empty(t, r.reviewOutcome(&protocol.PollGCRequest{
		Address: "a", Shard: &protocol.ShardID{Cycle: &protocol.CycleID{Number: 1}},
		Outcome: &protocol.ShardOutcome{UnreachableServers: []string{"b", "c"}},
	}).Failure)
	r.assignShards(shards, 0, time.Minute)
	require.Nil(t, r.workers["a"].shard)
	require.NotNil(t, r.workers["d"].shard)
}

func TestShardsAreSpreadOverHosts(t *testing.T) {
	const hostCount, serversPerHost = 4, 3
	r := newRegistry()
	for index := range hostCount * serversPerHost {
		address := fmt.Sprintf("host-%d:%d", index/serversPerHost, 7400+index)
		r.recordPoll(&protocol.PollGCRequest{Address: address}, &gcpb.Control{}, 0)
	}
	var shards []*protocol.ShardID
	for _, addedCount := range []int{2, 2, 3, 1} {
		for range addedCount {
			shards = append(shards, &protocol.ShardID{Cycle: &protocol.CycleID{Number: 2}, Index: uint32(len(shards))})
		}
		r.assignShards(shards, 0, time.Minute)
		shardCounts := map[string]int{}
		for _, worker := range r.workers {
			if worker.shard != nil {
				shardCounts[worker.getHost()]++
			}
		}
		require.Len(t, shardCounts, min(hostCount, len(shards)))
		require.Equal(t, (len(shards)+hostCount-1)/hostCount, slices.Max(slices.Collect(maps.Values(shardCounts))))
	}
}

func TestShardsThatOutlastMostOthersGetASecondAttempt(t *testing.T) {
	const shardCount, slowCount, median = 100, 8, 20 * time.Second
	r := newRegistry()
	var shards []*protocol.ShardID
	for index := range shardCount {
		r.recordPoll(&protocol.PollGCRequest{Address: fmt.Sprintf("%03d", index)}, &gcpb.Control{}, 0)
		shards = append(shards, &protocol.ShardID{Cycle: &protocol.CycleID{Number: 2}, Index: uint32(index)})
	}
	r.assignShards(shards, 0, time.Hour)
	for _, shard := range shards[slowCount:] {
		r.recordPoll(&protocol.PollGCRequest{
			Address: fmt.Sprintf("%03d", shard.Index), Shard: shard, Outcome: &protocol.ShardOutcome{},
		}, &gcpb.Control{}, median)
	}
	countAttempts := func(now time.Duration) int {
		r.assignShards(shards[:slowCount], now, time.Hour)
		return len(slices.DeleteFunc(r.listByRank(), func(worker *workerState) bool { return worker.shard == nil }))
	}
	require.Equal(t, slowCount, countAttempts(median*3/2-1))
	require.Equal(t, 2*slowCount, countAttempts(median*3/2))
}

func TestNoWorkerHasMuchMoreToMarkThanTheMedianOne(t *testing.T) {
	const serverCount = 120
	for totalCount := serverCount; totalCount < 50*serverCount; totalCount++ {
		partCount := workerCounts{serverCount, serverCount}.choosePartCount(totalCount, maxShardParts)
		require.LessOrEqual(t, partCount, maxShardParts)
		shardCount := (totalCount + partCount - 1) / partCount
		mostCount, medianCount := (shardCount+serverCount-1)/serverCount, max((shardCount+serverCount/2)/serverCount, 1)
		require.LessOrEqual(t, 2*mostCount, 3*medianCount, "total_count=%d", totalCount)
	}
}
