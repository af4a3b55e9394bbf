package protocol

import (
	"crypto/sha256"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods of the catalog for mirrors. They need a grant for the whole mirrored directory.
var (
	// GetMirror returns a state whose generation is 0 if the path has no mirror.
	GetMirror         = rpc.NewMethod[GetMirrorRequest, MirrorState](500, "GetMirror", rpc.RoleUser)
	ReadMirrorEntries = rpc.NewMethod[ReadMirrorEntriesRequest, MirrorEntryPage](501, "ReadMirrorEntries", rpc.RoleUser)
	ListMirrorChanges = rpc.NewMethod[ListMirrorChangesRequest, MirrorChangePage](502, "ListMirrorChanges", rpc.RoleUser)
	ClaimMirrorTasks  = rpc.NewMethod[ClaimMirrorTasksRequest, MirrorClaim](503, "ClaimMirrorTasks", rpc.RoleUser)
)

// MirrorStagingPrefix begins the path of each staging directory. No grant covers such a path.
const MirrorStagingPrefix = "/.cowstore-mirror-"

// GetMirrorStagingPath returns the directory in which the mirror of a canonical path keeps what it has not published.
func GetMirrorStagingPath(path string) string {
	digest := sha256.Sum256([]byte(path))
	return fmt.Sprintf("%s%x", MirrorStagingPrefix, digest[:16])
}
