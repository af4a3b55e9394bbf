package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// RestoreCatalog writes the directory of every catalog replica from a backup, with a new configuration where there is
// none. It changes no data directory that has content, and leaves none behind if it fails.
func (a *Authority) RestoreCatalog(
	ctx context.Context, options node.RestoreOptions,
) (result node.RestoreResult, err error) {
	replicas := make([]config.Catalog, len(a.Members))
	for index, member := range a.Members {
		if replicas[index], err = a.prepareRestore(ctx, member, options.Client); err != nil {
			return result, fmt.Errorf("catalog replica %s: %w", member.Name, err)
		}
	}
	if result, err = node.RestoreCatalog(ctx, replicas, options); err != nil {
		return result, err
	}
	return result, a.RemoveMarkers()
}

// prepareRestore returns the configuration of a replica that is not running and has no data.
func (a *Authority) prepareRestore(
	ctx context.Context, member config.Member, client backup.Client,
) (config.Catalog, error) {
	if err := client.CheckReplicaStopped(ctx, member.Address); err != nil {
		return config.Catalog{}, err
	}
	path := GetNodeConfigPath(a.directory, member.Name)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := a.writeCatalog(NodeOptions{Name: member.Name, Address: member.Address}); err != nil {
			return config.Catalog{}, err
		}
	}
	replica, err := config.LoadCatalog(path)
	if entries, _ := os.ReadDir(replica.DataDirectory); len(entries) > 0 {
		return replica, errcode.Conflict.Errorf("%s is not empty and may be newer than the backup: move it away first",
			replica.DataDirectory)
	}
	// The file lists the members at the time when it was issued.
	replica.Members = a.Members
	return replica, err
}
