package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// BlockServerRole is the NodeStatus.Role of a block server.
const BlockServerRole = "block-server"

// Methods of the catalog leader for maintenance and repair. All but GetRepairStatus need feature level 3.
var (
	// SetNodeLabels records the caller's own labels. Each node calls it once when it starts.
	SetNodeLabels = rpc.NewMethod[NodeLabels, Empty](465,
		"SetNodeLabels", rpc.RoleServer, rpc.KindCatalog, rpc.KindBlockServer, rpc.KindProxy)
	// SetMaintenance returns errcode.Conflict unless the nodes can stop, together with those already in maintenance.
	SetMaintenance  = rpc.NewMethod[SetMaintenanceRequest, SetMaintenanceResponse](466, "SetMaintenance", rpc.RoleAdmin)
	GetRepairStatus = rpc.NewMethod[Empty, RepairStatus](467, "GetRepairStatus", rpc.RoleAdmin)
	ConfigureRepair = rpc.NewMethod[RepairControl, Empty](468, "ConfigureRepair", rpc.RoleAdmin)
)
