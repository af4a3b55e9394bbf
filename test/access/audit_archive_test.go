package access_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestArchivedAuditRecordsOutlastALeader(t *testing.T) {
	t.Parallel()
	const commitCount, operationCount = 17, 1000
	cluster := clustertest.Start(t, newOptions())
	client := cluster.Dial(t)
	for range commitCount {
		_, err := client.Update(t.Context(), func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < operationCount && err == nil; index++ {
				err = transaction.Mkdir(fmt.Sprint("/directory-", index), cowstore.Force())
			}
			return err
		})
		require.NoError(t, err)
	}
	nodes, err := cluster.ListNodes()
	require.NoError(t, err)
	for _, node := range nodes {
		testwait.Until(t, clustertest.Timeout, pollInterval, func() bool {
			segments, _ := filepath.Glob(filepath.Join(node.DataDirectory, "audit-archive", "*.gz"))
			return node.Role != "catalog" || len(segments) == 1
		}, func() any { return node.Name + " has no archived segment" })
	}
	require.NoError(t, cluster.KillNode(t.Context(), cluster.WaitUntilHealthy(t).Leader))
	var records []struct{ Sequence int }
	cluster.RunJSON(t, &records, "audit", "--after", "0", "--limit", "100000")
	require.Len(t, records, commitCount*operationCount)
	require.Equal(t, len(records), records[len(records)-1].Sequence)
}
