package simulation

import (
	"strings"

	"github.com/stretchr/testify/require"
)

// faults never end. Each returns the number of servers that the leader must then report as down.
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
		killed.kill()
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

func countServers(hosts []*host) (count int) {
	for _, counted := range hosts {
		if !strings.HasPrefix(counted.name, "proxy-") {
			count++
		}
	}
	return count
}
