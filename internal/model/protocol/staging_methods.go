package protocol

import (
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// MaxCommitCredits is the cost of the largest commit.
const MaxCommitCredits = 1 + limits.MaxCommitSize/bytesPerCredit

// AwaitPreparation returns once a catalog replica has prepared the staged commit whose link is reserved at a revision.
var AwaitPreparation = rpc.NewMethod[Revision, Empty](395, "AwaitPreparation", rpc.RoleServer, rpc.KindCatalog)
