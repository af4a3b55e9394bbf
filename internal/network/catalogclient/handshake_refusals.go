package catalogclient

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// errNotCatalog means that a node lacks a method that the catalog replicas of every release have.
var errNotCatalog = errors.New("is not a catalog replica: correct `catalogs` in the configuration file")

// handshakeRefusals has, for each replica to which a request could not be sent, whether it refused the handshake or is
// another kind of node.
type handshakeRefusals map[string]bool

// classifyResult makes a refused handshake the request's answer only if no replica is left to ask, and most have
// refused. Until then the replica is at fault, and counts as unreachable.
func (h *handshakeRefusals) classifyResult(client *Client, address string, err error) error {
	isRefused := errors.Is(err, rpc.ErrHandshakeRefused) || errors.Is(err, errNotCatalog)
	if !isRefused && !errors.Is(err, errcode.Unreachable) {
		delete(*h, address)
		return err
	}
	if *h == nil {
		*h = handshakeRefusals{}
	}
	(*h)[address] = isRefused
	if isRefused && !h.isConclusive(client.ListAddresses()) {
		return errcode.Unreachable.Errorf("%s", err.Error())
	}
	return err
}

func (h *handshakeRefusals) isConclusive(addresses []string) bool {
	refusalCount := 0
	for _, address := range addresses {
		isRefused, hasFailed := (*h)[address]
		if !hasFailed {
			return false
		}
		if isRefused {
			refusalCount++
		}
	}
	return 2*refusalCount > len(addresses)
}
