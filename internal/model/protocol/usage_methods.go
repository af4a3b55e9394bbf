package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the catalog leader that tell what deleting a path would free.
var (
	// ListTreeVersions is ListVersions for a caller who may read everything below the path.
	ListTreeVersions = rpc.NewMethod[ListRequest, ListResponse](248, "ListTreeVersions", rpc.RoleUser)
	// ListFamilyVersions pages through the current, retained and held versions of a family, without their paths. It
	// returns errcode.PermissionDenied if the caller may not read one of them.
	ListFamilyVersions = rpc.NewMethod[ListRequest, ListResponse](249, "ListFamilyVersions", rpc.RoleUser)
)
