package protocol

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods by which the leader follows the liveness of block servers, from feature level 3.
var (
	// SendKeepalive is a method of every proxy. It returns once the leader has answered, or after the liveness timeout.
	SendKeepalive = rpc.NewMethod[Keepalive, KeepaliveAnswer](350,
		"SendKeepalive", rpc.RoleServer, rpc.KindBlockServer, rpc.KindRemoved)
	// SendKeepaliveSummary is a method of the leader.
	SendKeepaliveSummary = rpc.NewMethod[KeepaliveSummary, KeepaliveSummaryResponse](351,
		"SendKeepaliveSummary", rpc.RoleServer, rpc.KindProxy, rpc.KindCatalog)
	// GetKeepalive is the leader's probe of a silent block server. It fails while the server sends no keepalives.
	GetKeepalive = rpc.NewMethod[Empty, Keepalive](352, "GetKeepalive", rpc.RoleServer, rpc.KindCatalog)
)

const (
	// DefaultHeartbeatInterval and missedHeartbeatLimit make status show a killed server within 2 s.
	DefaultHeartbeatInterval = 500 * time.Millisecond
	missedHeartbeatLimit     = 3
)

// ComputeLivenessTimeout returns for how long after a heartbeat or a keepalive the leader counts its sender as up.
func ComputeLivenessTimeout(heartbeatInterval time.Duration) time.Duration {
	return missedHeartbeatLimit * max(heartbeatInterval, DefaultHeartbeatInterval)
}
