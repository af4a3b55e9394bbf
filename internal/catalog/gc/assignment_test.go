package gc

import (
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
