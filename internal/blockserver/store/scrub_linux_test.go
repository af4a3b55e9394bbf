package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestScrubReadsTheDiskAndNotThePageCache(t *testing.T) {
	var f *fixture
	var wasCached []bool
	scrubbed := newBlocks(1, 1, 5000)[0]
	options := newOptions(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpFileReadAt && segment.IsSegmentPath(call.Path) {
			wasCached = append(wasCached, f.GetCached(block.SelectBlock(scrubbed.Family, scrubbed.Pointer)) != nil)
		}
		return nil
	})))
	options.Directory = t.TempDir()
	f = newMemberFixture(t, options)
	f.putBlocks([]store.Block{scrubbed}, 1)
	f.requireReadable(scrubbed)

	wasCached = nil
	_, err := store.NewScrubber(f.Store).ScanSegment(t.Context(), 1)
	require.NoError(t, err)
	_, err = f.VerifyBlock(scrubbed.Key())
	require.NoError(t, err)
	require.Equal(t, []bool{false, false}, wasCached)
}
