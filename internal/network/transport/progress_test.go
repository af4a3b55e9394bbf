package transport

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestCancellingACallCancelsOnlyItsHandler(t *testing.T) {
	method, contexts := rpc.NewMethod[protocol.Empty, protocol.Empty](9, "Wait", rpc.RoleUser), make(chan context.Context)
	server := startServer(t, true, func(mux *rpc.Mux) {
		rpc.Handle(mux, method, func(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
			contexts <- ctx
			<-ctx.Done()
			return nil, ctx.Err()
		})
	})
	client := server.newClient(t, artist, "test")
	startCall := func(ctx context.Context) context.Context {
		go func() { _, _ = method.Call(ctx, client, server.address, nil) }()
		return <-contexts
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancelled, other := startCall(ctx), startCall(t.Context())
	cancel()
	<-cancelled.Done()
	_, err := echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
	require.NoError(t, other.Err())
}

func TestPayloadsCountAsTrafficAndTransferTime(t *testing.T) {
	const size = 1 << 20
	server := startServer(t, true)
	client := server.newClient(t, artist, "test")
	sentBytes, receivedBytes := ClientTraffic.SentBytes.Load(), ClientTraffic.ReceivedBytes.Load()
	getTransferTime := client.StartTransferTimer(server.address)
	_, _, err := echoMethod.CallWithPayload(t.Context(), client, server.address, nil, [][]byte{make([]byte, size)})
	require.NoError(t, err)
	require.InEpsilon(t, size, ClientTraffic.SentBytes.Load()-sentBytes, 0.01)
	require.InEpsilon(t, size, ClientTraffic.ReceivedBytes.Load()-receivedBytes, 0.01)
	require.Positive(t, getTransferTime())
}

func TestAddressChangeEndsAllSilentConnections(t *testing.T) {
	busy, idle := startServer(t, false), startServer(t, false)
	client := busy.newClient(t, artist, "test")
	_, err := echoMethod.Call(t.Context(), client, idle.address, nil)
	require.NoError(t, err)
	go func() {
		<-busy.received
		client.mutex.Lock()
		defer client.mutex.Unlock()
		for _, pooled := range client.connections {
			pooled.socket.Load().lastReadAt.Add(-int64(addressCheckInterval))
		}
		client.failMovedConnections(func(net.IP, net.Addr) bool { return false })
	}()
	_, err = blockMethod.Call(t.Context(), client, busy.address, nil)
	require.ErrorIs(t, err, errcode.NoResponse)
	require.False(t, client.isConnected(idle.address))
	_, err = echoMethod.Call(t.Context(), client, idle.address, nil)
	require.NoError(t, err)
}

func TestAddressChecksAreBoundedWhenEveryConnectionIsSilent(t *testing.T) {
	client := startServer(t, false).newClient(t, artist, "test")
	for range 2 * maxAddressCheckCount {
		server := startServer(t, false)
		_, err := echoMethod.Call(t.Context(), client, server.address, nil)
		require.NoError(t, err)
		pooled := client.acquireConnection(server.address)
		t.Cleanup(func() { client.releaseConnection(pooled) })
		pooled.socket.Load().lastReadAt.Add(-int64(addressCheckInterval))
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	checkCount := 0
	client.failMovedConnections(func(net.IP, net.Addr) bool {
		checkCount++
		return true
	})
	require.Equal(t, maxAddressCheckCount, checkCount)
}
