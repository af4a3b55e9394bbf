package proxy_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	lookupRate     = 1000
	barrierLatency = 8 * time.Millisecond
)

// runLookups returns the sorted latencies of an open loop at lookupRate.
func (c *cluster) runLookups(client *catalogclient.Client, duration time.Duration) []time.Duration {
	latencies := make([]time.Duration, duration*lookupRate/time.Second)
	var calls sync.WaitGroup
	for index := range latencies {
		calls.Go(func() {
			start := time.Now()
			_, err := c.lookUp(client, fmt.Sprint("/", index))
			assert.NoError(c.t, err)
			latencies[index] = time.Since(start)
		})
		time.Sleep(time.Second / lookupRate)
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// For two seconds, reads take 400 ms at the faulty replicas, or are refused there, or are never answered.
func TestReadsLeaveAFaultyFollowerAndReturn(t *testing.T) {
	for name, fault := range map[string]func() error{
		"lagging":  func() error { time.Sleep(400 * time.Millisecond); return nil },
		"refusing": func() error { return errcode.NotLeader },
		"silent":   func() error { time.Sleep(20 * time.Second); return nil },
	} {
		for _, faulty := range [][]string{{"catalog-2"}, {"catalog-2", "catalog-3"}} {
			t.Run(fmt.Sprint(name, faulty), func(t *testing.T) {
				runCluster(t, 1, func(t *testing.T, c *cluster) {
					origin := time.Now()
					c.passReadBarrier = func(address string) error {
						if elapsed := time.Since(origin); slices.Contains(faulty, address) &&
							elapsed >= time.Second && elapsed < 3*time.Second {
							return fault()
						}
						time.Sleep(barrierLatency)
						return nil
					}
					client := c.newClient("artist")
					require.Less(t, slices.Max(c.runLookups(client, 5*time.Second)), 80*time.Millisecond)
					c.takeCallCount(protocol.Lookup.Descriptor, replicaAddresses...)
					c.runLookups(client, time.Second)
					require.Equal(t, lookupRate, c.takeCallCount(protocol.Lookup.Descriptor, "catalog-2"))
				})
			})
		}
	}
}

// Each follower's applier stalls for 100 ms in about a fifth of such periods, as on a host with stolen CPU time.
func TestStallsOfFollowersStayOutOfTheTail(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const period, duration = 100 * time.Millisecond, 20 * time.Second
		origin := time.Now()
		c.passReadBarrier = func(address string) error {
			time.Sleep(barrierLatency)
			elapsed, replicaIndex := time.Since(origin), slices.Index(replicaAddresses, address)
			if replicaIndex > 0 && rand.New(rand.NewPCG(uint64(elapsed/period), uint64(replicaIndex))).IntN(5) == 0 {
				time.Sleep(period - elapsed%period)
			}
			return nil
		}
		latencies := c.runLookups(c.newClient("artist"), duration)
		lookupCount := c.takeCallCount(protocol.Lookup.Descriptor, replicaAddresses...)
		t.Logf("p90=%s p99=%s max=%s lookups=%d probes=%d", latencies[len(latencies)*9/10], latencies[len(latencies)*99/100],
			slices.Max(latencies), lookupCount, c.takeCallCount(protocol.GetRoutes.Descriptor, replicaAddresses...))
		require.Less(t, latencies[len(latencies)*99/100], 60*time.Millisecond)
		require.Less(t, lookupCount, len(latencies)*11/10)
	})
}

// Both followers stall for 200 ms in every second.
func TestReadsLeaveTheLeaderSoonAfterEachStall(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const stallDuration, seconds = 200 * time.Millisecond, 10
		origin := time.Now()
		c.passReadBarrier = func(address string) error {
			if address != "catalog-1" {
				time.Sleep(stallDuration - time.Since(origin)%time.Second)
			}
			time.Sleep(barrierLatency)
			return nil
		}
		c.runLookups(c.newClient("artist"), seconds*time.Second)
		require.Less(t, c.takeCallCount(protocol.Lookup.Descriptor, "catalog-1"), seconds*lookupRate/2)
	})
}

func TestUniformlySlowReplicasGetFewProbes(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const seconds = 4
		c.passReadBarrier = func(string) error {
			time.Sleep(50 * time.Millisecond)
			return nil
		}
		c.runLookups(c.newClient("artist"), seconds*time.Second)
		require.Equal(t, seconds*lookupRate, c.takeCallCount(protocol.Lookup.Descriptor, replicaAddresses...))
		require.LessOrEqual(t, c.takeCallCount(protocol.GetRoutes.Descriptor, replicaAddresses...),
			seconds*5*len(replicaAddresses))
	})
}

func TestReadThatIsSlowEverywhereIsNotRepeatedForLong(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		const executionTime = 2 * time.Second
		c.passReadBarrier = func(string) error {
			time.Sleep(barrierLatency)
			return nil
		}
		c.serveLookup = func(_ context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			if request.Path == "/slow" {
				time.Sleep(executionTime)
			}
			return nil, nil
		}
		client := c.newClient("artist")
		c.runLookups(client, time.Second)
		start := time.Now()
		_, err := c.lookUp(client, "/slow")
		require.NoError(t, err)
		require.Less(t, time.Since(start), executionTime+100*time.Millisecond)
	})
}

// Its probes pass, so only the reads show the fault.
func TestReadsLeaveAFollowerThatFailsOneMethod(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, c *cluster) {
		c.serveLookup = func(ctx context.Context, _ *protocol.LookupRequest) (*protocol.LookupResponse, error) {
			if time.Sleep(barrierLatency); ctx.Value(replicaKey{}) == "catalog-2" {
				return nil, errcode.Internal
			}
			return nil, nil
		}
		c.runLookups(c.newClient("artist"), 5*time.Second)
		require.Less(t, c.takeCallCount(protocol.Lookup.Descriptor, "catalog-2"), lookupRate/5)
	})
}
