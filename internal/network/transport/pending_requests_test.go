package transport

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A client asks the followers who leads until it has read the whole response. A leader that no longer counted the
// request would take those redirects as evidence that clients cannot reach it, and resign.
func TestRequestIsPendingWhileItsLargeResponseIsSent(t *testing.T) {
	// responseSize exceeds the socket buffers, so the write cannot end before the client reads.
	const responseSize = 8 << 20
	var mux rpc.Mux
	rpc.Handle(&mux, echoMethod, func(context.Context, *protocol.Empty) (*protocol.Hello, error) {
		return &protocol.Hello{Name: strings.Repeat("n", responseSize)}, nil
	})
	listener, differences := listen(t), make(chan int64, 2)
	server := NewServer(&mux, ServerOptions{
		ClusterID: "test", Logger: slog.New(slog.DiscardHandler),
		AddPendingRequests: func(_ context.Context, difference int64) { differences <- difference },
	})
	go func() { _ = server.Serve(t.Context(), listener) }()

	socket, err := DialSocket(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	client := newStream(socket, nil, nil)
	t.Cleanup(client.close)
	require.NoError(t, client.sendHello(t.Context(), ClientOptions{Identity: artist, ClusterID: "test"}, false))
	request := frameHeader{kind: kindRequest, method: echoMethod.ID, requestID: 1, timeout: maximumTimeout}
	require.NoError(t, client.sendFrame(t.Context(), request, nil, nil))

	header, err := readFrameHeader(client.reader)
	require.NoError(t, err)
	require.Equal(t, kindResponse, header.kind)
	require.Len(t, differences, 1, "the request must be pending while the body of its response is unread")
	require.EqualValues(t, 1, <-differences)
	_, err = readFrameContent(client.reader, header)
	require.NoError(t, err)
	require.EqualValues(t, -1, <-differences)
}
