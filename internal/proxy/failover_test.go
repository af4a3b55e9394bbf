package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func TestElectionIsOnlyADelay(t *testing.T) {
	for name, failLeader := range map[string]func(*cluster, string){
		"killed": (*cluster).killNode, "paused": (*cluster).pauseNode,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *cluster) {
				const clientCount, commitsPerClient, electionTime = 100, 10, 2 * time.Second
				var clients []*catalogclient.Client
				for range clientCount {
					clients = append(clients, c.newClient("artist"))
					require.NoError(t, c.commit(clients[len(clients)-1], 0))
				}
				c.takeCallCount(protocol.Commit.Descriptor, "proxy-1", "proxy-2")
				c.setLeader("")
				failLeader(c, "catalog-1")
				time.AfterFunc(electionTime, func() { c.setLeader("catalog-3") })
				start := time.Now()
				var calls sync.WaitGroup
				for index := range clientCount * commitsPerClient {
					calls.Go(func() { assert.NoError(t, c.commit(clients[index%clientCount], 0)) })
				}
				calls.Wait()
				require.Less(t, time.Since(start), electionTime+time.Second)
				require.Equal(t, clientCount*commitsPerClient, c.takeCallCount(protocol.Commit.Descriptor, "proxy-1", "proxy-2"))
			})
		})
	}
}

func TestCommitThatNoReplicaAppendedIsRefused(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *cluster) {
		client := c.newClient("artist")
		require.NoError(t, c.commit(client, 1))
		c.setLeader("")
		require.ErrorIs(t, c.commit(client, 2), errcode.NoQuorum)
		require.NotEmpty(t, client.GetProxy())

		// The end of a long outage must not move the clients to the replicas.
		time.AfterFunc(10*time.Second, func() { c.setLeader("catalog-2") })
		require.NoError(t, c.commit(client, 3))
		time.Sleep(time.Second)
		require.NotEmpty(t, client.GetProxy())
	})
}

// In each case the first try is appended and its answer is lost. The catalog refuses the second.
func TestForwardedCommitIsNeverReportedAsRefused(t *testing.T) {
	loseAnswer := map[string]func(c *cluster, proxyAddress string){
		"proxy is killed": (*cluster).killNode,
		"proxy is paused": (*cluster).pauseNode,
		"all proxies are killed": func(c *cluster, _ string) {
			c.killNode("proxy-1")
			c.killNode("proxy-2")
		},
		"leader is killed": func(c *cluster, _ string) {
			c.killNode("catalog-1")
			c.setLeader("catalog-2")
		},
	}
	for name, injectFault := range loseAnswer {
		for _, refusal := range []errcode.Code{errcode.LeaseExpired, errcode.Overloaded, errcode.NotLeader} {
			t.Run(fmt.Sprint(name, ", then ", refusal), func(t *testing.T) {
				runCluster(t, 2, func(t *testing.T, c *cluster) {
					client := c.newClient("artist")
					proxyAddress := client.WaitForProxy(t.Context())
					var tryCount atomic.Int64
					c.serveCommit = func(context.Context, *protocol.CommitRequest) (*protocol.CommitResult, error) {
						if tryCount.Add(1) > 1 {
							return nil, refusal
						}
						injectFault(c, proxyAddress)
						return nil, nil
					}
					require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(c.commit(client, 1)))
					require.Greater(t, tryCount.Load(), int64(1))
				})
			})
		}
	}
}

// The catalog answers a repeated commit with its result or, at random, with a refusal, as after its lease has expired.
func TestOutcomesAreTrueUnderRandomFaults(t *testing.T) {
	var successCount, refusalCount, unknownCount atomic.Int64
	for seed := range uint64(10) {
		runCluster(t, 3, func(t *testing.T, c *cluster) {
			random, isApplied := rand.New(rand.NewPCG(seed, 0)), map[uint64]bool{}
			c.serveCommit = func(_ context.Context, request *protocol.CommitRequest) (_ *protocol.CommitResult, err error) {
				c.update(func() {
					if random.IntN(3) == 0 {
						err = errcode.LeaseExpired
					} else {
						isApplied[request.Attempt.Transaction] = true
					}
				})
				time.Sleep(50 * time.Millisecond)
				return nil, err
			}
			var results, stop = new(sync.Map), new(atomic.Bool)
			var writers sync.WaitGroup
			for index := range uint64(10) {
				client := c.newClient("artist")
				writers.Go(func() {
					for transaction := index << 32; !stop.Load(); transaction++ {
						results.Store(transaction, c.commit(client, transaction))
					}
				})
			}
			c.injectRandomFaults(rand.New(rand.NewPCG(seed, 1)))
			stop.Store(true)
			writers.Wait()
			time.Sleep(time.Minute)
			for transaction, result := range results.Range {
				switch err, _ := result.(error); {
				case err == nil:
					successCount.Add(1)
					require.True(t, isApplied[transaction.(uint64)], "seed=%d", seed)
				case errors.Is(err, errcode.OutcomeUnknown):
					unknownCount.Add(1)
				default:
					refusalCount.Add(1)
					require.False(t, isApplied[transaction.(uint64)], "seed=%d error=%v", seed, err)
				}
			}
		})
	}
	require.Positive(t, min(successCount.Load(), refusalCount.Load(), unknownCount.Load()))
}

func (c *cluster) injectRandomFaults(random *rand.Rand) {
	for range 12 {
		proxyName, leader := fmt.Sprint("proxy-", 1+random.IntN(3)), replicaAddresses[random.IntN(len(replicaAddresses))]
		duration := time.Duration(random.Int64N(int64(4 * time.Second)))
		switch random.IntN(4) {
		case 0:
			c.killNode(proxyName)
			time.Sleep(duration)
			c.startProxy(proxyName)
		case 1:
			c.pauseNode(proxyName)
			time.Sleep(duration)
		case 2:
			c.setLeader("")
			c.killNode(leader)
			time.Sleep(duration)
			c.startReplica(leader)
		default:
			c.cutLinks(func(source, _ string) bool { return source == leader })
			time.Sleep(duration)
		}
		c.cutLinks(nil)
		c.setLeader(leader)
		time.Sleep(duration / 4)
	}
}

func TestClientLeavesAProxyThatFails(t *testing.T) {
	for name, fault := range map[string]struct {
		inject   func(c *cluster, proxyAddress string)
		maxDelay time.Duration
	}{
		"killed": {(*cluster).killNode, 20 * time.Millisecond},
		"paused": {(*cluster).pauseNode, 1100 * time.Millisecond},
		"cut off from the catalog": {func(c *cluster, proxyAddress string) {
			c.cutLinks(func(source, destination string) bool {
				return source == proxyAddress && strings.HasPrefix(destination, "catalog")
			})
		}, 6500 * time.Millisecond}, // The commit waits for the timeout of the proxy's connection to the leader.
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *cluster) {
				client := c.newClient("artist")
				require.NoError(t, c.commit(client, 1))
				preferred := client.GetProxy()
				fault.inject(c, preferred)
				start := time.Now()
				require.NoError(t, c.commit(client, 2))
				require.Less(t, time.Since(start), fault.maxDelay)
				require.NotContains(t, []string{"", preferred}, client.GetProxy())
			})
		})
	}
}

func TestClientLeavesAProxyThatFailsOneMethod(t *testing.T) {
	for _, faultyCount := range []int{1, 2} {
		runCluster(t, 2, func(t *testing.T, c *cluster) {
			client := c.newClient("artist")
			preferred := client.WaitForProxy(t.Context())
			c.update(func() {
				c.failsLookups = func(address string) bool { return address == preferred || faultyCount == 2 }
			})
			_, err := c.lookUp(client, "/")
			require.NoError(t, err)
			require.Equal(t, 2, c.takeCallCount(protocol.Lookup.Descriptor, "proxy-1", "proxy-2"))
			require.Equal(t, 1, c.takeCallCount(protocol.Lookup.Descriptor, replicaAddresses...))
		})
	}
}

func TestClientWorksWithoutProxiesUntilOneReturns(t *testing.T) {
	for name, inject := range map[string]func(*cluster){
		"killed": func(c *cluster) {
			c.killNode("proxy-1")
			c.killNode("proxy-2")
		},
		"silent": func(c *cluster) {
			c.cutLinks(func(_, destination string) bool { return strings.HasPrefix(destination, "proxy") })
		},
		"cut off from the catalog": func(c *cluster) {
			c.cutLinks(func(source, destination string) bool {
				return strings.HasPrefix(source, "proxy") && strings.HasPrefix(destination, "catalog")
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *cluster) {
				client := c.newClient("artist")
				require.NoError(t, c.commit(client, 1))
				inject(c)
				start := time.Now()
				require.NoError(t, c.commit(client, 2))
				require.Less(t, time.Since(start), 10*time.Second)
				require.Empty(t, client.GetProxy())

				c.cutLinks(nil)
				c.killNode("proxy-2")
				c.startProxy("proxy-2")
				for range 5 {
					time.Sleep(time.Second)
					require.NoError(t, c.commit(client, 3))
				}
				require.NotEmpty(t, client.GetProxy())
			})
		})
	}
}

func TestNewClientsNeedLittleTimeWhileEveryProxyIsSilent(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *cluster) {
		saved := c.newClient("artist").ListProxies()
		c.cutLinks(func(_, destination string) bool { return strings.HasPrefix(destination, "proxy") })
		for _, maxDelay := range []time.Duration{600 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond} {
			client, start := c.newClientWith("artist", saved, 2*time.Second), time.Now()
			require.NoError(t, c.commit(client, 1))
			require.Less(t, time.Since(start), maxDelay)
			time.Sleep(10 * time.Second)
			saved = client.ListProxies()
		}
	})
}

func TestIdleClientsCostTheCatalogNothingAndLearnOfANewProxy(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *cluster) {
		const clientCount = 900
		var clients []*catalogclient.Client
		for range clientCount {
			clients = append(clients, c.newClient("artist"))
		}
		time.Sleep(time.Minute)
		// Each proxy has two watches, whose long polls last at least 2 s.
		require.LessOrEqual(t, c.takeCallCount(protocol.Watch.Descriptor, replicaAddresses...), 2*2*32)

		c.addProxy("proxy-3")
		time.Sleep(time.Second)
		clientCounts := map[string]int{}
		for _, client := range clients {
			clientCounts[client.GetProxy()]++
		}
		// The tolerance is seven standard deviations.
		require.InDeltaMapValues(t, map[string]int{"proxy-1": 300, "proxy-2": 300, "proxy-3": 300}, clientCounts, 100)
	})
}
