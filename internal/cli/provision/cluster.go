package provision

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// ClusterOptions describes a new cluster.
type ClusterOptions struct {
	Catalogs []NodeOptions
	// MetricsAddress applies to the catalog replicas that have none.
	MetricsAddress string
	// Settings are NAME=VALUE assignments that override the defaults.
	Settings []string
	Insecure bool
}

// CreateCluster writes a new cluster's files to directory and bootstraps each catalog replica's data directory.
// It never replaces an existing file, and validates options before it writes anything.
func CreateCluster(directory string, options ClusterOptions) (*Authority, error) {
	initialSettings, err := settings.New(options.Settings)
	if err != nil {
		return nil, err
	}
	var members []config.Member
	entryNames := []string{AuthorityFileName, AdminFileName}
	for _, catalog := range options.Catalogs {
		members = append(members, config.Member{Name: catalog.Name, Address: catalog.Address})
		entryNames = append(entryNames, catalog.Name)
	}
	if err := validateNewMembers(members); err != nil {
		return nil, errcode.InvalidArgument.Errorf("%w", err)
	}
	for _, name := range entryNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, fmt.Errorf("directory %s already contains %s; choose a new directory for a new cluster", directory, name)
		}
	}
	authority, err := newAuthority(directory, members, options.Insecure)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.CreateDirectories(directory, 0o700); err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, catalog := range options.Catalogs {
		catalog.MetricsAddress = cmp.Or(catalog.MetricsAddress, options.MetricsAddress)
		group.Go(func() error { return authority.bootstrapCatalog(catalog, initialSettings) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return authority, authority.save()
}

func (a *Authority) bootstrapCatalog(options NodeOptions, initialSettings settings.Settings) error {
	if err := a.writeCatalog(options); err != nil {
		return err
	}
	catalog, err := config.LoadCatalog(GetNodeConfigPath(a.directory, options.Name))
	if err != nil {
		return err
	}
	if err := node.InitializeCatalog(catalog, initialSettings); err != nil {
		return fmt.Errorf("bootstrap catalog replica %s: %w", options.Name, err)
	}
	return nil
}

func (a *Authority) getMarkerDirectory() string { return "/dev/shm/cowstore-" + a.ClusterID }

// RemoveMarkers deletes the cluster's restart markers from this machine, as a reboot would. No replica may be running
// here. The next start waits until all replicas have compared their logs (R14).
func (a *Authority) RemoveMarkers() error { return os.RemoveAll(a.getMarkerDirectory()) }
