package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
