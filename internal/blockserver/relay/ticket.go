package relay

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// Consecutive groups of groupSize readers go to consecutive relays, so that a short burst causes few fetches.
	groupSize = 4
	// Beyond minRelayCount, a block gets one relay for each readersPerRelay readers.
	minRelayCount, maxRelayCount, readersPerRelay = 16, 64, 32
	// rankingPeriod is the number of redirects after which a block's relays are chosen again.
	rankingPeriod = 256
)

// rankRelays orders addresses by rendezvous hashing, so that the members of a block tend to choose the same relays.
func rankRelays(key block.Key, addresses []string, memberAddress string) []string {
	prefix, weights := key.String(), make(map[string]uint64, len(addresses))
	for _, address := range addresses {
		weights[address] = xxhash.Sum64String(prefix + address)
	}
	delete(weights, memberAddress)
	ranked := slices.SortedFunc(maps.Keys(weights), func(a, b string) int { return cmp.Compare(weights[a], weights[b]) })
	return ranked[:min(len(ranked), maxRelayCount)]
}

// buildPath returns the path from the member to the relay of the reader that follows redirectCount others. The tree has
// the layout of a binary heap, with the member at index 0.
func buildPath(memberAddress string, relays []string, redirectCount int) (path []string) {
	relayCount := min(len(relays), max(minRelayCount, redirectCount/readersPerRelay))
	for index := 1 + redirectCount/groupSize%relayCount; index > 0; index = (index - 1) / 2 {
		path = append(path, relays[index-1])
	}
	path = append(path, memberAddress)
	slices.Reverse(path)
	return path
}

func (s *Service) signPath(key block.Key, path []string) []byte {
	mac := hmac.New(sha256.New, s.options.TicketKey)
	mac.Write(fmt.Appendf(nil, "cowstore relay 1 %s %q", key, path))
	return mac.Sum(nil)
}

// verifyTicket keeps a client from choosing the addresses that a relay calls and trusts.
func (s *Service) verifyTicket(key block.Key, ticket *protocol.RelayTicket) error {
	if !hmac.Equal(ticket.Signature, s.signPath(key, ticket.Path)) {
		return errcode.PermissionDenied.Errorf("the request has no valid relay ticket for block %s", key.ID)
	}
	return nil
}
