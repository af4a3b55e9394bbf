package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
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
