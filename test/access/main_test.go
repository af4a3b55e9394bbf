// Package access_test checks access control, quotas and input limits on clusters of real processes.
package access_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	blockSize    = clustertest.BlockSize
	exitFailure  = 1
	exitConflict = 4
	exitRefused  = 5
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newOptions() devcluster.Options {
	options := clustertest.NewOptions("lease_ttl=5m")
	options.BlockServerCount = 3
	return options
}

func listNodes(t *testing.T, cluster *clustertest.Cluster) []devcluster.Node {
	nodes, err := cluster.ListNodes()
	require.NoError(t, err)
	return nodes
}

func getNodeConfigPath(cluster *clustertest.Cluster, node devcluster.Node) string {
	return provision.GetNodeConfigPath(filepath.Dir(cluster.AdminConfigPath()), node.Name)
}

// writeLocalFile returns the path of a new file of blockCount blocks.
func writeLocalFile(t *testing.T, blockCount int) string {
	path := filepath.Join(t.TempDir(), "content")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte("x"), blockCount*blockSize), 0o600))
	return path
}

// user runs commands and sends RPCs with one configuration file.
type user struct {
	*connection.Connection
	t          *testing.T
	configPath string
}

// addUser creates a user who may write directory.
func addUser(t *testing.T, cluster *clustertest.Cluster, name, directory string) *user {
	configPath := filepath.Join(t.TempDir(), name+".toml")
	cluster.MustRun(t, "user", "add", name, "--output", configPath)
	cluster.MustRun(t, "grant", name, "write", directory)
	return openUser(t, configPath)
}

func openUser(t *testing.T, configPath string) *user {
	configuration, err := config.LoadClient(configPath)
	require.NoError(t, err)
	opened, err := connection.Open(configuration, clustertest.Timeout)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return &user{Connection: opened, t: t, configPath: configPath}
}

func (u *user) runCommand(expectedExitCode int, arguments ...string) clustertest.Result {
	u.t.Helper()
	return clustertest.RequireExitCode(u.t, expectedExitCode,
		clustertest.NewCommand(u.t, append(arguments, "--config", u.configPath)...))
}

func callCatalog[Request, Response any](u *user, method rpc.Method[Request, Response], request *Request) *Response {
	u.t.Helper()
	response, err := catalogclient.Call(u.t.Context(), u.Catalog, method, request)
	require.NoError(u.t, err)
	return response
}

func requireDenied[Request, Response any](u *user, method rpc.Method[Request, Response], request *Request) {
	u.t.Helper()
	response, err := catalogclient.Call(u.t.Context(), u.Catalog, method, request)
	if result, ok := any(response).(*protocol.CommitResult); ok && err == nil {
		require.Nil(u.t, result.Current)
		err = result.Refusal.Decode()
	}
	require.ErrorIs(u.t, err, errcode.PermissionDenied, method.Name)
}

// beginAttempt opens a lease and returns its first transaction.
func (u *user) beginAttempt() (*protocol.Attempt, *protocol.LeaseGrant) {
	lease := callCatalog(u, protocol.OpenLease, &protocol.ClientInfo{})
	first, _ := block.LeaseID(lease.Lease).Transactions()
	return &protocol.Attempt{Transaction: uint64(first)}, lease
}

// locateRoot returns a file, and the address of a server with the request that reads the file's root block from it.
func (u *user) locateRoot(path string) (*protocol.FileInfo, string, *protocol.GetBlockRequest) {
	file := callCatalog(u, protocol.Lookup, &protocol.LookupRequest{Path: path}).File
	pointer, err := block.DecodePointer(file.Root.Pointer)
	require.NoError(u.t, err)
	replica := callCatalog(u, protocol.GetRoutes,
		&protocol.GetRoutesRequest{Partitions: []uint32{uint32(pointer.ID.Partition)}}).Routes[0].Members[0]
	return file, replica.Address, &protocol.GetBlockRequest{
		Store: replica.Store, Family: file.Root.Family, Pointer: file.Root.Pointer,
	}
}

func (u *user) getBlock(address string, request *protocol.GetBlockRequest) error {
	ctx, cancel := context.WithTimeout(u.t.Context(), clustertest.Timeout)
	defer cancel()
	_, err := protocol.GetBlock.Call(ctx, u.Caller, address, request)
	return err
}

func newWrite(attempt *protocol.Attempt, path string, root *protocol.Root, baseVersion uint64) *protocol.CommitRequest {
	kind := &protocol.Operation_Write{Write: &protocol.WriteFile{Root: root, BaseVersion: baseVersion}}
	return &protocol.CommitRequest{Attempt: attempt, Operations: []*protocol.Operation{{Path: path, Kind: kind}}}
}
