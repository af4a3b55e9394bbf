package provision

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// These checks apply to new nodes only, because a configuration that an earlier release wrote must still load.

// minStoreCapacity is the size of two blocks of the default block_size.
const minStoreCapacity = 8 << 20

// hostNamePattern requires a letter in the last label, so that a mistyped IP address is not a name (RFC 1123).
var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// normalizeAddress checks that other machines can dial address, and returns the form by which addresses are compared.
func normalizeAddress(address string) (string, error) {
	if err := config.ValidateAddress("address", address); err != nil {
		return "", err
	}
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		ip := parsed.Addr().Unmap()
		if !ip.IsGlobalUnicast() && !ip.IsLoopback() && !ip.IsLinkLocalUnicast() {
			return "", fmt.Errorf("address=%q does not identify one machine: give the address at which others reach the "+
				"node (only listen_address may be a wildcard)", address)
		}
		return netip.AddrPortFrom(ip, parsed.Port()).String(), nil
	}
	host, port, _ := net.SplitHostPort(address)
	if !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("address=%q has neither a valid IP address nor a valid host name", address)
	}
	return net.JoinHostPort(strings.ToLower(strings.TrimSuffix(host, ".")), strings.TrimLeft(port, "0")), nil
}

// validateListenAddress checks the host and port of an optional address. The error names key.
func validateListenAddress(key, address string) error {
	host, port, _ := net.SplitHostPort(address) // Document.Validate reports this error.
	if _, err := net.LookupPort("tcp", port); err != nil {
		return fmt.Errorf("%s=%q has an invalid port: expected 0 to 65535", key, address)
	}
	if _, err := netip.ParseAddr(host); err != nil && host != "" && !hostNamePattern.MatchString(host) {
		return fmt.Errorf("%s=%q has neither a valid IP address nor a valid host name", key, address)
	}
	return nil
}

// ValidateCapacity checks the capacity of a new store, for which 0 means no limit.
func ValidateCapacity(capacity int64) error {
	if capacity != 0 && capacity < minStoreCapacity {
		return errcode.InvalidArgument.Errorf("capacity=%d bytes is below the minimum of %s: add a unit, as in 18TB",
			capacity, units.FormatSize(minStoreCapacity))
	}
	return nil
}

// validateFailureDomain refuses what a line ending or a comment in a host list adds to the name of a rack or machine.
func validateFailureDomain(key, name string) error {
	isInvalid := func(character rune) bool {
		return !unicode.IsPrint(character) || character == unicode.ReplacementChar || character == '#'
	}
	if strings.ContainsFunc(name, isInvalid) || name != strings.TrimSpace(name) {
		return fmt.Errorf("%s=%q must have no control character, '#' or surrounding space: check the host list for "+
			"CRLF line endings and comments", key, name)
	}
	return nil
}

// validateNewMembers is config.ValidateMembers on normalized addresses.
func validateNewMembers(members []config.Member) (err error) {
	normalized := slices.Clone(members)
	for index, member := range members {
		if normalized[index].Address, err = normalizeAddress(member.Address); err != nil {
			return fmt.Errorf("catalog replica %q: %w", member.Name, err)
		}
	}
	return config.ValidateMembers(normalized)
}

// validateNewNode checks document, which embeds node, and describes it.
func (a *Authority) validateNewNode(node config.Node, document config.Document) (issuedNode, error) {
	address, err := normalizeAddress(node.Address)
	issued := issuedNode{Name: node.Name, Address: address}
	err = cmp.Or(document.Validate(), err, validateListenAddress("listen_address", node.ListenAddress),
		validateListenAddress("metrics_address", node.MetricsAddress))
	for _, member := range a.Members {
		if other, _ := normalizeAddress(member.Address); other == address && member.Name != node.Name {
			err = cmp.Or(err, fmt.Errorf("address=%s is already that of catalog replica %s", address, member.Name))
		}
	}
	if catalog, ok := document.(*config.Catalog); ok {
		issued.Rack = catalog.Rack
		err = cmp.Or(err, validateFailureDomain("rack", catalog.Rack))
	}
	if proxy, ok := document.(*config.Proxy); ok {
		issued.Rack = proxy.Rack
		err = cmp.Or(err, validateFailureDomain("rack", proxy.Rack))
	}
	if server, ok := document.(*config.BlockServer); ok {
		issued.Machine, issued.Rack = server.Machine, server.Rack
		err = cmp.Or(err, validateFailureDomain("machine", server.Machine), validateFailureDomain("rack", server.Rack))
		for _, store := range server.Stores {
			err = cmp.Or(err, ValidateCapacity(int64(store.Capacity)))
		}
	}
	return issued, err
}
