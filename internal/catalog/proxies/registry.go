// Package proxies is the catalog's registry of standalone proxies. A proxy registers when it starts, and is listed
// until an administrator removes it.
package proxies

import (
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxProxyCount bounds the list that every client holds, and the streams of a catalog replica.
const maxProxyCount = 256

var (
	proxyTable      = state.NewTable[protocol.Proxy](220) // name
	registryVersion = state.NewCounter(221)

	registerCommand = state.NewCommand[protocol.Proxy, protocol.Empty](220, "RegisterProxy")
	removeCommand   = state.NewCommand[protocol.RemoveProxyRequest, protocol.Empty](221, "RemoveProxy")
)

// RegisterCommands adds the package's commands to machine.
func RegisterCommands(machine *state.Machine) {
	registerCommand.Register(machine, applyRegister)
	removeCommand.Register(machine, applyRemove)
}

// List returns the proxies that are not removed, sorted by name.
func List(reader state.Reader) (proxies []*protocol.Proxy) {
	for _, proxy := range proxyTable.Scan(reader, nil, nil) {
		if !proxy.IsRemoved {
			proxies = append(proxies, proxy)
		}
	}
	return proxies
}

// ListRemovedNames returns the sorted names whose certificates every node refuses.
func ListRemovedNames(reader state.Reader) (names []string) {
	for _, proxy := range proxyTable.Scan(reader, nil, nil) {
		if proxy.IsRemoved {
			names = append(names, proxy.Name)
		}
	}
	return names
}

// GetVersion returns a number that rises whenever the result of List changes.
func GetVersion(reader state.Reader) uint64 { return registryVersion.Get(reader) }

// checkRegistration reports whether proxy is registered already, or why it cannot be.
func checkRegistration(reader state.Reader, proxy *protocol.Proxy) (isRegistered bool, err error) {
	existing := proxyTable.Get(reader, state.Key(proxy.Name))
	if existing.GetIsRemoved() {
		return false, errcode.PermissionDenied.Errorf(
			"proxy %q was removed: create one with another name with `cowstore init proxy`", proxy.Name)
	}
	if existing != nil && existing.Address == proxy.Address && existing.Rack == proxy.Rack {
		return true, nil
	}
	proxyCount := 1
	for _, other := range List(reader) {
		if other.Name == proxy.Name {
			continue
		}
		if other.Address == proxy.Address {
			return false, errcode.Conflict.Errorf("address=%s is that of proxy %q: run `cowstore proxy remove %s` first",
				proxy.Address, other.Name, other.Name)
		}
		proxyCount++
	}
	return false, limits.Check("number of proxies", proxyCount, maxProxyCount)
}

func applyRegister(tx *state.Tx, proxy *protocol.Proxy) (*protocol.Empty, error) {
	isRegistered, err := checkRegistration(tx, proxy)
	if err == nil && !isRegistered {
		saveProxy(tx, proxy)
	}
	return &protocol.Empty{}, err
}

func applyRemove(tx *state.Tx, request *protocol.RemoveProxyRequest) (*protocol.Empty, error) {
	if !proxyTable.Has(tx, state.Key(request.Name)) {
		return nil, errcode.NotFound.Errorf("proxy %q does not exist: `cowstore proxy ls` lists the proxies", request.Name)
	}
	saveProxy(tx, &protocol.Proxy{Name: request.Name, IsRemoved: true})
	return &protocol.Empty{}, nil
}

func saveProxy(tx *state.Tx, proxy *protocol.Proxy) {
	proxyTable.Put(tx, state.Key(proxy.Name), proxy)
	registryVersion.Increment(tx)
}
