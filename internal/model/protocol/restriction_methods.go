package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

var (
	// RestrictionTopic changes when any user loses access. It tells a client when to call GetRestrictionMark.
	RestrictionTopic = NewTopic[RestrictionMark]("restrictions", FromAnyReplica)
	// GetRestrictionMark returns the mark of the caller's own grants.
	GetRestrictionMark = rpc.NewMethod[Empty, RestrictionMark](529, "GetRestrictionMark", rpc.RoleUser)
)
