package access_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func (u *user) dialClient() *cowstore.Client {
	configuration, err := cowstore.LoadConfig(u.configPath)
	require.NoError(u.t, err)
	client, err := cowstore.Dial(u.t.Context(), configuration)
	require.NoError(u.t, err)
	u.t.Cleanup(func() { require.NoError(u.t, client.Close()) })
	return client
}

// uploadWithoutCommit writes chunkCount times 16 MiB to a new file.
func uploadWithoutCommit(t *testing.T, client *cowstore.Client, chunkCount int) (*cowstore.Transaction, error) {
	transaction, err := client.Begin(t.Context())
	require.NoError(t, err)
	file, err := transaction.Create(t.Context(), "/own/file")
	require.NoError(t, err)
	chunk := clustertest.GenerateContent(16 << 20)
	for index := 0; index < chunkCount && err == nil; index++ {
		_, err = file.Write(chunk)
	}
	return transaction, err
}

func TestUploadNeedsAWriteGrant(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	path := filepath.Join(t.TempDir(), "reader.toml")
	cluster.MustRun(t, "user", "add", "reader", "--output", path)
	cluster.MustRun(t, "grant", "reader", "read", "/")
	reader := openUser(t, path)
	attempt, lease := reader.beginAttempt()
	route, content := lease.Writable.Routes[0], []byte("content")
	id := block.ID{Transaction: block.TransactionID(attempt.Transaction), Partition: block.PartitionID(route.Partition)}
	putBlock := func() error {
		member := route.Members[0]
		ctx := t.Context()
		_, _, err := protocol.PutBlocks.CallWithPayload(ctx, reader.Caller, member.Address, &protocol.PutBlocksRequest{
			Store: member.Store, Partition: route.Partition, Generation: route.Generation, LeaseToken: lease.Token,
			Blocks: []*protocol.BlockHeader{{Family: attempt.Transaction, Pointer: block.NewPointer(id, content).Encode()}},
		}, [][]byte{content})
		return err
	}
	require.ErrorIs(t, putBlock(), errcode.PermissionDenied)
	cluster.MustRun(t, "grant", "reader", "write", "/own")
	require.NoError(t, putBlock(), "a new grant applies at once")
	cluster.MustRun(t, "grant", "reader", "read", "/own")
	testwait.Until(t, clustertest.Timeout, pollInterval, func() bool {
		return errors.Is(putBlock(), errcode.PermissionDenied)
	}, func() any { return "the user still uploads" })
}

type leaseReport struct {
	ID               uint64
	User, Host       string
	UncommittedBytes int64 `json:"uncommitted_bytes"`
	PinnedVersions   int   `json:"pinned_versions"`
}

func listLeases(t *testing.T, cluster *clustertest.Cluster) (leases []leaseReport) {
	cluster.RunJSON(t, &leases, "lease", "ls")
	return leases
}

func TestLeaseListWarnsOfAServerWithoutHeartbeats(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	cluster.MustRun(t, "config", "set", "repair_delay=1h")
	require.NoError(t, cluster.KillNode(t.Context(), "block-server-1"))
	var servers []struct{ Up bool }
	testwait.Until(t, clustertest.Timeout, pollInterval, func() bool {
		cluster.RunJSON(t, &servers, "server", "ls")
		return !servers[0].Up
	}, func() any { return servers })
	require.Contains(t, cluster.Run(t, "lease", "ls").Stderr, `block server "block-server-1" are not counted`)
}

func TestUncommittedBytesAreLimitedListedAndFreed(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.Capacity = 160 << 20
	cluster := clustertest.Start(t, options)
	client := addUser(t, cluster, "mira", "/own").dialClient()
	_, err := uploadWithoutCommit(t, client, 20)
	require.ErrorContains(t, err, "limit on uncommitted bytes")
	addUser(t, cluster, "other", "/show").runCommand(0, "put", writeLocalFile(t, 8<<20/blockSize), "/show/file")

	leases := listLeases(t, cluster)
	require.Len(t, leases, 1)
	host, err := os.Hostname()
	require.NoError(t, err)
	require.Equal(t, []string{"mira", host}, []string{leases[0].User, leases[0].Host})
	require.InEpsilon(t, options.Capacity/2, leases[0].UncommittedBytes, 0.3)

	nodes, err := cluster.ListNodes()
	require.NoError(t, err)
	for _, node := range nodes {
		if node.Role == "block-server" {
			require.NoError(t, errors.Join(cluster.KillNode(t.Context(), node.Name), cluster.StartNode(t.Context(), node.Name)))
		}
	}
	cluster.WaitUntilHealthy(t)
	_, err = uploadWithoutCommit(t, client, 20)
	require.ErrorContains(t, err, "limit on uncommitted bytes")
	require.InEpsilon(t, leases[0].UncommittedBytes, listLeases(t, cluster)[0].UncommittedBytes, 0.1, "after a restart")

	transaction, err := client.Begin(t.Context())
	require.NoError(t, err)
	require.NoError(t, transaction.Mkdir("/own/directory"))
	cluster.MustRun(t, "lease", "end", fmt.Sprint(leases[0].ID))
	require.Empty(t, listLeases(t, cluster))
	_, err = transaction.Commit(t.Context())
	require.ErrorIs(t, err, errcode.LeaseExpired)
	require.Contains(t, cluster.Run(t, "lease", "end", "999").Stderr, "does not exist")
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes < 64<<20 })

	// The sum exceeds the limit, so each commit must have reset the count.
	for range 3 {
		transaction, err := uploadWithoutCommit(t, client, 2)
		require.NoError(t, err)
		_, err = transaction.Commit(t.Context())
		require.NoError(t, err)
		cluster.MustRun(t, "mv", "/own/file", "/own/"+rand.Text())
	}
	require.Zero(t, listLeases(t, cluster)[0].UncommittedBytes)
}
