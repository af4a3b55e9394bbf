package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A UDP socket refuses TCP_CONGESTION on every host.
func TestRefusedCongestionControlIsNotAnError(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, disableLoopbackPacing("tcp", socket.LocalAddr().String(), raw))
}

func TestRequestToAnIdleProxyDelaysItsAcknowledgement(t *testing.T) {
	server := startServer(t, false)
	client := server.newClient(t, artist, "test")
	_, err := echoMethod.Call(t.Context(), client, server.address, nil)
	require.NoError(t, err)
	pooled := client.acquireConnection(server.address)
	defer client.releaseConnection(pooled)
	socket := pooled.socket.Load()
	pooled.isProxy = true
	socket.lastReadAt.Add(-int64(delayedAcknowledgementTime))
	require.NoError(t, configureSocket(socket.raw, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	}))

	go func() { _, _ = blockMethod.Call(t.Context(), client, server.address, nil) }()
	<-server.received
	require.NoError(t, configureSocket(socket.raw, func(descriptor int) error {
		isQuick, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK)
		require.Zero(t, isQuick)
		return err
	}))
}
