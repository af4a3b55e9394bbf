package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

func TestPinsOfLevel1HoldAndEndAtLevel2(t *testing.T) {
	f := newFixtureAtLevel(t, feature.Level1)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	pinned := alice.requireCommit(newCreate("/scene", 1))
	alice.pinnedVersions, bob.pinnedVersions = []uint64{pinned.Version}, []uint64{pinned.Version}
	alice.requireCommit(newPatch("/scene", pinned, 2))
	f.advanceEpochs(1, alice, bob)

	require.NoError(t, f.options.Database.RaiseLevel(t.Context(), feature.Level2))
	for _, holder := range []*client{alice, bob} {
		f.advanceEpochs(purgeEpochs, alice, bob)
		require.False(t, f.isPurged(pinned))
		holder.pinnedVersions = nil
	}
	f.advanceEpochs(1, alice, bob)
	require.True(t, f.isPurged(pinned))
}
