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
	_ = pooled.socket.Load().raw.Control(func(descriptor uintptr) { // A closed socket has no counts.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sentCount, retransmittedCount = info.Data_segs_out, info.Total_retrans-info.Dsack_dups
		}
	})
	return sentCount, retransmittedCount
}
