package liveness_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var (
	refusedLink = link{err: errcode.Unreachable}
	silentLink  = link{delay: sched.NoTimeout}
	linkFaults  = map[string]link{"refused": refusedLink, "silent": silentLink}
)

func isProxy(name string) bool { return strings.HasPrefix(name, "proxy-") }

func countCalls(requests []blocklayer.Request) map[string]int {
	counts := map[string]int{}
	for _, request := range requests {
		counts[request.Method.Name]++
	}
	return counts
}

func TestIdleServersDoNotPollTheLeader(t *testing.T) {
	for name, proxyCount := range map[string]int{"standalone": rackCount, "embedded": 0} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, proxyCount, func(c *cluster) {
				for range time.Minute / samplePeriod {
					time.Sleep(samplePeriod)
					require.Equal(c.t, serverCount, c.countServersWithContact())
				}
				counts := countCalls(c.takeRequests())
				require.LessOrEqual(c.t, counts["SendServerHeartbeat"], serverCount)
				require.Zero(c.t, counts["PollGC"]+counts["GetKeepalive"])
				require.LessOrEqual(c.t, counts["SendKeepaliveSummary"], 4*60*max(proxyCount, 1))
			})
		})
	}
}

func TestServerUsesTwoProxiesOfOtherRacks(t *testing.T) {
	runCluster(t, 2*rackCount, func(c *cluster) {
		time.Sleep(10 * time.Second)
		racksByServer := map[string]map[string]bool{}
		for _, request := range c.takeRequests() {
			if request.Method == protocol.SendKeepalive.Descriptor {
				if racksByServer[request.Source] == nil {
					racksByServer[request.Source] = map[string]bool{}
				}
				racksByServer[request.Source][c.racks[request.Destination]] = true
			}
		}
		require.Len(c.t, racksByServer, serverCount)
		for server, racks := range racksByServer {
			require.Len(c.t, racks, 2)
			require.NotContains(c.t, racks, c.racks[server])
		}
	})
}

func TestLossOfProxiesMarksNoServerDown(t *testing.T) {
	for faultName, fault := range linkFaults {
		for name, isLost := range map[string]func(string) bool{
			"one": func(name string) bool { return name == "proxy-0" }, "all": isProxy,
		} {
			t.Run(name+" "+faultName, func(t *testing.T) {
				runCluster(t, rackCount, func(c *cluster) {
					c.isolateNodes(fault, isLost)
					require.Empty(c.t, c.collectDownServers(time.Minute))
					require.Equal(c.t, serverCount, c.countServersWithContact())
				})
			})
		}
	}
}

func TestServerLeavesAProxyThatCannotReachTheLeader(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		c.setLinks(func(request blocklayer.Request) link {
			if request.Source == "proxy-0" {
				return silentLink
			}
			return link{}
		})
		require.Empty(c.t, c.collectDownServers(5*time.Second))
		c.takeRequests()
		time.Sleep(5 * time.Second)
		for _, request := range c.takeRequests() {
			require.NotEqual(c.t, "proxy-0", request.Destination)
		}
	})
}

func TestRackThatIsLostWithItsProxiesIsDown(t *testing.T) {
	for name, fault := range linkFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2*rackCount, func(c *cluster) {
				c.isolateNodes(fault, func(name string) bool { return c.racks[name] == "rack-0" })
				downTimes, expected := c.collectDownServers(20*time.Second), []string{"server-0", "server-4"}
				require.ElementsMatch(c.t, expected, slices.Collect(maps.Keys(downTimes)))
				require.LessOrEqual(c.t, max(downTimes["server-0"], downTimes["server-4"]), 2300*time.Millisecond)
				require.Equal(c.t, expected, c.health.Load().DownAddresses)

				c.isolateNodes(link{}, isProxy)
				time.Sleep(time.Minute)
				require.True(c.t, c.getStatus().Healthy)
				require.Empty(c.t, c.health.Load().DownAddresses)
			})
		})
	}
}

func TestSlowLeaderMarksNoServerDown(t *testing.T) {
	const queueDelay = 6 * time.Second
	runCluster(t, rackCount, func(c *cluster) {
		c.barrierDelay.Store(int64(queueDelay))
		c.isolateNodes(link{delay: queueDelay}, func(name string) bool { return name == leader })
		require.Empty(c.t, c.collectDownServers(time.Minute))
		require.NotContains(c.t, c.getStatus().String(), "block_server_unreachable")
	})
}

func TestOnlyTheLeadersAnswerIsContact(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		c.isolateNodes(silentLink, func(name string) bool { return name == leader })
		time.Sleep(protocol.ComputeLivenessTimeout(protocol.DefaultHeartbeatInterval))
		require.Positive(c.t, countCalls(c.takeRequests())["SendKeepalive"])
		require.Zero(c.t, c.countServersWithContact())
	})
}

func TestServerThatCannotSendHeartbeatsIsDownDespiteItsProxies(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		c.setLinks(func(request blocklayer.Request) link {
			if request.Source == "server-0" && request.Destination == leader {
				return refusedLink
			}
			return link{}
		})
		require.Equal(c.t, []string{"server-0"}, slices.Collect(maps.Keys(c.collectDownServers(2*time.Minute))))
	})
}

func TestChangesReachTheServersWithinTwoIntervals(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		admin := c.NewCatalogClient(c.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}), time.Minute)
		_, err := catalogclient.Call(c.t.Context(), admin, protocol.SetSettings,
			&protocol.SetSettingsRequest{Assignments: []string{"scrub_interval=100h"}})
		require.NoError(c.t, err)
		_, err = catalogclient.Call(c.t.Context(), admin, protocol.ConfigureGC,
			&protocol.ConfigureGCRequest{Paused: new(true)})
		require.NoError(c.t, err)
		time.Sleep(2 * protocol.DefaultHeartbeatInterval)
		counts := countCalls(c.takeRequests())
		require.Equal(c.t, serverCount, counts["SendServerHeartbeat"])
		require.Equal(c.t, serverCount, counts["PollGC"])
	})
}

func TestNewLeaderHearsFromEveryServerAtOnce(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		c.RestartTerm()
		time.Sleep(2 * protocol.DefaultHeartbeatInterval)
		require.True(c.t, c.getStatus().Healthy)
	})
}

func TestKeepaliveInAnotherServersNameIsRefused(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		caller := c.NewCaller(rpc.Peer{Name: "server-1", Role: rpc.RoleServer})
		_, err := protocol.SendKeepalive.Call(c.t.Context(), caller, "proxy-0", &protocol.Keepalive{Name: "server-0"})
		require.ErrorIs(c.t, err, errcode.PermissionDenied)
	})
}

// A summary that is in flight makes servers that have stopped look as if they had run after the request.
func TestLateSummaryDoesNotLetARemovalGiveUpLastCopies(t *testing.T) {
	runCluster(t, rackCount, func(c *cluster) {
		setLinks := func(isStopped func(name string) bool) {
			c.setLinks(func(request blocklayer.Request) link {
				switch {
				case isStopped(request.Source) || isStopped(request.Destination):
					return refusedLink
				case isProxy(request.Source):
					return link{delay: time.Second}
				}
				return link{}
			})
		}
		setLinks(func(string) bool { return false })
		time.Sleep(5 * time.Second)
		// A ping of this virtual instant would count as sent at the time of the request, although it preceded the stop.
		synctest.Wait()
		setLinks(func(name string) bool { return strings.HasPrefix(name, "server-") })
		time.Sleep(time.Nanosecond)
		admin := c.NewCatalogClient(c.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}), time.Minute)
		_, err := catalogclient.Call(c.t.Context(), admin, protocol.SetServerState,
			&protocol.SetServerStateRequest{Name: "server-0", State: protocol.ServerState_SERVER_STATE_REMOVED})
		require.ErrorIs(c.t, err, errcode.Conflict)
	})
}
