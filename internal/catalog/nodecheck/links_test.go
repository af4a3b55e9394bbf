package nodecheck

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// linkCluster has the block servers of listTestNodes, and the replicas "leader" and "follower".
type linkCluster struct {
	nodes           []*protocol.NodeStatus
	muxes           map[string]*rpc.Mux
	service         *Service
	followerClients ClientCounters
	followerClock   LeaderClock
	// cuts has "SOURCE DESTINATION" for each link that fails.
	cuts []string
	// resignationCount counts the rounds in which the leader was unfit and the follower was not.
	resignationCount, followerUnfitCount atomic.Int64
}

type linkCaller struct {
	cluster *linkCluster
	source  string
}

func (c linkCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, _ [][]byte,
) (rpc.Message, error) {
	if slices.Contains(c.cluster.cuts, c.source+" "+address) {
		return rpc.Message{}, errcode.Unreachable
	}
	if method == protocol.Ping.Descriptor {
		return rpc.Message{}, nil
	}
	peer := rpc.Peer{Name: c.source, Role: rpc.RoleServer}
	return c.cluster.muxes[address].Dispatch(rpc.WithPeer(ctx, peer), method.ID, body, nil)
}

func startLinkCluster(t *testing.T, cuts ...string) *linkCluster {
	c := &linkCluster{nodes: listTestNodes(), muxes: map[string]*rpc.Mux{}, cuts: cuts}
	c.service = NewService(Options{
		Scheduler: sched.System, Caller: linkCaller{c, "leader"}, Name: "leader",
		ListNodes: func() []*protocol.NodeStatus { return c.nodes },
		SetUnfitReplicas: func(addresses []string) {
			if slices.Contains(addresses, "follower") {
				c.followerUnfitCount.Add(1)
			} else if slices.Contains(addresses, "leader") {
				c.resignationCount.Add(1)
			}
		},
	})
	counters := map[string]*ClientCounters{"leader": &c.service.Clients, "follower": &c.followerClients}
	clocks := map[string]*LeaderClock{"leader": &c.service.LeaderClock, "follower": &c.followerClock}
	for name := range counters {
		c.nodes = append(c.nodes, &protocol.NodeStatus{Name: name, Address: name, Role: catalogRole})
	}
	for _, node := range c.nodes {
		node.Up = node.Address == "leader" || !slices.Contains(cuts, "leader "+node.Address)
		c.muxes[node.Address] = new(rpc.Mux)
		RegisterHandler(c.muxes[node.Address], sched.System, linkCaller{c, node.Address},
			func() *tls.Certificate { return nil }, cmp.Or(counters[node.Address], new(ClientCounters)),
			cmp.Or(clocks[node.Address], new(LeaderClock)), nil)
	}
	go c.service.RunLeader(t.Context())
	return c
}

// sendRequests lets a host call method every 100 ms. Each call takes latency, and returns result.
func sendRequests(
	t *testing.T, counters *ClientCounters, host string, method *rpc.Descriptor, latency time.Duration, result error,
) {
	handler := counters.WrapHandler(method, func(ctx context.Context, _, _ []byte) (rpc.Message, error) {
		return rpc.Message{}, cmp.Or(sched.Sleep(ctx, sched.System, latency), result)
	})
	ctx := feature.WithCaller(t.Context(), feature.Caller{Host: host})
	go func() {
		for sched.Sleep(ctx, sched.System, 100*time.Millisecond) == nil {
			_, _ = handler(ctx, nil, nil)
		}
	}()
}

func TestServersThatAreDownMakeNoReplicaUnfit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cuts []string
		for index := range 4 {
			cuts = append(cuts, fmt.Sprint("leader server-", index), fmt.Sprint("follower server-", index))
		}
		c := startLinkCluster(t, cuts...)
		time.Sleep(time.Minute)
		require.Zero(t, c.followerUnfitCount.Load()+c.resignationCount.Load())
	})
}

func TestLeaderResignsOnlyForAFollowerThatReachesMoreServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		single := startLinkCluster(t, "leader server-7")
		complementary := startLinkCluster(t, "leader server-7", "follower server-6")
		time.Sleep(15 * time.Second)
		require.Positive(t, single.resignationCount.Load())
		require.Zero(t, complementary.resignationCount.Load())
	})
}

func TestAlertNamesBothEndsOfAFailedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t, "server-0 server-1")
		time.Sleep(30 * time.Second)
		status := &protocol.ClusterStatus{Nodes: c.nodes}
		c.service.ReportStatus(status)
		require.Len(t, status.Alerts, 1)
		require.Contains(t, status.Alerts[0].Message, `"name-1" at server-1 answers the leader, and not "name-0"`)
	})
}

func TestProbesDuringASlowRequestDeposeNoLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t)
		sendRequests(t, &c.service.Clients, "client", protocol.Commit.Descriptor, 20*time.Second, nil)
		sendRequests(t, &c.followerClients, "client", protocol.GetSettings.Descriptor, 0, errcode.NotLeader)
		time.Sleep(time.Minute)
		require.Zero(t, c.resignationCount.Load())
	})
}

func TestProbesDuringASlowAdministrativeRequestDeposeNoLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t)
		handler := c.service.Clients.WrapHandler(protocol.GetUpgradeStatus.Descriptor,
			func(ctx context.Context, _, _ []byte) (rpc.Message, error) {
				return rpc.Message{}, sched.Sleep(ctx, sched.System, time.Hour)
			})
		go func() { _, _ = handler(feature.WithCaller(t.Context(), feature.Caller{Host: "client"}), nil, nil) }()
		sendRequests(t, &c.followerClients, "client", protocol.GetSettings.Descriptor, 0, errcode.NotLeader)
		time.Sleep(time.Minute)
		require.Zero(t, c.resignationCount.Load())
	})
}

func TestLeaderThatOnlyABusyMinorityReachesResigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t)
		sendRequests(t, &c.service.Clients, "busy", protocol.Commit.Descriptor, 0, nil)
		for _, host := range []string{"first", "second"} {
			require.Zero(t, c.resignationCount.Load())
			sendRequests(t, &c.followerClients, host, protocol.GetSettings.Descriptor, 0, errcode.NotLeader)
			time.Sleep(30 * time.Second)
		}
		require.Positive(t, c.resignationCount.Load())
	})
}

func TestFollowerKnowsTheClockOfARecentLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startLinkCluster(t)
		time.Sleep(5*time.Second + time.Millisecond)
		now := sched.System.Now()
		c.followerClock.addSample("leader", time.Now().Add(-time.Minute).UnixNano(), now) // A delayed request.
		unixTime, ok := c.followerClock.EstimateTime(now + time.Second)
		require.True(t, ok)
		require.Equal(t, time.Now().Add(time.Second).UnixNano(), unixTime)
		_, ok = c.followerClock.EstimateTime(now + leaderClockLifetime + 1)
		require.False(t, ok)
		_, ok = c.service.LeaderClock.EstimateTime(now)
		require.False(t, ok, "a leader's check of itself does not count")
	})
}

func TestLeaderThatNoReplicaCanCallResigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreachable := startLinkCluster(t, "leader leader", "follower leader")
		withoutOwnAddress := startLinkCluster(t, "leader leader")
		time.Sleep(15 * time.Second)
		require.Positive(t, unreachable.resignationCount.Load())
		require.Zero(t, withoutOwnAddress.resignationCount.Load())
	})
}

func TestChecksThatWereQueuedDuringAPauseSetNoClock(t *testing.T) {
	const startTime = 1e9 * time.Second
	var informed, uninformed LeaderClock
	for now := time.Second; now <= 2*time.Second; now += replicaRoundInterval {
		informed.addSample("leader", int64(startTime+now), now)
	}
	const resumeTime = 15 * time.Second
	for _, sendTime := range []time.Duration{3 * time.Second, 3 * time.Second, 7 * time.Second, 11 * time.Second} {
		informed.addSample("leader", int64(startTime+sendTime), resumeTime)
		uninformed.addSample("leader", int64(startTime+sendTime), resumeTime)
	}
	unixTime, ok := informed.EstimateTime(resumeTime)
	require.True(t, ok)
	require.EqualValues(t, startTime+resumeTime, unixTime)
	_, ok = uninformed.EstimateTime(resumeTime)
	require.False(t, ok)
}

func TestRestartedReplicaAdoptsTheClockThatAWitnessSampled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := new(rpc.Mux)
		rpc.Handle(mux, protocol.SyncWitness, func(
			context.Context, *protocol.SyncWitnessRequest,
		) (*protocol.WitnessState, error) {
			return &protocol.WitnessState{}, nil
		})
		RegisterHandler(mux, sched.System, nil, nil, new(ClientCounters), new(LeaderClock), nil)
		caller := linkCaller{&linkCluster{muxes: map[string]*rpc.Mux{"witness": mux}}, "leader"}
		var restarted LeaderClock
		for range 2 {
			restarted.AdoptEstimate(t.Context(), sched.System, caller, "witness")
			_, hasEstimate := restarted.EstimateTime(sched.System.Now())
			require.False(t, hasEstimate)
			request := &protocol.SyncWitnessRequest{LeaderTime: time.Now().Add(-time.Hour).UnixNano()}
			_, err := protocol.SyncWitness.Call(t.Context(), caller, "witness", request)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		restarted.AdoptEstimate(t.Context(), sched.System, caller, "witness")
		unixTime, hasEstimate := restarted.EstimateTime(sched.System.Now())
		require.True(t, hasEstimate)
		require.Equal(t, time.Now().Add(-time.Hour).UnixNano(), unixTime)
	})
}
