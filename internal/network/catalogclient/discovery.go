package catalogclient

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A client that was suspended while every replica was replaced learns the new ones from the block servers.

const (
	maxAskedServerCount = 4
	// minAgreeingServerCount keeps one compromised block server from naming itself as the catalog.
	minAgreeingServerCount = 2
	// pollsPerDiscovery bounds the requests to block servers during an outage of the catalog.
	pollsPerDiscovery = 4
	// blockServerRefreshInterval is the age at which recorded servers are fetched again, as they may be replaced too.
	blockServerRefreshInterval = 10 * time.Minute
	blockServerRetryInterval   = 10 * time.Second
)

// TrackBlockServers makes FollowMembership fetch block servers whenever ObserveBlockServers has no recent ones.
func (c *Client) TrackBlockServers() { c.scheduleBlockServerRefresh(0) }

func (c *Client) scheduleBlockServerRefresh(delay time.Duration) {
	c.blockServerRefreshTime.Store(new(c.scheduler.Now() + delay))
}

// refreshBlockServers asks for the members of the first partitions, if a refresh is due.
func (c *Client) refreshBlockServers(ctx context.Context) {
	if refreshTime := c.blockServerRefreshTime.Load(); refreshTime == nil || c.scheduler.Now() < *refreshTime {
		return
	}
	c.scheduleBlockServerRefresh(blockServerRetryInterval)
	ctx, cancel := c.scheduler.WithTimeout(ctx, membershipPollTimeout)
	defer cancel()
	request := &protocol.GetRoutesRequest{Partitions: []uint32{1, 2, 3, 4}}
	response, _ := Call(ctx, c, protocol.GetRoutes, request) // A failure names no server.
	c.ObserveBlockServers(response.GetRoutes())
}

// ObserveBlockServers records some of the servers of routes, unless there are none.
func (c *Client) ObserveBlockServers(routes []*protocol.Route) {
	var addresses []string
	for _, route := range routes {
		for _, member := range route.Members {
			if len(addresses) < maxAskedServerCount && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	if len(addresses) > 0 {
		c.blockServers.Store(&addresses)
		c.scheduleBlockServerRefresh(blockServerRefreshInterval)
	}
}

// ServeKnownCatalogs serves protocol.ListKnownCatalogs.
func (c *Client) ServeKnownCatalogs(context.Context, *protocol.Empty) (*protocol.CatalogReplicaList, error) {
	list := &protocol.CatalogReplicaList{}
	for _, address := range c.ListAddresses() {
		list.Replicas = append(list.Replicas, &protocol.CatalogReplica{Address: address})
	}
	return list, nil
}

// discoverReplicas returns the unknown addresses on which enough block servers agree.
func (c *Client) discoverReplicas(ctx context.Context) (addresses []string) {
	servers := c.blockServers.Load()
	if servers == nil {
		return nil
	}
	serversByReplica := map[string][]string{}
	for _, server := range *servers {
		callContext, cancel := c.scheduler.WithTimeout(ctx, membershipPollTimeout)
		list, _ := protocol.ListKnownCatalogs.Call(callContext, c.caller, server, &protocol.Empty{}) // A failure names none.
		cancel()
		for _, replica := range list.GetReplicas() {
			agreeing := slices.Compact(append(serversByReplica[replica.Address], server))
			serversByReplica[replica.Address] = agreeing
			if len(agreeing) == minAgreeingServerCount && !slices.Contains(c.ListAddresses(), replica.Address) {
				addresses = append(addresses, replica.Address)
			}
		}
	}
	return addresses
}
