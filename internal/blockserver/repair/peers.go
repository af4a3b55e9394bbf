package repair

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// downPeers has the sorted names of the servers that are down, and the stores that are down on the other servers.
type downPeers struct {
	servers []string
	stores  []uint64
	// faultyServers count as down, and may still answer some calls.
	faultyServers []string
}

func (d downPeers) equals(other downPeers) bool {
	return slices.Equal(d.servers, other.servers) && slices.Equal(d.stores, other.stores) &&
		slices.Equal(d.faultyServers, other.faultyServers)
}

func (d downPeers) isFaulty(peer *protocol.PartitionAssignment_Peer) bool {
	_, isFaulty := slices.BinarySearch(d.faultyServers, peer.Server)
	return isFaulty
}

func (d downPeers) contains(peer *protocol.PartitionAssignment_Peer) bool {
	_, isServerDown := slices.BinarySearch(d.servers, peer.Server)
	_, isStoreDown := slices.BinarySearch(d.stores, peer.Store)
	return isServerDown || isStoreDown || d.isFaulty(peer)
}

// ListRelays returns the addresses that the catalog has listed, or else those of the peers that are up.
func (s *Service) ListRelays() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.relayAddresses) > 0 {
		return s.relayAddresses
	}
	return s.peerAddresses
}

func (h *heartbeatLoop) updatePeerAddresses() {
	var addresses []string
	for _, assignment := range h.assignments {
		for _, peer := range assignment.Peers {
			if peer.IsMember && !h.down.contains(peer) {
				addresses = append(addresses, peer.Address)
			}
		}
	}
	slices.Sort(addresses)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.peerAddresses = slices.Compact(addresses)
}
