package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

var (
	echoMethod   = rpc.NewMethod[protocol.Empty, protocol.Hello](1, "Echo", rpc.RoleUser)
	adminMethod  = rpc.NewMethod[protocol.Empty, protocol.Empty](2, "Administer", rpc.RoleAdmin)
	blockMethod  = rpc.NewMethod[protocol.Empty, protocol.Empty](3, "Block", rpc.RoleUser)
	oneWayMethod = rpc.NewOneWayMethod[protocol.Attempt, protocol.Empty](4, "Notify", rpc.RoleServer)
	artist       = rpc.Peer{Name: "artist", Role: rpc.RoleUser}
	serverPeer   = rpc.Peer{Name: "server", Role: rpc.RoleServer}
)

type fixture struct {
	address   string
	authority *auth.KeyPair
	// received gets the number of each Notify request, and 0 for each Block request.
	received chan uint32
	stop     context.CancelFunc
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t testing.TB, secure bool, registrations ...func(*rpc.Mux)) *fixture {
	listener := listen(t)
	ctx, stop := context.WithCancel(t.Context())
	f := &fixture{address: listener.Addr().String(), received: make(chan uint32, 1000), stop: stop}
	options := ServerOptions{ClusterID: "test", Logger: slog.New(slog.DiscardHandler)}
	if secure {
		authority, err := auth.NewAuthority("test")
		require.NoError(t, err)
		f.authority = &authority
		options.TLS = f.issueTLS(t, serverPeer, auth.NewServerTLS)
	}
	var mux rpc.Mux
	rpc.HandleWithPayload(&mux, echoMethod, func(
		ctx context.Context, _ *protocol.Empty, payload []byte,
	) (*protocol.Hello, *buffer.Buffer, error) {
		echo := buffer.Get(len(payload))
		copy(echo.Bytes, payload)
		return &protocol.Hello{Name: rpc.GetPeer(ctx).Name}, echo, nil
	})
	rpc.Handle(&mux, adminMethod, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	rpc.Handle(&mux, blockMethod, func(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
		f.received <- 0
		<-ctx.Done()
		return nil, ctx.Err()
	})
	rpc.Handle(&mux, oneWayMethod, func(_ context.Context, request *protocol.Attempt) (*protocol.Empty, error) {
		f.received <- request.Number
		return nil, nil
	})
	for _, register := range registrations {
		register(&mux)
	}
	served := make(chan error)
	go func() { served <- NewServer(&mux, options).Serve(ctx, listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return f
}

func (f *fixture) issueTLS(
	t testing.TB, peer rpc.Peer, configure func(string, auth.KeyPair) (*tls.Config, error),
) *tls.Config {
	identity, err := auth.IssueCertificate(*f.authority, peer)
	require.NoError(t, err)
	config, err := configure(f.authority.Certificate, identity)
	require.NoError(t, err)
	return config
}

func (f *fixture) newClient(t testing.TB, peer rpc.Peer, clusterID string) *Client {
	options := ClientOptions{Identity: peer, ClusterID: clusterID}
	if f.authority != nil {
		// The claimed identity must be ignored in favour of the certificate's.
		options.TLS, options.Identity = f.issueTLS(t, peer, auth.NewClientTLS), serverPeer
	}
	client := NewClient(options)
	t.Cleanup(client.Close)
	return client
}

func TestConcurrentCallsKeepTheirPayloadAndIdentity(t *testing.T) {
	for _, secure := range []bool{false, true} {
		server := startServer(t, secure)
		client := server.newClient(t, artist, "test")
		var calls errgroup.Group
		for index := range 200 {
			calls.Go(func() error {
				sent := make([]byte, []int{0, 1, 4095, 70_000, 1<<20 + 3}[index%5])
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(sent)
				parts := [][]byte{sent[:len(sent)/3], sent[len(sent)/3:]}
				response, echo, err := echoMethod.CallWithPayload(t.Context(), client, server.address, nil, parts)
				if err == nil && (response.Name != artist.Name || len(sent) > 0 && !bytes.Equal(sent, echo.Bytes)) {
					err = fmt.Errorf("call index=%d returned name=%q or another payload", index, response.Name)
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
		_, err := adminMethod.Call(t.Context(), client, server.address, nil)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	}
}

func TestOneWayRequestsArriveInOrder(t *testing.T) {
	server := startServer(t, true)
	client := server.newClient(t, serverPeer, "test")
	for number := range uint32(cap(server.received)) {
		_, err := oneWayMethod.Call(t.Context(), client, server.address, &protocol.Attempt{Number: number})
		require.NoError(t, err)
	}
	for number := range uint32(cap(server.received)) {
		require.Equal(t, number, <-server.received)
	}
}

func TestSentAndUnsentRequestsFailDifferently(t *testing.T) {
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	go func() { <-server.received; server.stop() }()
	_, err := blockMethod.Call(t.Context(), client, server.address, nil)
	require.ErrorIs(t, err, errcode.NoResponse)
	_, err = blockMethod.Call(t.Context(), server.newClient(t, artist, "test"), server.address, nil)
	require.ErrorIs(t, err, errcode.Unreachable)
}

func TestHandshakeRefusesOtherClusters(t *testing.T) {
	server, other := startServer(t, true), startServer(t, true)
	for _, client := range []*Client{server.newClient(t, artist, "other"), other.newClient(t, artist, "test")} {
		_, err := echoMethod.Call(t.Context(), client, server.address, nil)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	}
	_, err := echoMethod.Call(t.Context(), new(fixture).newClient(t, artist, "test"), server.address, nil)
	require.ErrorContains(t, err, "tls=false")
}

func TestGarbageAndUnknownVersionsAreRefused(t *testing.T) {
	server := startServer(t, false)
	hello, err := proto.Marshal(&protocol.Hello{ProtocolVersion: 99})
	require.NoError(t, err)
	for input, expected := range map[string]string{
		"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n":                     "",
		string(encodeFrameHead(frameHeader{kind: kindHello}, hello, 0)): "protocol version 99",
	} {
		socket, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		_, err = io.WriteString(socket, input)
		require.NoError(t, err)
		reply, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.Contains(t, string(reply), expected)
		require.NoError(t, socket.Close())
	}
	_, err = echoMethod.Call(t.Context(), server.newClient(t, artist, "test"), server.address, nil)
	require.NoError(t, err)
}

func TestRequestPastTheMemoryLimitIsRefused(t *testing.T) {
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	payload := [][]byte{make([]byte, rpc.MaxPayloadSize)}
	for range requestMemoryLimit / (rpc.MaxPayloadSize + requestOverhead) {
		go func() { _, _, _ = blockMethod.CallWithPayload(t.Context(), client, server.address, nil, payload) }()
		<-server.received
	}
	_, _, err := blockMethod.CallWithPayload(t.Context(), client, server.address, nil, payload)
	require.ErrorIs(t, err, errcode.Overloaded)
	_, err = echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
}

func TestClientsThatHoldAllRequestMemoryDoNotBlockAProxy(t *testing.T) {
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	for range requestMemoryLimit / requestOverhead {
		go func() { _, _ = blockMethod.Call(t.Context(), client, server.address, nil) }()
		<-server.received
	}
	_, err := echoMethod.Call(t.Context(), client, server.address, nil)
	require.ErrorIs(t, err, errcode.Overloaded)
	_, err = echoMethod.Call(t.Context(), server.newClient(t, serverPeer, "test"), server.address, nil)
	require.NoError(t, err)
}

func TestCallEndsWhileTheServerReadsNothing(t *testing.T) {
	listener := listen(t)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			_, _ = newStream(socket, nil, nil).acceptHello(t.Context(), NewServer(nil, ServerOptions{ClusterID: "test"}))
			<-t.Context().Done()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	client, payload := new(fixture).newClient(t, artist, "test"), [][]byte{make([]byte, rpc.MaxPayloadSize)}
	_, _, err := echoMethod.CallWithPayload(ctx, client, listener.Addr().String(), nil, payload)
	require.Error(t, err)
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(encodeFrameHead(frameHeader{kind: kindError, requestID: 7}, []byte{8, 3}, 1), 1))
	f.Fuzz(func(t *testing.T, input []byte) {
		header, headerError := readFrameHeader(bufio.NewReader(bytes.NewReader(input)))
		socket := &rawSocket{clock: new(transferClock)}
		requestID, _, err := (&stream{socket: socket, reader: bufio.NewReader(bytes.NewReader(input))}).readResponse()
		if err == nil {
			require.NoError(t, headerError)
			require.Equal(t, header.requestID, requestID)
			require.LessOrEqual(t, frameHeaderSize+header.bodyLength+header.payloadLength, len(input))
		}
	})
}

// BenchmarkEcho sends 64 KiB in each direction.
func BenchmarkEcho(b *testing.B) {
	for _, secure := range []bool{false, true} {
		b.Run(fmt.Sprintf("tls=%t", secure), func(b *testing.B) {
			server, payload := startServer(b, secure), [][]byte{make([]byte, 64<<10)}
			b.ReportAllocs()
			b.RunParallel(func(iterations *testing.PB) {
				client := server.newClient(b, artist, "test")
				for iterations.Next() {
					_, echo, err := echoMethod.CallWithPayload(b.Context(), client, server.address, nil, payload)
					require.NoError(b, err)
					echo.Release()
				}
			})
		})
	}
}

// BenchmarkConnect makes each call on a new connection, as a client does that uses more servers than it
// has connections.
func BenchmarkConnect(b *testing.B) {
	server := startServer(b, true)
	options := ClientOptions{TLS: server.issueTLS(b, artist, auth.NewClientTLS), ClusterID: "test"}
	for b.Loop() {
		client := NewClient(options)
		_, err := echoMethod.Call(b.Context(), client, server.address, nil)
		require.NoError(b, err)
		client.Close()
	}
}
