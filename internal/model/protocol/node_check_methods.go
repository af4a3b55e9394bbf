package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// CheckNode is the catalog leader's periodic test of every node. Request and response have padding as their payload.
var CheckNode = rpc.NewMethod[CheckNodeRequest, CheckNodeResponse](250,
	"CheckNode", rpc.RoleServer, rpc.KindCatalog)

// ReportUnreachable tells the leader that a client's calls to a node keep failing. It can raise only a warning.
var ReportUnreachable = rpc.NewMethod[ReportUnreachableRequest, Empty](251, "ReportUnreachable", rpc.RoleUser)

// GetLeaderTime asks a node what the clock of the last catalog leader shows now. The time is 0 if it does not know.
var GetLeaderTime = rpc.NewMethod[Empty, ClockReading](252,
	"GetLeaderTime", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
