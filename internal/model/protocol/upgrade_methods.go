package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of rolling upgrades.
var (
	// GetNodeProgram is answered by every node about itself.
	GetNodeProgram = rpc.NewMethod[Empty, ProgramStatus](170,
		"GetNodeProgram", rpc.RoleAdmin, rpc.KindCatalog, rpc.KindUnlisted)
	// GetUpgradeStatus asks the leader for the release of every node and of every client that holds a lease.
	GetUpgradeStatus = rpc.NewMethod[Empty, UpgradeStatus](171, "GetUpgradeStatus", rpc.RoleAdmin)
	// FinalizeUpgrade raises the feature level to the leader's, or fails with errcode.Conflict. It is idempotent.
	FinalizeUpgrade = rpc.NewMethod[FinalizeUpgradeRequest, Empty](172, "FinalizeUpgrade", rpc.RoleAdmin)
)
