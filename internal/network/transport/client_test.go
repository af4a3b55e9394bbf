package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// The last call on a failed connection may end after the pool has replaced that connection. If the replacement left the
// pool then, nothing would close it.
func TestReleasingAFailedConnectionKeepsItsReplacementInThePool(t *testing.T) {
	startListener := func() string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener.Addr().String()
	}
	client := NewClient(ClientOptions{MaxConnections: 1})
	defer client.Close()
	client.acquireConnection(startListener())

	address := startListener()
	failed := client.acquireConnection(address)
	failed.fail(net.ErrClosed)
	replacement := client.acquireConnection(address)
	client.releaseConnection(failed)

	client.mutex.Lock()
	defer client.mutex.Unlock()
	require.True(t, client.connections[address] == replacement, "the replacement is no longer in the pool")
}

// The first connection waits for the reply to its hello, and later ones do not.
func TestPipelinedHelloCarriesTheFirstRequest(t *testing.T) {
	server := startServer(t, true)
	client := NewClient(ClientOptions{TLS: server.issueTLS(t, artist, auth.NewClientTLS), ClusterID: "test"})
	defer client.Close()
	sendEcho := func(payload []byte) error {
		_, echo, err := echoMethod.CallWithPayload(t.Context(), client, server.address, nil, [][]byte{payload})
		if err == nil {
			require.Equal(t, payload, echo.Bytes)
			require.True(t, client.isConnected(server.address))
			client.mutex.Lock()
			defer client.mutex.Unlock()
			client.removeConnection(client.connections[server.address])
		}
		return err
	}
	for _, size := range []int{1, 1, 4 * maximumBatchSize} {
		require.NoError(t, sendEcho(bytes.Repeat([]byte("x"), size)))
		require.False(t, client.isConnected(server.address))
	}

	client.options.ClusterID = "other"
	require.Error(t, sendEcho([]byte("x")))
	require.ErrorIs(t, sendEcho([]byte("x")), errcode.PermissionDenied)
}

// isConnected reports whether a call to address would use an existing connection.
func (c *Client) isConnected(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pooled := c.connections[address]
	return pooled != nil && pooled.lifetime.Err() == nil
}
