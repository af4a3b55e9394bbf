package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// A block server asks askedProxyCount proxies once the catalog has not answered a fetch for relayDelay.
	relayDelay      = 500 * time.Millisecond
	askedProxyCount = 2
)

// addProxySource makes a block server that is cut off from the catalog also refuse the users that proxies refuse. Such
// a list admits nobody, is never saved, and lasts only until the catalog answers, so it needs no trust in the proxy.
func (f *revocationFilter) addProxySource(caller rpc.Caller, catalog *catalogclient.Client) {
	f.askProxies = func(ctx context.Context) {
		proxies := catalog.ListProxies()
		for _, index := range rand.Perm(len(proxies))[:min(len(proxies), askedProxyCount)] {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
				defer cancel()
				if list, err := protocol.GetProxyRevocations.Call(ctx, caller, proxies[index].Address, nil); err == nil {
					f.addRelayedRevocations(list.CredentialIds)
				}
			}()
		}
	}
}

func (f *revocationFilter) addRelayedRevocations(credentialIDs []uint64) {
	// maxCount bounds the memory that a faulty proxy can take.
	const maxCount = 1 << 20
	for {
		previous := f.relayed.Load()
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous.GetCredentialIds(), credentialIDs))))
		if len(union) > maxCount || f.relayed.CompareAndSwap(previous, &protocol.RevocationList{CredentialIds: union}) {
			return
		}
	}
}
