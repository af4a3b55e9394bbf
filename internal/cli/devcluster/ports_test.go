package devcluster

import (
	"context"
	"net"
	"os/exec"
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
	require.ErrorIs(t, reserveAddress(listener.Addr().String()), syscall.EADDRINUSE)
}
