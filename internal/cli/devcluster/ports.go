package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"
)

// Nodes listen below the ephemeral ports, so that no outgoing connection takes a stopped node's port. Linux starts
// those at 32768 by default, and some hosts at 16384.
const (
	firstPort       = 10000
	endPort         = 16384
	maxPortAttempts = 1000
)

// reservations maps each address that this process has reserved to its UDP socket,
// which a finalizer would otherwise close.
var reservations sync.Map

// AddressSet holds the addresses that are assigned to nodes, whether or not those are listening.
type AddressSet map[string]bool

// AllocateAddress adds a free loopback address to the set and returns it.
func (s AddressSet) AllocateAddress() (string, error) {
	var lastErr error
	for range maxPortAttempts {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(endPort-firstPort))
		if s[address] {
			continue
		}
		if lastErr = reserveAddress(address); lastErr == nil {
			s[address] = true
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free loopback port from %d to %d: %w", firstPort, endPort-1, lastErr)
}

// reserveAddress fails unless address is free for TCP. It then binds the UDP port of the same number until the process
// exits, so that no other cluster allocates the address while its node is not listening.
func reserveAddress(address string) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if err := probeTCPAddress(netip.MustParseAddrPort(address)); err != nil {
		return errors.Join(fmt.Errorf("bind tcp %s: %w", address, err), reservation.Close())
	}
	reservations.Store(address, reservation)
	return nil
}

// probeTCPAddress binds address as a listener would, but does not listen. A concurrently forked child has a copy of the
// socket until its exec, and a listening copy would keep the node from binding.
func probeTCPAddress(address netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	return errors.Join(err, unix.Close(descriptor))
}

// ReserveAddresses reserves the addresses that another process, such as `dev up`, allocated to the nodes. It fails
// while a third process is checking one of them.
func (c *Cluster) ReserveAddresses() error {
	content, err := loadManifest(c.directory)
	if err != nil {
		return err
	}
	for _, node := range content.Nodes {
		for _, address := range []string{node.Address, node.MetricsAddress} {
			if _, isReserved := reservations.Load(address); isReserved {
				continue
			}
			reservation, err := net.ListenPacket("udp", address)
			if err != nil {
				return err
			}
			reservations.Store(address, reservation)
		}
	}
	return nil
}
