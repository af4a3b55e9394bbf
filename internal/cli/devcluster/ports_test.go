package devcluster

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Among 300 independent draws from the port range, two are equal with a probability above 99.9%.
func TestClustersThatHaveNotStartedGetDistinctPorts(t *testing.T) {
	allocated := AddressSet{}
	for range 300 {
		address, err := AddressSet{}.AllocateAddress()
		require.NoError(t, err)
		require.False(t, allocated[address], "address=%s was allocated twice", address)
		allocated[address] = true
	}
}

// A child has a copy of each descriptor from its fork until its exec.
func TestAllocatedPortIsFreeBesideConcurrentForks(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var forkers sync.WaitGroup
	defer forkers.Wait()
	defer cancel()
	for range 4 {
		forkers.Go(func() {
			for ctx.Err() == nil {
				assert.NoError(t, exec.CommandContext(t.Context(), "true").Run())
			}
		})
	}
	for range 200 {
		address, err := AddressSet{}.AllocateAddress()
		require.NoError(t, err)
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestPortOfAListenerIsNotReserved(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, reserveAddress(listener.Addr().String(), true), syscall.EADDRINUSE)
}

// endReservations has the effect of the exit of the process that created node.
func endReservations(t *testing.T, node Node) {
	for _, address := range []string{node.Address, node.MetricsAddress} {
		reservation, _ := reservations.LoadAndDelete(address)
		require.NoError(t, reservation.(net.PacketConn).Close())
	}
}

func createStoppedCluster(t *testing.T) (*Cluster, Node) {
	cluster, err := Create(t.TempDir(), "/bin/true", Options{CatalogCount: 1, BlockServerCount: 3, Insecure: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.authority.RemoveMarkers()) })
	node, err := cluster.GetNode("block-server-1")
	require.NoError(t, err)
	return cluster, node
}

func TestStoppedNodeOwnsItsPortsUntilItsClusterIsDeleted(t *testing.T) {
	cluster, node := createStoppedCluster(t)
	require.NoError(t, cluster.StartNode(t.Context(), node.Name))
	require.NoError(t, cluster.Down(t.Context()))
	endReservations(t, node)
	for _, address := range []string{node.Address, node.MetricsAddress} {
		require.ErrorIs(t, reserveAddress(address, false), syscall.EADDRINUSE)
	}
	require.NoError(t, os.Remove(filepath.Join(cluster.directory, manifestFileName)))
	require.False(t, hasOwner(node.Address))
}

func TestNodeIsNotStartedOnAPortInUse(t *testing.T) {
	cluster, node := createStoppedCluster(t)
	for _, address := range []string{node.Address, node.MetricsAddress} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		require.NoError(t, err)
		require.ErrorContains(t, cluster.StartNode(t.Context(), node.Name), address+": address already in use")
		require.NoError(t, listener.Close())
	}
}
