package config

import (
	"fmt"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Proxy configures a standalone proxy. It has no token_key, because it neither issues nor checks leases.
type Proxy struct {
	// Rack lets a block server report through proxies that do not fail together with it.
	Rack string `toml:"rack,omitempty"`
	// ConfigDirectory is that of the configuration file. The proxy saves the catalog's addresses there, if it can.
	ConfigDirectory string `toml:"-"`
	Node
}

// LoadProxy reads a proxy's configuration.
func LoadProxy(path string) (Proxy, error) {
	var proxy Proxy
	configPath, err := proxy.load(path, &proxy)
	proxy.ConfigDirectory = filepath.Dir(configPath)
	return proxy, err
}

// Validate implements Document.
func (p Proxy) Validate() error {
	if p.Kind != rpc.KindProxy {
		return fmt.Errorf("kind=%q, expected %q: pass a file that `cowstore init proxy` wrote", p.Kind, rpc.KindProxy)
	}
	return p.validateEndpoints()
}
