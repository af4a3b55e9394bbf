package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
)

// TokenKeySize is the length of Node.TokenKey in bytes.
const TokenKeySize = 32

// Node holds the keys that all kinds of node share.
type Node struct {
	// Address is the HOST:PORT at which others reach the node.
	Address string `toml:"address"`
	// ListenAddress defaults to Address.
	ListenAddress  string `toml:"listen_address,omitempty"`
	MetricsAddress string `toml:"metrics_address,omitempty"`
	// ProfileAddress serves Go profiles. They are off if it is empty.
	ProfileAddress string `toml:"profile_address,omitempty"`
	// TokenKey signs lease tokens. Catalog replicas and block servers hold the same key, and nobody else does.
	TokenKey Secret `toml:"token_key,omitempty" json:"-"`
	Client
}

// Validate implements Document.
func (n Node) Validate() error {
	if len(n.TokenKey) != TokenKeySize {
		return fmt.Errorf("token_key has %d bytes, expected %d", len(n.TokenKey), TokenKeySize)
	}
	return n.validateEndpoints()
}

func (n Node) validateEndpoints() error {
	return cmp.Or(
		ValidateAddress("address", n.Address),
		validateOptionalAddress("listen_address", n.ListenAddress),
		validateOptionalAddress("metrics_address", n.MetricsAddress),
		validateOptionalAddress("profile_address", n.ProfileAddress),
		n.Client.Validate(),
	)
}

// load reads document, which embeds n, and returns the absolute path of the file.
func (n *Node) load(path string, document Document) (string, error) {
	if err := Load(path, document); err != nil {
		return "", err
	}
	n.watchFile(path)
	if n.ListenAddress == "" {
		n.ListenAddress = chooseListenAddress(n.Address, net.LookupHost)
	}
	return filepath.Abs(path)
}

// chooseListenAddress returns address, without its host if that is a name of 127.0.1.1. Debian and Ubuntu give a
// machine's own name that address, while other machines resolve it to a real one.
func chooseListenAddress(address string, lookUpHost func(string) ([]string, error)) string {
	host, port, _ := net.SplitHostPort(address)
	// Listening reports a name that does not resolve.
	if addresses, _ := lookUpHost(host); net.ParseIP(host) == nil && slices.Contains(addresses, "127.0.1.1") {
		return ":" + port
	}
	return address
}

// Catalog configures a catalog replica.
type Catalog struct {
	DataDirectory string `toml:"data_directory"`
	// MarkerDirectory holds the restart marker (R14). It must be on tmpfs.
	MarkerDirectory string `toml:"marker_directory"`
	// Rack makes the replica part of that rack's maintenance.
	Rack string `toml:"rack,omitempty"`
	Signer
	Node
	// Members are the replicas that existed when the file was issued, including this one.
	Members []Member `toml:"members"`
}

// Member identifies a catalog replica.
type Member struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
}

// LoadCatalog reads a catalog replica's configuration. Relative directories start at the file's directory.
func LoadCatalog(path string) (Catalog, error) {
	var catalog Catalog
	configPath, err := catalog.load(path, &catalog)
	if err != nil {
		return Catalog{}, err
	}
	catalog.DataDirectory = resolvePath(configPath, catalog.DataDirectory)
	catalog.MarkerDirectory = resolvePath(configPath, catalog.MarkerDirectory)
	// A marker inside the data directory would be restored together with an old disk, and declare it current.
	if relative, _ := filepath.Rel(catalog.DataDirectory, catalog.MarkerDirectory); filepath.IsLocal(relative) {
		return Catalog{}, fmt.Errorf("configuration %s: marker_directory=%q must be on tmpfs, outside data_directory",
			path, catalog.MarkerDirectory)
	}
	return catalog, nil
}

// Validate implements Document.
func (c Catalog) Validate() error {
	switch {
	case c.DataDirectory == "":
		return newMissingKeyError("data_directory")
	case c.MarkerDirectory == "":
		return newMissingKeyError("marker_directory")
	}
	return cmp.Or(ValidateMembers(c.Members), c.Node.Validate())
}

// ValidateMembers checks that members is not empty and that its names and addresses are distinct.
func ValidateMembers(members []Member) error {
	if len(members) == 0 {
		return newMissingKeyError("members")
	}
	for index, member := range members {
		if err := cmp.Or(ValidateName(member.Name), ValidateAddress("address", member.Address)); err != nil {
			return err
		}
		for _, earlier := range members[:index] {
			if earlier.Name == member.Name || earlier.Address == member.Address {
				return fmt.Errorf("catalog replicas %s=%s and %s=%s must differ in name and address",
					earlier.Name, earlier.Address, member.Name, member.Address)
			}
		}
	}
	return nil
}

// BlockServer configures a block server.
type BlockServer struct {
	// Machine and Rack are failure domains. The copies of a block are on distinct machines.
	Machine string `toml:"machine"`
	Rack    string `toml:"rack,omitempty"`
	// CacheSize of 0 selects the default.
	CacheSize Size `toml:"cache_size,omitzero"`
	// RelayCacheSize of nil selects the default, and 0 disables relays.
	RelayCacheSize *Size `toml:"relay_cache_size,omitempty"`
	Node
	Stores []Store `toml:"stores"`
	// ConfigPath is the configuration file, in ConfigDirectory. Both are empty unless LoadBlockServer has read one.
	ConfigPath      string `toml:"-"`
	ConfigDirectory string `toml:"-"`
}

// Store configures one disk of a block server.
type Store struct {
	Directory string `toml:"directory"`
	// Capacity limits the allocated bytes. With 0, only the file system does.
	Capacity Size `toml:"capacity,omitzero"`
	// SimulateHardDisk slows the store to the speed of a hard disk, for measurements on a development machine.
	SimulateHardDisk bool `toml:"simulate_hard_disk,omitempty"`
}

// LoadBlockServer reads a block server's configuration. Relative directories start at the file's directory.
func LoadBlockServer(path string) (BlockServer, error) {
	var server BlockServer
	configPath, err := server.load(path, &server)
	if err != nil {
		return BlockServer{}, err
	}
	server.ConfigPath, server.ConfigDirectory = configPath, filepath.Dir(configPath)
	for index, store := range server.Stores {
		server.Stores[index].Directory = resolvePath(configPath, store.Directory)
	}
	return server, nil
}

// Validate implements Document.
func (s BlockServer) Validate() error {
	switch {
	case s.Machine == "":
		return newMissingKeyError("machine")
	case len(s.Stores) == 0:
		return errors.New("no store is configured; add one [[stores]] table for each disk")
	}
	seen := map[string]bool{}
	for _, store := range s.Stores {
		if store.Directory == "" {
			return newMissingKeyError("stores.directory")
		}
		directory := filepath.Clean(store.Directory)
		if seen[directory] {
			return fmt.Errorf("stores.directory=%q is listed twice", store.Directory)
		}
		seen[directory] = true
	}
	return s.Node.Validate()
}

// resolvePath starts a relative path at the directory of configPath, unless configPath is a symbolic link and the path
// exists only beside its target.
func resolvePath(configPath, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	resolved := filepath.Join(filepath.Dir(configPath), path)
	if target, err := filepath.EvalSymlinks(configPath); err == nil && isAbsent(resolved) {
		if besideTarget := filepath.Join(filepath.Dir(target), path); !isAbsent(besideTarget) {
			return besideTarget
		}
	}
	return resolved
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
