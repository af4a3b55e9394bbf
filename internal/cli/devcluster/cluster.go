// Package devcluster runs a cluster on one machine, each node as a background process on loopback ports.
//
// All state is in the cluster's directory, so any process can manage a cluster that another one started. To the files
// of package provision it adds dev.toml, which lists the nodes, and each node's log and PID file.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// The roles of a Node. Each is also the cowstore command that runs it.
const (
	RoleCatalog     = "catalog"
	RoleBlockServer = "block-server"
	RoleProxy       = "proxy"
)

const (
	maxCatalogCount     = 9
	minBlockServerCount = 3
	maxBlockServerCount = 2000
	maxProxyCount       = 64
	maxStoreCount       = 100
)

// ErrNoCluster is returned by Open for a directory that holds no development cluster.
var ErrNoCluster = errors.New("no development cluster")

// Options describes a new cluster.
type Options struct {
	CatalogCount     int `toml:"catalog_count"`
	BlockServerCount int `toml:"block_server_count"`
	ProxyCount       int `toml:"proxy_count,omitzero"`
	// Capacity limits the allocated bytes of each store. With 0, only the file system does.
	Capacity int64 `toml:"capacity"`
	// StoreCount is the number of stores of each block server. 0 means 1.
	StoreCount int `toml:"store_count,omitzero"`
	// RackCount racks, named rack-1 and so on, get the nodes of each role in turn. With 0, no node has a rack.
	RackCount int `toml:"rack_count,omitzero"`
	// HasHardDisks sets config.Store.SimulateHardDisk.
	HasHardDisks bool `toml:"hard_disks,omitempty"`
	// Settings are NAME=VALUE assignments that override the defaults.
	Settings []string `toml:"settings"`
	Insecure bool     `toml:"insecure"`
}

func (o Options) validate() error {
	if o.CatalogCount < 1 || o.CatalogCount > maxCatalogCount {
		return errcode.InvalidArgument.Errorf("catalogs=%d must be from 1 to %d", o.CatalogCount, maxCatalogCount)
	}
	if o.BlockServerCount < minBlockServerCount || o.BlockServerCount > maxBlockServerCount {
		return errcode.InvalidArgument.Errorf("block-servers=%d must be from %d (one for each copy of a block) to %d",
			o.BlockServerCount, minBlockServerCount, maxBlockServerCount)
	}
	if o.ProxyCount < 0 || o.ProxyCount > maxProxyCount {
		return errcode.InvalidArgument.Errorf("proxies=%d must be from 0 to %d", o.ProxyCount, maxProxyCount)
	}
	if o.StoreCount < 0 || o.StoreCount > maxStoreCount {
		return errcode.InvalidArgument.Errorf("stores=%d must be from 1 to %d", o.StoreCount, maxStoreCount)
	}
	if o.RackCount < 0 || o.RackCount > o.BlockServerCount {
		return errcode.InvalidArgument.Errorf("racks=%d must be from 0 to block-servers=%d", o.RackCount, o.BlockServerCount)
	}
	return nil
}

// Cluster is a handle on a cluster's directory. It is safe for concurrent use.
type Cluster struct {
	// Options are those that the cluster was created with.
	Options Options
	// ExitWithParent makes the kernel kill the nodes that this process starts when it exits, for any reason.
	ExitWithParent bool

	directory  string
	executable string
	authority  *provision.Authority
}

// Create writes a new cluster to directory, without starting it. Its nodes run executable, a cowstore binary.
func Create(directory, executable string, options Options) (*Cluster, error) {
	if err := cmp.Or(options.validate(), provision.ValidateCapacity(options.Capacity)); err != nil {
		return nil, err
	}
	content := &manifest{FormatVersion: config.FormatVersion, Options: options}
	clusterOptions := provision.ClusterOptions{Settings: options.Settings, Insecure: options.Insecure}
	for range options.CatalogCount {
		catalog, err := content.allocateNode(RoleCatalog)
		if err != nil {
			return nil, err
		}
		clusterOptions.Catalogs = append(clusterOptions.Catalogs, catalog)
	}
	authority, err := provision.CreateCluster(directory, clusterOptions)
	if err != nil {
		return nil, err
	}
	for range options.BlockServerCount {
		if _, err := content.addBlockServer(authority); err != nil {
			return nil, err
		}
	}
	for range options.ProxyCount {
		proxy, err := content.allocateNode(RoleProxy)
		if err != nil {
			return nil, err
		}
		if err := authority.AddProxy(proxy, config.Proxy{Rack: proxy.Rack}); err != nil {
			return nil, err
		}
	}
	if err := content.save(directory); err != nil {
		return nil, err
	}
	return Open(directory, executable)
}

// Open returns the cluster in directory, or ErrNoCluster.
func Open(directory, executable string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	content, err := loadManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with `cowstore dev up`", ErrNoCluster, directory)
	} else if err != nil {
		return nil, err
	}
	authority, err := provision.Open(directory)
	if err != nil {
		return nil, err
	}
	return &Cluster{Options: content.Options, directory: directory, executable: executable, authority: authority}, nil
}

// AdminConfigPath returns the path of the administrator's client configuration.
func (c *Cluster) AdminConfigPath() string {
	return filepath.Join(c.directory, provision.AdminFileName)
}

// AddBlockServer creates and starts another block server.
func (c *Cluster) AddBlockServer(ctx context.Context) (Node, error) {
	var name string
	err := withDirectoryLock(c.directory, func() error {
		content, err := loadManifest(c.directory)
		if err != nil {
			return err
		}
		if name, err = content.addBlockServer(c.authority); err != nil {
			return err
		}
		return content.save(c.directory)
	})
	if err != nil {
		return Node{}, err
	}
	if err := c.StartNode(ctx, name); err != nil {
		return Node{}, err
	}
	return c.GetNode(name)
}
