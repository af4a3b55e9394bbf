package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// CheckNode is the catalog leader's periodic test of every node. Request and response have padding as their payload.
var CheckNode = rpc.NewMethod[CheckNodeRequest, CheckNodeResponse](250,
	"CheckNode", rpc.RoleServer, rpc.KindCatalog)
