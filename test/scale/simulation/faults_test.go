package simulation

import (
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

// faults do not end by themselves. Each returns the number of servers that the leader must then report as down.
var faults = map[string]func(*cluster) (downCount int){
	"kill-leader":      func(c *cluster) int { return killHosts(c.requireLeader()) },
	"cut-off-leader":   func(c *cluster) int { return cutOffHosts(c.requireLeader()) },
	"kill-follower":    func(c *cluster) int { return killHosts(c.findFollower()) },
	"cut-off-follower": func(c *cluster) int { return cutOffHosts(c.findFollower()) },
	"kill-proxies":     func(c *cluster) int { return killHosts(c.proxies[:len(c.proxies)/4]...) },
	"kill-all-proxies": func(c *cluster) int { return killHosts(c.proxies...) },
	"cut-off-rack":     func(c *cluster) int { return cutOffHosts(c.racks[formatRack(0)]...) },
}

func (c *cluster) requireLeader() *host {
	leader, _ := c.findLeader()
	require.NotNil(c.t, leader)
	return leader.host
}

func (c *cluster) findFollower() *host {
	if first := c.catalogs[0].host; first != c.requireLeader() {
		return first
	}
	return c.catalogs[1].host
}

// killHosts resets the hosts' connections.
func killHosts(hosts ...*host) int {
	for _, killed := range hosts {
		killed.killProcess()
	}
	return countServers(hosts)
}

// cutOffHosts makes the hosts silent, as a pause does.
func cutOffHosts(hosts ...*host) int {
	for _, silenced := range hosts {
		silenced.isCutOff.Store(true)
	}
	return countServers(hosts)
}

func (c *cluster) reconnectRack() {
	for _, reconnected := range c.racks[formatRack(0)] {
		reconnected.isCutOff.Store(false)
	}
}

// cutPower silences every replica, proxy and block server. restorePower starts them on what they had synced.
func (c *cluster) cutPower() (restorePower func()) {
	hosts := slices.Concat(slices.Collect(maps.Values(c.racks))...)
	for _, catalog := range c.catalogs {
		hosts = append(hosts, catalog.host)
	}
	cutOffHosts(hosts...)
	for _, catalog := range c.catalogs {
		catalog.disk = catalog.disk.Crash(nil)
		require.NoError(c.t, catalog.disk.RemoveAll(markerDirectory))
	}
	for _, server := range c.servers {
		server.disk = server.disk.Crash(nil)
	}
	for _, stopped := range hosts {
		stopped.stopProcess()
	}
	return func() {
		clear(c.racks)
		for index, catalog := range c.catalogs {
			c.catalogs[index] = c.startCatalog(catalog.name, catalog.disk, nil)
		}
		for index := range c.proxies {
			c.proxies[index] = c.startProxy(index)
		}
		for index, server := range c.servers {
			c.servers[index] = c.startBlockServer(index, server.disk)
		}
	}
}

func countServers(hosts []*host) (count int) {
	for _, counted := range hosts {
		if !strings.HasPrefix(counted.name, "proxy-") {
			count++
		}
	}
	return count
}
