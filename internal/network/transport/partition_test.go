package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A socket filter loses every packet for the first connection, as a partition in TCP's backoff does.
func TestAbandonedCallClosesAPartitionedConnection(t *testing.T) {
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	_, err := echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
	pooled := client.acquireConnection(server.address)
	defer client.releaseConnection(pooled)
	socket := pooled.socket.Load()
	require.NoError(t, configureSocket(socket.raw, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for socket.readTCPInfo().Retransmits < maxRetransmissionCount && pooled.lifetime.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	_, err = echoMethod.Call(ctx, client, server.address, nil)
	require.ErrorIs(t, err, context.Canceled)
	_, err = echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
}
