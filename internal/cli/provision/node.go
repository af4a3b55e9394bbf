package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// NodeOptions describes a new node. The fields have the meaning of those in config.Node.
type NodeOptions struct {
	Name           string
	Address        string
	ListenAddress  string
	MetricsAddress string
	// Rack is that of a catalog replica. The configurations of the other roles have their own.
	Rack string
}

// GetNodeConfigPath returns the path of the named node's configuration in a cluster directory.
func GetNodeConfigPath(directory, name string) string {
	return filepath.Join(directory, name, NodeFileName)
}

// AddCatalog writes the configuration of a replica that joins a running cluster. Its data directory is not
// bootstrapped: the replica copies its state from the others. Configurations issued from now on list its address.
func (a *Authority) AddCatalog(options NodeOptions) error {
	directory, err := os.Open(a.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", a.directory, err)
	}
	// A concurrent command may have added a member.
	current, err := Open(a.directory)
	if err != nil {
		return err
	}
	a.Members = current.Members
	return a.addMember(options)
}

func (a *Authority) addMember(options NodeOptions) error {
	member := config.Member{Name: options.Name, Address: options.Address}
	if slices.Contains(a.Members, member) {
		// The replica has lost its configuration with its disk.
		return a.writeCatalog(options)
	}
	extended := *a
	extended.Members = append(extended.Members, member)
	if err := extended.writeCatalog(options); err != nil {
		return err
	}
	*a = extended
	if err := config.Update(filepath.Join(a.directory, AuthorityFileName), a); err != nil {
		return err
	}
	return addCatalogAddress(filepath.Join(a.directory, AdminFileName), member.Address)
}

// addCatalogAddress extends the catalogs of the client configuration at path, if that exists.
func addCatalogAddress(path, address string) error {
	var client config.Client
	switch err := config.Load(path, &client); {
	case errors.Is(err, fs.ErrNotExist), err == nil && slices.Contains(client.Catalogs, address):
		return nil
	case err != nil:
		return err
	}
	client.Catalogs = append(client.Catalogs, address)
	return config.Update(path, client)
}

// AddBlockServer completes server with the node's identity, and writes its configuration.
func (a *Authority) AddBlockServer(options NodeOptions, server config.BlockServer) error {
	return a.writeNode(options, rpc.KindBlockServer, &server.Node, &server)
}

// AddProxy completes proxy with the node's identity, and writes its configuration.
func (a *Authority) AddProxy(options NodeOptions, proxy config.Proxy) error {
	return a.writeNode(options, rpc.KindProxy, &proxy.Node, &proxy)
}

func (a *Authority) writeCatalog(options NodeOptions) error {
	catalog := config.Catalog{
		DataDirectory: DataDirectoryName, MarkerDirectory: a.getMarkerDirectory(), Members: a.Members, Rack: options.Rack,
		Signer: config.Signer{CAKey: a.CAKey},
	}
	if ca := (auth.KeyPair{Certificate: a.CA, Key: a.CAKey}); !a.Insecure && !ca.PredatesIssuers() {
		var err error
		if catalog.Signer, err = config.NewSigner(ca, options.Name); err != nil {
			return err
		}
	}
	return a.writeNode(options, rpc.KindCatalog, &catalog.Node, &catalog)
}

// writeNode fills in node, and saves document, which embeds it, in a new directory.
func (a *Authority) writeNode(
	options NodeOptions, kind rpc.NodeKind, node *config.Node, document config.Document,
) error {
	if err := config.ValidateName(options.Name); err != nil {
		return errcode.InvalidArgument.Errorf("%w", err)
	}
	client, err := a.IssueClient(rpc.Peer{Name: options.Name, Role: rpc.RoleServer, Kind: kind})
	if err != nil {
		return err
	}
	*node = config.Node{
		Address:        options.Address,
		ListenAddress:  options.ListenAddress,
		MetricsAddress: options.MetricsAddress,
		Client:         client,
	}
	if kind == rpc.KindProxy {
		node.Kind = kind
	} else {
		node.TokenKey = a.TokenKey
	}
	issued, err := a.validateNewNode(*node, document)
	if err != nil {
		return errcode.InvalidArgument.Errorf("node %s: %w", options.Name, err)
	}
	path := GetNodeConfigPath(a.directory, options.Name)
	return a.issueNode(issued, func() error { return saveInNewDirectory(path, document) })
}

func saveInNewDirectory(path string, document config.Document) error {
	if err := os.Mkdir(filepath.Dir(path), 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists; give each node its own name", filepath.Dir(path))
	} else if err != nil {
		return err
	}
	if err := config.Save(path, document); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(os.Open, filepath.Dir(filepath.Dir(path)))
}
