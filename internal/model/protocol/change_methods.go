package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the change log, which every catalog replica serves.
var (
	// ListChanges returns errcode.Conflict if changes after the requested start are no longer in the log.
	ListChanges = rpc.NewMethod[ListChangesRequest, ChangePage](400, "ListChanges", rpc.RoleUser)
	// WatchChanges is ListChanges for a caller that has reached the end of the log. It waits for a change, and returns
	// an empty page after a timeout. A proxy answers it from its own feeds.
	WatchChanges = rpc.NewMethod[ListChangesRequest, ChangePage](401, "WatchChanges", rpc.RoleUser)
	// ListChangeKeys tells a proxy which of its feeds may have new changes.
	ListChangeKeys = rpc.NewMethod[ListChangeKeysRequest, ChangeKeys](
		402, "ListChangeKeys", rpc.RoleServer, rpc.KindProxy)
	// ReadChangeFeeds filters one result of ListChangeKeys for many users at once. As in any forwarded read, the
	// proxy states their identities and the catalog applies their grants.
	ReadChangeFeeds = rpc.NewMethod[ReadChangeFeedsRequest, ReadChangeFeedsResponse](
		403, "ReadChangeFeeds", rpc.RoleServer, rpc.KindProxy)
)

// Purge is served by the catalog leader. Repeating it is harmless.
var Purge = rpc.NewMethod[PurgeRequest, PurgeResponse](404, "Purge", rpc.RoleAdmin)
