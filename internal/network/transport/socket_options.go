package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	connectTimeout = 2500 * time.Millisecond
	// acknowledgementTimeout ends a connection across a network partition. Otherwise TCP's exponential backoff would
	// keep it silent long after the partition has healed.
	acknowledgementTimeout = 10 * time.Second
	// keepAliveTime exceeds idleTimeout, so that probes are sent only if a peer has vanished or a call lasts that long.
	keepAliveTime = 2 * idleTimeout
	// maxUnsentBytes bounds the kernel's queue, so that the progress of a write is that of the link.
	maxUnsentBytes = 256 << 10
	// delayedAcknowledgementTime is Linux's TCP_DELACK_MIN, after which a socket stops delaying its acknowledgements.
	delayedAcknowledgementTime = 40 * time.Millisecond
)

var dialer = net.Dialer{
	Timeout:   connectTimeout,
	KeepAlive: keepAliveTime,
	Control: func(network, address string, socket syscall.RawConn) error {
		return errors.Join(disableLoopbackPacing(network, address, socket), configureSocket(socket, setClientOptions))
	},
}

func setClientOptions(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds())),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		// The acknowledgements of the handshake travel with its messages.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
		// Closing takes one packet instead of three, and frees the port at once.
		unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
	)
}

// delayAcknowledgements precedes a request whose response another request is likely to follow. That one then carries
// the acknowledgement, which Linux sends in a segment of its own once the connection has been idle.
func (s *rawSocket) delayAcknowledgements() {
	if sched.System.Now()-time.Duration(s.lastReadAt.Load()) >= delayedAcknowledgementTime {
		// A failure costs one segment.
		_ = configureSocket(s.raw, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		})
	}
}

// DialSocket opens every outgoing connection. Only the fault tool replaces it, before it creates a Client.
var DialSocket = dialer.DialContext

// Listen returns a listener for Server.Serve.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: keepAliveTime, Control: disableLoopbackPacing}).Listen(ctx, "tcp", address)
}

// disableLoopbackPacing selects Reno, which every kernel has, where there is no network to congest. A host that
// defaults to BBR otherwise sets a timer for each segment (journal/read-path.md).
func disableLoopbackPacing(_, address string, socket syscall.RawConn) error {
	if endpoint, _ := netip.ParseAddrPort(address); !endpoint.Addr().IsLoopback() {
		return nil
	}
	return configureSocket(socket, func(descriptor int) error {
		// net.ipv4.tcp_allowed_congestion_control may exclude Reno, and the host's default works too.
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		return nil
	})
}

func configureSocket(socket syscall.RawConn, setOption func(descriptor int) error) (optionError error) {
	err := socket.Control(func(descriptor uintptr) { optionError = setOption(int(descriptor)) })
	return errors.Join(err, optionError)
}
