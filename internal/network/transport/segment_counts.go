package transport

import "golang.org/x/sys/unix"

// CountSegments returns how many TCP segments with data the current connection to address has sent, and how many of
// those replaced a lost one. A busy receiver acknowledges late, and reports those retransmissions as duplicates.
func (c *Client) CountSegments(address string) (sentCount, retransmittedCount uint32) {
	c.mutex.Lock()
	pooled := c.connections[address]
	c.mutex.Unlock()
	if pooled == nil || pooled.socket.Load() == nil {
		return 0, 0
	}
	info := pooled.socket.Load().readTCPInfo()
	return info.Data_segs_out, info.Total_retrans - info.Dsack_dups
}

// readTCPInfo returns zeros for a closed socket.
func (s *rawSocket) readTCPInfo() (info unix.TCPInfo) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}
