package transport

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	largeResponseSize = connectionResponseLimit / 2
	// unreadResponseCount responses exceed connectionResponseLimit plus the socket buffers.
	unreadResponseCount = 8
)

func serveLargeResponses(t *testing.T) (server *Server, address string) {
	var mux rpc.Mux
	rpc.HandleWithPayload(&mux, echoMethod, func(
		ctx context.Context, _ *protocol.Empty, _ []byte,
	) (*protocol.Hello, *buffer.Buffer, error) {
		if err := rpc.ReserveResponse(ctx, largeResponseSize); err != nil {
			return nil, nil, err
		}
		return nil, buffer.Get(largeResponseSize), nil
	})
	listener := listen(t)
	server = NewServer(&mux, ServerOptions{ClusterID: "test", Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(t.Context(), listener) }()
	return server, listener.Addr().String()
}

// connectStalledClient sends unreadResponseCount requests and reads no response.
func connectStalledClient(t *testing.T, address string) *stream {
	socket, err := DialSocket(t.Context(), "tcp", address)
	require.NoError(t, err)
	client := newStream(socket, nil, nil)
	t.Cleanup(client.close)
	require.NoError(t, client.sendHello(t.Context(), ClientOptions{Identity: artist, ClusterID: "test"}, false))
	for index := range uint32(unreadResponseCount) {
		header := frameHeader{kind: kindRequest, method: echoMethod.ID, requestID: index + 1, timeout: maximumTimeout}
		require.NoError(t, client.sendFrame(t.Context(), header, nil, nil))
	}
	return client
}

func TestStalledClientsDoNotBlockOtherResponses(t *testing.T) {
	server, address := serveLargeResponses(t)
	const stalledCount = responseMemoryLimit / connectionResponseLimit
	for range stalledCount {
		connectStalledClient(t, address)
	}
	require.Eventually(t, func() bool {
		count := 0
		for key := range server.clients.Range {
			if key.(*stream).socket.getStallTime() > stalledWriteTimeout/4 {
				count++
			}
		}
		return count == stalledCount
	}, transferTimeout/3, 10*time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), transferTimeout/2)
	defer cancel()
	_, payload, err := echoMethod.CallWithPayload(ctx, new(fixture).newClient(t, artist, "test"), address, nil, nil)
	require.NoError(t, err)
	require.Len(t, payload.Bytes, largeResponseSize)
}

func TestStalledClientStaysConnectedWhileMemoryIsFree(t *testing.T) {
	_, address := serveLargeResponses(t)
	client := connectStalledClient(t, address)
	time.Sleep(2 * stalledWriteTimeout)
	for range unreadResponseCount {
		_, result, err := client.readResponse()
		require.NoError(t, err)
		require.NoError(t, result.failure)
	}
}

func TestCancelledHandlerFreesConnectionMemoryOnce(t *testing.T) {
	connectionMemory, serverMemory := semaphore.NewWeighted(10), newSharedMemory(10)
	reservation := responseReservation{connectionMemory: connectionMemory, serverMemory: serverMemory}
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, reservation.ReserveMemory(ctx, 10))
	cancel()
	require.NoError(t, connectionMemory.Acquire(t.Context(), 10))
	reservation.holdUntilSent()
	reservation.release()
	require.False(t, connectionMemory.TryAcquire(1))
	require.True(t, serverMemory.TryAcquire(10))
}
