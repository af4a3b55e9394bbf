package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the catalog leader for advisory locks.
var (
	ReportLocks = rpc.NewMethod[ReportLocksRequest, ReportLocksResponse](190, "ReportLocks", rpc.RoleUser)
	SetLocks    = rpc.NewMethod[SetLocksRequest, SetLocksResponse](191, "SetLocks", rpc.RoleUser)
	TestLock    = rpc.NewMethod[TestLockRequest, TestLockResponse](192, "TestLock", rpc.RoleUser)
	// ListLocks returns one page of the locks on the readable files at or below a path.
	ListLocks = rpc.NewMethod[ListRequest, ListLocksResponse](193, "ListLocks", rpc.RoleUser)
	ReadClock = rpc.NewMethod[Empty, ClockReading](194, "ReadClock", rpc.RoleUser)
)
