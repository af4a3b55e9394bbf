package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestPacerDelaysOnlyWritesBeyondItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, writeCount = time.Millisecond, 100
		pacer := flushPacer{getInterval: func() time.Duration { return interval }, dueTime: -1 << 62}
		for range writeCount {
			require.Zero(t, pacer.recordWrite())
			time.Sleep(interval)
		}
		start := time.Now()
		for range writeCount {
			time.Sleep(pacer.recordWrite())
		}
		require.Equal(t, (writeCount-flushBurst)*interval, time.Since(start))
	})
}

func TestPacedConnectionDeliversEveryCall(t *testing.T) {
	server := startServer(t, true)
	client := server.newClient(t, artist, "test")
	for index := range 50 {
		payload := make([]byte, index%2)
		_, echo, err := echoMethod.CallWithPayload(t.Context(), client, server.address, &protocol.Empty{}, [][]byte{payload})
		require.NoError(t, err)
		echo.Release()
		client.SetFlushInterval(server.address, 2*time.Millisecond)
	}
}

func TestSilentConnectionsDelayNoHandshake(t *testing.T) {
	server := startServer(t, true)
	for range 4 * cap(newHandshakeSlots()) {
		socket, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
	}
	// If they held the slots, they would outlast this client's own handshakeTimeout.
	_, err := echoMethod.Call(t.Context(), server.newClient(t, artist, "test"), server.address, &protocol.Empty{})
	require.NoError(t, err)
}
