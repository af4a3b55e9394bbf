package blockio

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// After a restart of many nodes or clients, handshakes and the backlog can take more CPU time than the load itself.
// While handshakes are slow, each of many clients therefore opens only the connections that it cannot do without.

const (
	maxUnpacedSuspectCount    = 6
	minRecoveryHandshakeDelay = 50 * time.Millisecond
	// For reconnectionPeriod after an outage, all clients together send about one probe per probeGapPerClient.
	reconnectionPeriod = 5 * time.Minute
	probeGapPerClient  = 20 * time.Millisecond
)

// HandshakeMeter is an rpc.Caller that measures its handshakes.
type HandshakeMeter interface {
	ConnectionPool
	// GetHandshakeDelay returns how long load has lately delayed new connections, or 0 if that is negligible.
	GetHandshakeDelay() time.Duration
}

// getHandshakeDelay is positive throughout a recovery, in which handshakes are fast only while few are made.
func (c *Client) getHandshakeDelay() time.Duration {
	if _, ok := c.caller.(HandshakeMeter); ok && c.backlog.hadOutageWithin(recoveryPeriod, c.scheduler.Now()) {
		return max(c.measureHandshakeDelay(), minRecoveryHandshakeDelay)
	}
	return c.measureHandshakeDelay()
}

func (c *Client) measureHandshakeDelay() time.Duration {
	if meter, ok := c.caller.(HandshakeMeter); ok && c.isPaced() {
		return meter.GetHandshakeDelay()
	}
	return 0
}

// needsSlowHandshake reports whether a request to address would open a connection while handshakes are slow.
func (c *Client) needsSlowHandshake(address string) bool {
	return c.getHandshakeDelay() > 0 && !c.caller.(HandshakeMeter).IsConnected(address)
}

// allowsProbe lets a paced client send one probe per probeInterval in all while it suspects many servers.
func (c *Client) allowsProbe(address string, suspectCount int, timeSinceProbe time.Duration) bool {
	gap := probeInterval
	if c.backlog.hadOutageWithin(reconnectionPeriod, c.scheduler.Now()) {
		gap = max(gap, time.Duration(c.routes.catalog.GetClientCount())*probeGapPerClient)
	}
	return !c.isPaced() ||
		!c.needsSlowHandshake(address) && (suspectCount <= maxUnpacedSuspectCount || timeSinceProbe >= gap)
}

func (c *Client) countSlowHandshakes(replicas ...*protocol.Replica) (count int) {
	for _, replica := range replicas {
		if c.needsSlowHandshake(replica.Address) {
			count++
		}
	}
	return count
}
