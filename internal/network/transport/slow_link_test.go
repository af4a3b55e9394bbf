package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// beginFrame returns a connection on which the head of an Echo request with payloadLength bytes has been sent.
func (f *fixture) beginFrame(t *testing.T, payloadLength int) *stream {
	socket, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	client := newStream(socket, nil, nil)
	t.Cleanup(client.close)
	require.NoError(t, client.sendHello(t.Context(), ClientOptions{Identity: artist, ClusterID: "test"}, false))
	header := frameHeader{kind: kindRequest, method: echoMethod.ID, timeout: time.Minute}
	require.NoError(t, client.writeParts(encodeFrameHead(header, nil, payloadLength)))
	return client
}

func TestSlowFramesLeaveMemoryForFastOnes(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	server := startServer(t, false)
	var slowClients []*stream
	for range requestMemoryLimit / size {
		slowClients = append(slowClients, server.beginFrame(t, size))
	}
	time.Sleep(fastFrameTimeout)
	client := server.newClient(t, artist, "test")
	require.Eventually(t, func() bool {
		for _, slow := range slowClients {
			require.NoError(t, slow.writeParts([]byte{0}))
		}
		_, _, err := echoMethod.CallWithPayload(t.Context(), client, server.address, nil, [][]byte{make([]byte, size)})
		return err == nil
	}, transferTimeout/2, 100*time.Millisecond)
}

func TestFrameMayTakeLongerThanTheTransferTimeout(t *testing.T) {
	t.Parallel()
	const size = int(transferTimeout/time.Second) + 2
	client := startServer(t, false).beginFrame(t, size)
	for range size {
		time.Sleep(time.Second)
		require.NoError(t, client.writeParts([]byte{0}))
	}
	_, reply, err := client.readResponse()
	require.NoError(t, errors.Join(err, reply.failure))
}

func TestBytesInTheKernelsQueueCountAsProgress(t *testing.T) {
	t.Parallel()
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	_, err := echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
	pooled := client.acquireConnection(server.address)
	defer client.releaseConnection(pooled)
	// The kernel paces no segment before the tenth.
	for range 10 {
		_, err = echoMethod.Call(t.Context(), client, server.address, nil)
		require.NoError(t, err)
	}
	require.NoError(t, configureSocket(pooled.socket.Load().raw, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, maxUnsentBytes/16)
	}))
	ctx, cancel := rpc.WithProgressTimeout(t.Context(), sched.System, client, server.address, 10*time.Second)
	defer cancel()
	_, _, err = echoMethod.CallWithPayload(ctx, client, server.address, nil, [][]byte{make([]byte, maxUnsentBytes-1024)})
	require.NoError(t, err)
}
