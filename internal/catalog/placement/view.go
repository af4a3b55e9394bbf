package placement

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// serversPerInterval bounds the periodic calls of one kind between the leader and the block servers: in a larger
// cluster, each server's are less frequent than the heartbeat interval.
const serversPerInterval = 100

// serverLists are replaced and never modified. downServers and faultyServers have sorted names.
type serverLists struct {
	downServers, faultyServers, downAddresses, relayAddresses []string
	// downStores is ServerHeartbeatResponse.DownStores.
	downStores []uint64
}

func (l serverLists) equals(other serverLists) bool {
	return slices.Equal(l.downServers, other.downServers) && slices.Equal(l.faultyServers, other.faultyServers) &&
		slices.Equal(l.downAddresses, other.downAddresses) && slices.Equal(l.relayAddresses, other.relayAddresses) &&
		slices.Equal(l.downStores, other.downStores)
}

// view is what a heartbeat's response tells every server alike.
type view struct {
	// version is random and nonzero, so that two leaders' versions differ.
	version uint64
	serverLists
	settings settings.Settings
	level    feature.Level
	interval time.Duration
	repair   repairControl
}

// updateView returns the current view, whose version changes with its content. It requires the mutex.
func (s *Service) updateView(reader state.Reader) *view {
	level, current := state.GetLevel(reader), &s.view
	if !current.equals(s.detector.serverLists) || current.settings != s.settings || current.level != level ||
		current.interval != s.detector.interval || current.repair != s.clusterMap.repairControl {
		*current = view{
			s.options.Scheduler.Uint64() | 1, s.detector.serverLists, s.settings, level, s.detector.interval,
			s.clusterMap.repairControl,
		}
	}
	return current
}

// getPacedInterval returns the heartbeat interval, lengthened for a cluster of more than serversPerInterval servers.
func (s *Service) getPacedInterval() time.Duration {
	return s.detector.interval * time.Duration(max(len(s.clusterMap.servers), serversPerInterval)) / serversPerInterval
}
