//go:build measurements

package harddisk_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// TestSaveRate saves a new file of -file-mib, the same content again, and then that content behind a growing header.
func TestSaveRate(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		peer, err := accesstest.AddWriter(c.Leader.Database, "artist")
		require.NoError(t, err)
		client, err := cowstore.Dial(t.Context(), cowstore.Config{Catalogs: []string{blocklayer.CatalogAddress}},
			cowstore.WithRuntime(c.Scheduler, c.NewCaller(peer)))
		require.NoError(t, err)
		defer client.Close()
		for _, header := range []string{"", "", "header", "a longer header"} {
			startTime, before := time.Now(), c.sumDiskSeconds()
			_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
				file, err := transaction.Replace(t.Context(), "/scene")
				require.NoError(t, err)
				content := io.LimitReader(rand.NewChaCha8([32]byte{}), *fileMiB<<20)
				_, err = file.ReadFrom(io.MultiReader(strings.NewReader(header), content))
				return err
			})
			require.NoError(t, err)
			after := c.sumDiskSeconds()
			t.Logf("header_length=%d duration=%s disk_seconds=%.1f read_transfer_seconds=%.1f", len(header),
				time.Since(startTime), after["busy"]-before["busy"], after["read_transfer"]-before["read_transfer"])
		}
	})
}
