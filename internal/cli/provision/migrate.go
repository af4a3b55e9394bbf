package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// MigrateCatalog is node.MigrateCatalog for the replicas that have a directory here. None may be running.
func (a *Authority) MigrateCatalog(ctx context.Context, client backup.Client) (migratedNames []string, err error) {
	for _, member := range a.Members {
		if err := client.CheckReplicaStopped(ctx, member.Address); err != nil {
			return nil, fmt.Errorf("catalog replica %s: %w", member.Name, err)
		}
	}
	replicas, err := a.loadReplicas()
	if err != nil {
		return nil, err
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("%s has no catalog replica: copy each replica's directory there", a.directory)
	}
	return node.MigrateCatalog(replicas)
}

// CheckCatalogLevel is node.CheckCatalogLevel for the replicas that have a directory here.
func (a *Authority) CheckCatalogLevel() error {
	replicas, err := a.loadReplicas()
	for _, replica := range replicas {
		if err == nil {
			err = node.CheckCatalogLevel(replica)
		}
	}
	return err
}

func (a *Authority) loadReplicas() (replicas []config.Catalog, err error) {
	for _, member := range a.Members {
		replica, err := config.LoadCatalog(GetNodeConfigPath(a.directory, member.Name))
		if err == nil {
			replicas = append(replicas, replica)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return replicas, nil
}
