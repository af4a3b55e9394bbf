package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods by which the catalog leader has a follower read and write tree nodes. Neither uses the follower's state.
var (
	FoldPatches = rpc.NewMethod[FoldRequest, FoldResponse](225, "FoldPatches", rpc.RoleServer, rpc.KindCatalog)
	// VerifyTree fails with errcode.Corrupt if a node that the root adds to the base is missing or malformed.
	VerifyTree = rpc.NewMethod[VerifyTreeRequest, Empty](226, "VerifyTree", rpc.RoleServer, rpc.KindCatalog)
)

// AwaitVerification starts the verification of its tree that the commit of a write would need, if any, and waits for it
// for up to a second. That commit then finds the result, and does not wait within its own timeout.
var AwaitVerification = rpc.NewMethod[WriteFile, VerificationStatus](227, "AwaitVerification", rpc.RoleUser)
