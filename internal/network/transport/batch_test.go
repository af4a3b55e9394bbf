package transport

import (
	"bufio"
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

func TestBatchLeavesWithTheNextFrameTheLastOfItsGroupOrItsTimeout(t *testing.T) {
	listener := listen(t)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	sender := newStream(socket, nil, nil)
	defer sender.close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	reader := bufio.NewReader(accepted)
	sendFrame := func(requestID uint32, batchDelay time.Duration) {
		header := frameHeader{kind: kindResponse, requestID: requestID, batchDelay: batchDelay}
		require.NoError(t, sender.sendFrame(t.Context(), header, nil, nil))
	}
	requireFrames := func(requestIDs ...uint32) {
		for _, expected := range requestIDs {
			header, err := readFrameHeader(reader)
			require.NoError(t, err)
			require.Equal(t, expected, header.requestID)
		}
	}

	sendFrame(1, time.Hour)
	sendFrame(2, time.Hour)
	require.Zero(t, sender.socket.traffic.SentBytes.Load())
	sendFrame(3, 0)
	requireFrames(1, 2, 3)
	sendFrame(4, time.Millisecond)
	sendFrame(5, time.Millisecond)
	requireFrames(4, 5)

	group := sender.joinGroup()
	require.Same(t, group, sender.joinGroup())
	sender.socket.lastReadAt.Add(1)
	require.NotSame(t, group, sender.joinGroup())
	sentBytes := sender.socket.traffic.SentBytes.Load()
	for _, requestID := range []uint32{6, 7} {
		require.Equal(t, sentBytes, sender.socket.traffic.SentBytes.Load())
		header := frameHeader{kind: kindResponse, requestID: requestID, batchDelay: time.Hour, group: group}
		require.NoError(t, sender.sendFrame(t.Context(), header, nil, nil))
	}
	requireFrames(6, 7)
}

func TestBatchedCallGetsItsResponse(t *testing.T) {
	server := startServer(t, true)
	client := server.newClient(t, artist, "test")
	ctx := rpc.WithBatchDelay(rpc.WithOrigin(context.Background(), artist), 2*time.Millisecond)
	for range 10 {
		_, err := echoMethod.Call(ctx, client, server.address, nil)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	}
}
