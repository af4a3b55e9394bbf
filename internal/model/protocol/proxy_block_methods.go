package protocol

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods of a standalone proxy, which it executes on the block servers on behalf of the caller.
var (
	// ProxyGet is GetBlock from whichever replica answers.
	ProxyGet = rpc.NewMethod[ProxyGetRequest, ProxyGetResponse](330, "ProxyGet", rpc.RoleUser)
	// WalkTree returns the nodes on paths of one tree, and the data at their ends.
	WalkTree = rpc.NewMethod[WalkTreeRequest, WalkTreeResponse](331, "WalkTree", rpc.RoleUser)
	// ProxyPut is PutBlocks on all members of a partition.
	ProxyPut = rpc.NewMethod[ProxyPutRequest, ProxyPutResponse](332, "ProxyPut", rpc.RoleUser)
)

const (
	// MaxProxyTimeout bounds the timeout of those requests.
	MaxProxyTimeout = 4 * time.Second
	// MaxWalkPathCount bounds WalkTreeRequest.Paths.
	MaxWalkPathCount = 64
)
