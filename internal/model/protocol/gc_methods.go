package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Garbage collection methods of the catalog leader.
var (
	GetGCStatus = rpc.NewMethod[Empty, GCStatus](90, "GetGCStatus", rpc.RoleUser)
	ConfigureGC = rpc.NewMethod[ConfigureGCRequest, GCStatus](91, "ConfigureGC", rpc.RoleAdmin)
	RunGC       = rpc.NewMethod[RunGCRequest, RunGCResponse](92, "RunGC", rpc.RoleAdmin)
	PollGC      = rpc.NewMethod[PollGCRequest, PollGCResponse](93, "PollGC", rpc.RoleServer, rpc.KindBlockServer)
	// ScanShard returns errcode.Conflict unless the shard is still being marked (R8).
	ScanShard = rpc.NewMethod[ScanShardRequest, ScanShardResponse](94, "ScanShard", rpc.RoleServer, rpc.KindBlockServer)
	// GetSweepPlan returns errcode.NotFound for a cycle that can never be swept, and errcode.Conflict for one that
	// cannot be swept yet.
	GetSweepPlan = rpc.NewMethod[GetSweepPlanRequest, SweepPlan](95,
		"GetSweepPlan", rpc.RoleServer, rpc.KindBlockServer)
	// ListVersions pages through the current and retained versions of all files at or below a path, deleted ones
	// included, for `cowstore verify`.
	ListVersions = rpc.NewMethod[ListRequest, ListResponse](96, "ListVersions", rpc.RoleAdmin)
)

// Garbage collection methods of a block server.
var (
	// ReadNodes is GetBlock for a batch of tree nodes.
	ReadNodes = rpc.NewMethod[ReadNodesRequest, ReadNodesResponse](100,
		"ReadNodes", rpc.RoleServer, rpc.KindBlockServer)
	// DeliverChunk carries one chunk of a shard result as its payload. It is idempotent.
	DeliverChunk = rpc.NewMethod[Empty, Empty](101, "DeliverChunk", rpc.RoleServer, rpc.KindBlockServer)
)
