package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the catalog leader that change snapshots. Each closes a transaction, and has the outcomes of Commit (R7).
var (
	CreateSnapshot = rpc.NewMethod[CreateSnapshotRequest, CommitResult](410, "CreateSnapshot", rpc.RoleUser)
	RemoveSnapshot = rpc.NewMethod[RemoveSnapshotRequest, CommitResult](411, "RemoveSnapshot", rpc.RoleUser)
	// ScheduleSnapshots sets, replaces or removes the schedule of a path.
	ScheduleSnapshots = rpc.NewMethod[ScheduleSnapshotsRequest, CommitResult](412, "ScheduleSnapshots", rpc.RoleUser)
)

// ListHeldVersions is ListVersions for the versions that only snapshots keep, each at its last path. The caller
// must be able to read everything below the path. Unless it is an administrator, a root has only its family.
var ListHeldVersions = rpc.NewMethod[ListRequest, ListResponse](417, "ListHeldVersions", rpc.RoleUser)

// Methods that read the past, which every catalog replica serves.
var (
	ListSnapshots = rpc.NewMethod[ListSnapshotsRequest, SnapshotPage](413, "ListSnapshots", rpc.RoleUser)
	// OpenView returns the View that Lookup, ListDirectory, CloneDirectory and DiffTrees accept.
	OpenView  = rpc.NewMethod[OpenViewRequest, OpenViewResponse](415, "OpenView", rpc.RoleUser)
	DiffTrees = rpc.NewMethod[DiffTreesRequest, DifferencePage](416, "DiffTrees", rpc.RoleUser)
	// ListSnapshotSchedules returns the schedules at and below the request's path.
	ListSnapshotSchedules = rpc.NewMethod[ListSnapshotsRequest, SnapshotSchedulePage](
		414, "ListSnapshotSchedules", rpc.RoleUser)
)
