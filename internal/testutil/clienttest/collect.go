package clienttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// CollectGarbage deletes at once every block that is not protected, which is the most that a collector may ever do. It
// returns the number of blocks that remain.
func (c *Cluster) CollectGarbage(t testing.TB) (blockCount int) {
	t.Helper()
	loader := c.Cluster.NewClient(blockio.Options{Scheduler: c.Scheduler})
	defer loader.Close()
	require.NoError(t, c.Leader.Database.ReadLocal(func(reader state.Reader) error {
		reachable := map[block.Key]bool{}
		for version := range namespace.ScanVersions(reader, namespace.VersionKey{}) {
			if version.PurgedRevision != 0 {
				continue
			}
			root, err := tree.DecodeRoot(version.Root)
			require.NoError(t, err)
			require.NoError(t,
				tree.Tree{Root: root, Loader: loader}.Walk(t.Context(), func(visible block.Range, _ int) (bool, error) {
					reachable[block.Key{Family: root.Family, ID: visible.ID}] = true
					return true, nil
				}))
		}
		closed := namespace.GetFrontier(reader)
		c.DeleteBlocks(slices.DeleteFunc(c.ListBlocks(), func(key block.Key) bool {
			return !closed.Contains(key.Transaction) || reachable[key]
		})...)
		return nil
	}))
	return len(c.ListBlocks())
}

// IsPurged reports whether the catalog has stopped protecting a version.
func (c *Cluster) IsPurged(version uint64) (isPurged bool) {
	blocklayer.PanicOnError(c.Leader.Database.ReadLocal(func(reader state.Reader) error {
		isPurged = namespace.GetVersionRoot(reader, version) == nil
		return nil
	}))
	return isPurged
}

// IsClosed reports whether the catalog has stopped protecting a transaction.
func (c *Cluster) IsClosed(transaction block.TransactionID) (isClosed bool) {
	blocklayer.PanicOnError(c.Leader.Database.ReadLocal(func(reader state.Reader) error {
		closed := namespace.GetFrontier(reader)
		isClosed = closed.Contains(transaction)
		return nil
	}))
	return isClosed
}
