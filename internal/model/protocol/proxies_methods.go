package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// ProxyRole is the NodeStatus.Role of a standalone proxy.
const ProxyRole = "proxy"

// IsProxy reports whether the node is a standalone proxy.
func (n *NodeStatus) IsProxy() bool { return n.Role == ProxyRole }

// Methods of the catalog leader for the registry of standalone proxies.
var (
	// RegisterProxy records the caller's address and rack. It logs nothing if they are unchanged.
	RegisterProxy = rpc.NewMethod[Proxy, Empty](320, "RegisterProxy", rpc.RoleServer, rpc.KindProxy)
	ListProxies   = rpc.NewMethod[Empty, ProxyList](321, "ListProxies", rpc.RoleUser, rpc.KindUnlisted)
	// RemoveProxy is idempotent.
	RemoveProxy = rpc.NewMethod[RemoveProxyRequest, Empty](322, "RemoveProxy", rpc.RoleAdmin)
)
