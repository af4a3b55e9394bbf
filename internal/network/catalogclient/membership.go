package catalogclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// Polls of the membership are membershipPollInterval apart, plus membershipDelayPerClient for each client.
	membershipPollInterval   = 500 * time.Millisecond
	membershipDelayPerClient = 3 * time.Millisecond
	membershipPollTimeout    = 2 * time.Second
)

// addressList holds the addresses of the replicas. It is never empty.
type addressList struct{ current atomic.Pointer[[]string] }

func (l *addressList) getAddresses() []string { return *l.current.Load() }

func (l *addressList) setAddresses(addresses []string) { l.current.Store(&addresses) }

// ListAddresses returns the addresses of the replicas, which the caller must not modify.
func (c *Client) ListAddresses() []string { return c.replicas.getAddresses() }

// AddAddress adds the address of a replica, until the leader's list of members replaces it.
func (c *Client) AddAddress(address string) {
	if addresses := c.ListAddresses(); !slices.Contains(addresses, address) {
		c.replicas.setAddresses(append(slices.Clip(addresses), address))
	}
}

// FollowMembership replaces the addresses given to New, and the proxies, with the catalog's, until ctx ends. It does so
// while the Client is idle too, because every replica that it knows may be replaced between two requests. While no node
// serves protocol.MembershipTopic, it polls, at least every maxInterval.
func (c *Client) FollowMembership(ctx context.Context, maxInterval time.Duration) {
	initial, leader, nextDiscovery := c.ListAddresses(), "", c.scheduler.Now()
	for {
		c.watchMembership(ctx)
		interval := membershipPollInterval + time.Duration(c.clientCount.Load())*membershipDelayPerClient
		if sched.Sleep(ctx, c.scheduler, min(interval, maxInterval)) != nil {
			return
		}
		// A restored catalog may have the initial addresses again.
		leader = c.findLeader(ctx, slices.Concat([]string{leader, c.leader.getAddress()}, c.ListAddresses(), initial))
		if leader == "" && c.scheduler.Now() >= nextDiscovery {
			leader = c.findLeader(ctx, c.discoverReplicas(ctx))
			nextDiscovery = c.scheduler.Now() + pollsPerDiscovery*interval
		}
		if leader != "" {
			c.leader.adoptHint(leader)
			c.membershipChanged.Notify()
			c.refreshBlockServers(ctx)
		}
	}
}

// WaitForMembership returns true once FollowMembership may have changed ListAddresses or ListProxies since the last
// call, and false when ctx ends. One goroutine calls it.
func (c *Client) WaitForMembership(ctx context.Context) bool {
	return c.scheduler.Wait(ctx, c.membershipChanged, sched.NoTimeout)
}

// watchMembership returns when ctx ends, every source may have failed, or one lacks the topic.
func (c *Client) watchMembership(ctx context.Context) {
	version, nextChangeTime := uint64(0), c.scheduler.Now()
	for failureCount := 0; failureCount <= len(c.ListAddresses()) && ctx.Err() == nil; {
		response, err := c.AwaitChange(ctx, protocol.MembershipTopic.TopicDescriptor, version)
		if err != nil {
			if failureCount++; isAnswer(err) {
				return
			}
			continue
		}
		var membership protocol.Membership
		if failureCount = 0; response.Version != version {
			if proto.Unmarshal(response.Value, &membership) != nil || len(membership.CatalogAddresses) == 0 {
				return
			}
			version = response.Version
			c.adoptMembership(&membership)
			// During an election, replicas may name each other as the leader, and each answer moves the watch.
			if c.scheduler.Now() < nextChangeTime {
				_ = sched.Sleep(ctx, c.scheduler, watchBackoff.DrawDelay(c.scheduler, 0)) // The loop tests ctx.
			}
			nextChangeTime = c.scheduler.Now() + watchBackoff.Initial
		} else {
			c.refreshBlockServers(ctx)
		}
	}
}

func (c *Client) adoptMembership(membership *protocol.Membership) {
	addresses := membership.CatalogAddresses
	// This client may reach the replicas only by other names than the ones that they use.
	if known := c.ListAddresses(); !slices.ContainsFunc(known, func(address string) bool {
		return slices.Contains(addresses, address)
	}) {
		addresses = slices.Concat(known, addresses)
	} else if slices.Contains(known, membership.LeaderAddress) {
		c.leader.adoptHint(membership.LeaderAddress)
	}
	c.replicas.setAddresses(addresses)
	if c.proxyName == "" {
		c.proxies.setProxies(membership.Proxies)
	} else if index := slices.IndexFunc(membership.Proxies, func(proxy *protocol.Proxy) bool {
		return proxy.Name == c.proxyName
	}); index >= 0 {
		// The followers get equal numbers of proxies.
		c.reads.setRank(index)
	}
	c.membershipChanged.Notify()
}

// findLeader polls candidates and the leaders that they name, once each, until one leads. It returns that one, if any.
func (c *Client) findLeader(ctx context.Context, candidates []string) string {
	isPolled := map[string]bool{"": true}
	for _, address := range candidates {
		for !isPolled[address] {
			isPolled[address] = true
			leader := c.pollMembership(ctx, address)
			if leader == address {
				return leader
			}
			address = leader
		}
	}
	return ""
}

// pollMembership returns the leader that the replica at address names, if any. It adopts only the leader's own list,
// because a removed replica keeps an outdated one.
func (c *Client) pollMembership(ctx context.Context, address string) (leader string) {
	ctx, cancel := c.scheduler.WithTimeout(rpc.WithoutProxies(ctx), membershipPollTimeout)
	defer cancel()
	list, _ := protocol.ListCatalogReplicas.Call(ctx, c.caller, address, &protocol.Empty{}) // A failure names no leader.
	var addresses []string
	for _, replica := range list.GetReplicas() {
		if replica.Role == "leader" {
			if list.IsFromLeader {
				// This client may reach the leader only by another name than the one that the replicas use.
				replica.Address = address
			}
			leader = replica.Address
		}
		addresses = append(addresses, replica.Address)
	}
	if list.GetIsFromLeader() && leader != "" {
		c.replicas.setAddresses(addresses)
	}
	return leader
}
