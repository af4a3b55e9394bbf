package transport

import (
	"fmt"
	"net"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// addressCheckInterval is how long a connection in use may be silent before its local address is checked.
	addressCheckInterval = time.Second
	// maxAddressCheckCount random connections are checked per interval. Overload silences all of them at once, and each
	// check opens a socket.
	maxAddressCheckCount = 2
)

// getSilentAddress returns the local address of a TCP connection that has received nothing recently, or nil.
func (c *connection) getSilentAddress() net.IP {
	socket := c.socket.Load()
	if socket == nil || c.lifetime.Err() != nil ||
		sched.System.Now()-time.Duration(socket.lastReadAt.Load()) < addressCheckInterval {
		return nil
	}
	if local, isTCP := socket.LocalAddr().(*net.TCPAddr); isTCP {
		return local.IP
	}
	return nil
}

// failMovedConnections ends the silent connections from an address that the machine no longer uses, as after docking or
// joining a VPN. TCP would time out on each in turn. It requires the mutex.
func (c *Client) failMovedConnections(isCurrent func(local net.IP, remote net.Addr) bool) {
	checkCount := 0
	for _, checked := range c.connections {
		if checked.userCount == 0 {
			continue
		}
		local := checked.getSilentAddress()
		if local == nil {
			continue
		}
		if checkCount++; checkCount > maxAddressCheckCount {
			return
		}
		if isCurrent(local, checked.socket.Load().RemoteAddr()) {
			continue
		}
		for _, pooled := range c.connections {
			if local.Equal(pooled.getSilentAddress()) {
				pooled.fail(fmt.Errorf("the local address is no longer %s", local))
			}
		}
	}
}

// isSourceAddress returns false if a new connection to remote would have another address than local.
func isSourceAddress(local net.IP, remote net.Addr) bool {
	// Connecting a UDP socket looks up the route, and sends nothing.
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(remote.(*net.TCPAddr).AddrPort()))
	if err != nil {
		return true
	}
	defer socket.Close()
	return local.IsLoopback() || local.Equal(socket.LocalAddr().(*net.UDPAddr).IP)
}
