package transport

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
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

// A listener in front of the server resets the connection at a request, as the host does after a reboot.
func TestCallWithoutEffectsIsRepeatedAfterAReset(t *testing.T) {
	server, listener := startServer(t, false), listen(t)
	var shouldReset atomic.Bool
	relay := func(accepted *net.TCPConn) {
		defer accepted.Close()
		dialed, err := net.Dial("tcp", server.address)
		if !assert.NoError(t, err) {
			return
		}
		defer dialed.Close()
		go func() { _, _ = io.Copy(accepted, dialed) }()
		for chunk := make([]byte, 1024); ; {
			count, err := accepted.Read(chunk)
			if err != nil || shouldReset.Swap(false) {
				_ = accepted.SetLinger(0)
				return
			}
			_, _ = dialed.Write(chunk[:count])
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go relay(accepted.(*net.TCPConn))
		}
	}()
	client, method := server.newClient(t, artist, "test"), echoMethod
	method.Descriptor = new(*echoMethod.Descriptor)
	for _, method.RepeatsAfterReset = range []bool{false, true} {
		_, err := method.Call(t.Context(), client, listener.Addr().String(), nil)
		require.NoError(t, err)
		shouldReset.Store(true)
		if _, err = method.Call(t.Context(), client, listener.Addr().String(), nil); method.RepeatsAfterReset {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, errcode.NoResponse)
		}
		require.False(t, shouldReset.Load())
	}
}
