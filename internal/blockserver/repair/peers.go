package repair

import "slices"

// ListPeerAddresses returns the sorted addresses of the servers that are up and share a partition with this one.
func (s *Service) ListPeerAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peerAddresses
}

func (h *heartbeatLoop) updatePeerAddresses() {
	var addresses []string
	for _, assignment := range h.assignments {
		for _, peer := range assignment.Peers {
			if _, isDown := slices.BinarySearch(h.downServers, peer.Server); peer.IsMember && !isDown {
				addresses = append(addresses, peer.Address)
			}
		}
	}
	slices.Sort(addresses)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.peerAddresses = slices.Compact(addresses)
}
