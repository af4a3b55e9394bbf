package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestPinWithoutAGrantNeedsTheRootChecksum(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		bob := newFixtureAtLevel(t, level).newClient("bob")
		file := bob.requireCommit(newCreate("/show/a", 1))
		bob.setGrant("bob", protocol.Grant_NONE, "/show")
		bob.pinnedVersions = []uint64{file.Version}
		checksum := file.Root.ComputeChecksum()
		for _, invalid := range [][]uint64{nil, {0}, {checksum + 1, checksum}} {
			response := bob.renewLease(&protocol.RenewLeaseRequest{PinChecksums: invalid})
			require.Equal(t, bob.pinnedVersions, response.RejectedPins)
			bob.requireRefusal(errcode.PermissionDenied, newPatch("/home/a", file, 2))
		}
		require.Empty(t, bob.renewLease(&protocol.RenewLeaseRequest{PinChecksums: []uint64{checksum}}).RejectedPins)
		bob.requireCommit(newPatch("/home/a", file, 2))
	}
}
