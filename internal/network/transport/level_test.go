package transport

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestEarlierReleaseIsRefusedOnceTheLevelRises(t *testing.T) {
	var level atomic.Uint32
	var mux rpc.Mux
	rpc.Handle(&mux, echoMethod, func(context.Context, *protocol.Empty) (*protocol.Hello, error) { return nil, nil })
	rpc.Handle(&mux, protocol.GetSettings,
		func(context.Context, *protocol.Empty) (*protocol.Settings, error) { return nil, nil })
	method := echoMethod.ID
	listener, server := listen(t), NewServer(&mux, ServerOptions{
		ClusterID: "test", Logger: slog.New(slog.DiscardHandler),
		GetLevel: func() feature.Level { return feature.Decode(level.Load()) },
	})
	go func() { _ = server.Serve(t.Context(), listener) }()
	encodeHello := func(release string, level feature.Level) []byte {
		hello, err := proto.Marshal(&protocol.Hello{
			ProtocolVersion: 1, ClusterId: "test", Name: "artist", Role: "user",
			Release: release, SupportedLevel: level.Encode(),
		})
		require.NoError(t, err)
		return hello
	}
	hello := encodeHello("v0.3.0+0c21937c", feature.Level2)
	exchangeFrame := func(client *stream, kind frameKind, body []byte) error {
		header := frameHeader{kind: kind, method: method, timeout: time.Minute}
		require.NoError(t, client.sendFrame(t.Context(), header, body, nil))
		_, reply, err := client.readResponse()
		require.NoError(t, err)
		return reply.failure
	}
	dialServer := func() *stream {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return newStream(socket, nil, nil)
	}
	level.Store(feature.Level2.Encode())
	require.ErrorContains(t, exchangeFrame(dialServer(), kindHello, encodeHello("", feature.Level1)),
		"runs cowstore v0.1.0, which this release does not serve")
	require.ErrorContains(t, exchangeFrame(dialServer(), kindHello, encodeHello("v0.2.0", feature.Level2)),
		"runs cowstore v0.2.0, which this release does not serve")
	opened := dialServer()
	require.NoError(t, exchangeFrame(opened, kindHello, hello))
	require.NoError(t, exchangeFrame(opened, kindRequest, nil))

	level.Store(feature.Level3.Encode())
	for _, err := range []error{exchangeFrame(opened, kindRequest, nil), exchangeFrame(dialServer(), kindHello, hello)} {
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		require.ErrorContains(t, err, `"artist" at 127.0.0.1 runs cowstore v0.3.0`)
	}
	method = protocol.GetSettings.ID
	require.NoError(t, exchangeFrame(opened, kindRequest, nil))
}
