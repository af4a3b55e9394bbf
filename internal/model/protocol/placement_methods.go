package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Placement methods of the catalog leader.
var (
	// SendServerHeartbeat reports a block server's state and returns the changes to its part of the cluster map.
	SendServerHeartbeat = rpc.NewMethod[ServerHeartbeatRequest, ServerHeartbeatResponse](60,
		"SendServerHeartbeat", rpc.RoleServer, rpc.KindBlockServer, rpc.KindRemoved, rpc.KindUnlisted)
	// GetInitialSweepState returns the sweep state with which the first members of a partition create their replicas.
	GetInitialSweepState = rpc.NewMethod[GetInitialSweepStateRequest, InitialSweepState](61,
		"GetInitialSweepState", rpc.RoleServer, rpc.KindBlockServer)
	// ListRoutes returns one page of the routes that changed after a map version.
	ListRoutes = rpc.NewMethod[ListRoutesRequest, ListRoutesResponse](62,
		"ListRoutes", rpc.RoleServer, rpc.KindBlockServer)
	ListServers    = rpc.NewMethod[Empty, ListServersResponse](63, "ListServers", rpc.RoleAdmin)
	SetServerState = rpc.NewMethod[SetServerStateRequest, Empty](64, "SetServerState", rpc.RoleAdmin)
)

// Repair methods of a block server.
var (
	// ListPartition returns one page of a partition replica's index.
	ListPartition = rpc.NewMethod[ListPartitionRequest, ListPartitionResponse](70,
		"ListPartition", rpc.RoleServer, rpc.KindBlockServer)
	// CopyBlocks reads blocks by index key, because a missing row has no digest to present to GetBlock.
	CopyBlocks = rpc.NewMethod[CopyBlocksRequest, CopyBlocksResponse](71,
		"CopyBlocks", rpc.RoleServer, rpc.KindBlockServer)
)
