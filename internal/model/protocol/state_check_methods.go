package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods by which the leader compares its state with that of the other catalog replicas.
// Each answers from its own state.
var (
	// HashState returns errcode.Unavailable unless the replica holds a checkpoint at the index.
	HashState = rpc.NewMethod[StateRange, StateHash](165,
		"HashState", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
	HashGCInput = rpc.NewMethod[GCInput, StateHash](166,
		"HashGCInput", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
	// ReportDivergence tells a replica that a majority has another hash for the range.
	ReportDivergence = rpc.NewMethod[StateRange, Empty](168,
		"ReportDivergence", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
	// ReportAgreement tells a replica with an unconfirmed copy that a range of it is confirmed.
	ReportAgreement = rpc.NewMethod[AgreedRange, Empty](169,
		"ReportAgreement", rpc.RoleServer, rpc.KindCatalog)
)
