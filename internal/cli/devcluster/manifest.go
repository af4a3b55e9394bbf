package devcluster

import (
	"fmt"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

const manifestFileName = "dev.toml"

// manifest is the content of dev.toml.
type manifest struct {
	FormatVersion int `toml:"format_version"`
	Options
	Nodes []Node `toml:"nodes"`
}

func loadManifest(directory string) (*manifest, error) {
	content := new(manifest)
	return content, config.Load(filepath.Join(directory, manifestFileName), content)
}

func (m *manifest) save(directory string) error {
	return config.Save(filepath.Join(directory, manifestFileName), m)
}

// Validate implements config.Document.
func (m *manifest) Validate() error { return m.validate() }

// allocateNode appends a node with the next name of its role and two free ports.
func (m *manifest) allocateNode(role string) (provision.NodeOptions, error) {
	number := 1
	assigned := AddressSet{}
	for _, node := range m.Nodes {
		assigned[node.Address], assigned[node.MetricsAddress] = true, true
		if node.Role == role {
			number++
		}
	}
	node := Node{Name: fmt.Sprintf("%s-%d", role, number), Role: role}
	for _, address := range []*string{&node.Address, &node.MetricsAddress} {
		var err error
		if *address, err = assigned.AllocateAddress(); err != nil {
			return provision.NodeOptions{}, err
		}
	}
	m.Nodes = append(m.Nodes, node)
	options := provision.NodeOptions{Name: node.Name, Address: node.Address, MetricsAddress: node.MetricsAddress}
	if m.RackCount > 0 {
		options.Rack = fmt.Sprint("rack-", 1+(number-1)%m.RackCount)
	}
	return options, nil
}

// addBlockServer appends a block server that is its own failure domain, writes its configuration and returns its name.
func (m *manifest) addBlockServer(authority *provision.Authority) (string, error) {
	options, err := m.allocateNode(RoleBlockServer)
	if err != nil {
		return "", err
	}
	stores := make([]config.Store, max(m.StoreCount, 1))
	for index := range stores {
		directory := provision.DataDirectoryName
		if len(stores) > 1 {
			directory = filepath.Join(directory, fmt.Sprint("store-", index+1))
		}
		stores[index] = config.Store{
			Directory: directory, Capacity: config.Size(m.Capacity), SimulateHardDisk: m.HasHardDisks,
		}
	}
	server := config.BlockServer{Machine: options.Name, Rack: options.Rack, Stores: stores}
	return options.Name, authority.AddBlockServer(options, server)
}
