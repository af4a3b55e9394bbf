package devcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/BurntSushi/toml"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/network/config"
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
	for attempt := range 2 * maxPortAttempts {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(endPort-firstPort))
		if s[address] {
			continue
		}
		// Clusters that were never deleted may own nearly every port, so the later attempts accept theirs.
		if lastErr = reserveAddress(address, attempt >= maxPortAttempts); lastErr == nil {
			s[address] = true
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free loopback port from %d to %d: %w", firstPort, endPort-1, lastErr)
}

// reserveAddress fails unless address is free for TCP and, without allowsOwned, belongs to no existing cluster. It then
// binds the UDP port of the same number until the process exits, which excludes every concurrent allocation.
func reserveAddress(address string, allowsOwned bool) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if err = probeTCPAddress(address); err == nil && !allowsOwned && hasOwner(address) {
		err = fmt.Errorf("address %s belongs to another development cluster: %w", address, unix.EADDRINUSE)
	}
	if err != nil {
		return errors.Join(err, reservation.Close())
	}
	reservations.Store(address, reservation)
	return nil
}

// getOwnerLinkPath returns the path of the symlink to the manifest of the cluster that last allocated address.
func getOwnerLinkPath(address string) string {
	return fmt.Sprintf("/dev/shm/cowstore-ports-%d/%s", os.Getuid(), address)
}

// hasOwner reports whether a cluster of this user has a node at address, running or not.
func hasOwner(address string) bool {
	content, _ := os.ReadFile(getOwnerLinkPath(address)) // The link of a deleted cluster dangles.
	return bytes.Contains(content, []byte(strconv.Quote(address)))
}

// recordOwner keeps other clusters from allocating the addresses of node until manifestPath is deleted. Without a
// writable /dev/shm, only this process's reservations protect them.
func recordOwner(node Node, manifestPath string) {
	for _, address := range []string{node.Address, node.MetricsAddress} {
		linkPath := getOwnerLinkPath(address)
		if target, _ := os.Readlink(linkPath); target != manifestPath {
			_ = os.MkdirAll(filepath.Dir(linkPath), 0o700)
			_ = os.Remove(linkPath)
			_ = os.Symlink(manifestPath, linkPath)
		}
	}
}

// checkListenAddresses fails if another process listens on an address of the node configuration at configPath. The node
// itself reports every other mistake in that file.
func checkListenAddresses(configPath string) error {
	var node config.Node
	_, _ = toml.DecodeFile(configPath, &node)
	for _, address := range []string{cmp.Or(node.ListenAddress, node.Address), node.MetricsAddress} {
		if err := probeTCPAddress(address); errors.Is(err, unix.EADDRINUSE) {
			return fmt.Errorf("%w: stop the process that listens there", err)
		}
	}
	return nil
}

// probeTCPAddress binds address as a listener would, but does not listen. A concurrently forked child has a copy of the
// socket until its exec, and a listening copy would keep the node from binding.
func probeTCPAddress(address string) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().Is4() {
		return fmt.Errorf("address=%q is not an IPv4 address with a port", address)
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())})
	}
	if err = errors.Join(err, unix.Close(descriptor)); err != nil {
		return fmt.Errorf("bind tcp %s: %w", address, err)
	}
	return nil
}
