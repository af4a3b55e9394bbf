package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the catalog leader that change snapshots. Each closes a transaction, and has the outcomes of Commit (R7).
var (
	CreateSnapshot = rpc.NewMethod[CreateSnapshotRequest, CommitResult](410, "CreateSnapshot", rpc.RoleUser)
	RemoveSnapshot = rpc.NewMethod[RemoveSnapshotRequest, CommitResult](411, "RemoveSnapshot", rpc.RoleUser)
)

// Methods that read the past, which every catalog replica serves.
var (
	ListSnapshots = rpc.NewMethod[ListSnapshotsRequest, SnapshotPage](413, "ListSnapshots", rpc.RoleUser)
	// OpenView returns the View that Lookup, ListDirectory, CloneDirectory and DiffTrees accept.
	OpenView = rpc.NewMethod[OpenViewRequest, OpenViewResponse](415, "OpenView", rpc.RoleUser)
)
