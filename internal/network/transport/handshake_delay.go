package transport

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A handshake is slow if it takes minHandshakeDelay more than roundTripsPerHandshake times the network's round trip.
	minHandshakeDelay      = 50 * time.Millisecond
	roundTripsPerHandshake = 2
	// handshakeDelayLifetime is how long a measurement holds without a later one.
	handshakeDelayLifetime = 10 * time.Second
)

// handshakeMeter detects that the processors of a client or of the servers are saturated, as after a restart of many
// nodes. It is safe for concurrent use.
type handshakeMeter struct {
	mutex sync.Mutex
	// delays are those of the last two servers, because one slow server says nothing about the others.
	delays      [2]time.Duration
	lastAddress string
	expiry      time.Time
}

func (m *handshakeMeter) recordHandshake(address string, roundTrip, handshakeTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if address != m.lastAddress {
		m.delays[0], m.lastAddress = m.delays[1], address
	}
	m.delays[1], m.expiry = handshakeTime-roundTripsPerHandshake*roundTrip, time.Now().Add(handshakeDelayLifetime)
}

// GetHandshakeDelay returns how long load has lately delayed new connections, or 0 if that is negligible.
func (c *Client) GetHandshakeDelay() time.Duration {
	m := &c.handshakes
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delay := min(m.delays[0], m.delays[1]); delay >= minHandshakeDelay && time.Now().Before(m.expiry) {
		return delay
	}
	return 0
}

// measureRoundTrip returns the kernel's estimate, which excludes the time that either process waits for a processor.
func (s *rawSocket) measureRoundTrip() (roundTrip time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) { // A closed socket has no estimate.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip
}
