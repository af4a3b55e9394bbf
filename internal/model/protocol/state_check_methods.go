package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods by which the leader compares its state with that of the other catalog replicas.
// Each answers from its own state.
var (
	// HashState returns errcode.Unavailable unless the replica holds a checkpoint at the index.
	HashState   = rpc.NewMethod[StateRange, StateHash](165, "HashState", rpc.RoleServer)
	HashGCInput = rpc.NewMethod[GCInput, StateHash](166, "HashGCInput", rpc.RoleServer)
	// ReportDivergence tells a replica that a majority has another hash for the range.
	ReportDivergence = rpc.NewMethod[StateRange, Empty](168, "ReportDivergence", rpc.RoleServer)
)
