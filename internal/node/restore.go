package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// RestoreOptions describes a restore of the catalog.
type RestoreOptions struct {
	BackupPath string
	Client     backup.Client
	// Force accepts a survey that half or more of the block servers did not answer.
	Force bool
}

// RestoreResult describes a finished restore.
type RestoreResult struct {
	Header     *protocol.BackupHeader
	Survey     *backup.Survey
	membership *consensuspb.Membership
}

// RestoreCatalog fills the empty data directories of replicas from a backup. It leaves them empty if it fails.
func RestoreCatalog(
	ctx context.Context, replicas []config.Catalog, options RestoreOptions,
) (result RestoreResult, err error) {
	for _, replica := range replicas {
		if err == nil {
			err = result.restoreReplica(ctx, replica, options)
		}
	}
	if err == nil {
		err = result.Survey.AnnounceEra(ctx, result.membership)
	}
	if err != nil {
		for _, replica := range replicas {
			err = errors.Join(err, RemoveCatalogData(replica), os.RemoveAll(getArchiveDirectory(replica)))
		}
	}
	return result, err
}

// restoreReplica uses the survey of the first replica for all, so that they have the same state.
func (r *RestoreResult) restoreReplica(ctx context.Context, node config.Catalog, options RestoreOptions) error {
	machine, err := openMachine(node, vfs.Default)
	if err != nil {
		return err
	}
	defer machine.Close()
	if err := r.loadBackup(machine, node, options.BackupPath); err != nil {
		return err
	}
	if r.Survey == nil {
		if err := r.surveyServers(ctx, machine, node, options); err != nil {
			return err
		}
	}
	if err := r.Survey.BeginEra(machine); err != nil {
		return err
	}
	if err := bootstrapLog(node, machine, r.Survey.GetPreviousMembership()); err != nil {
		return err
	}
	_, encoded := machine.GetApplied()
	metadata, err := consensuspb.DecodeMetadata(encoded)
	r.membership = metadata.GetMembership()
	return err
}

// surveyServers loads the backup again if the answers may contradict its log entries.
func (r *RestoreResult) surveyServers(
	ctx context.Context, machine *state.Machine, node config.Catalog, options RestoreOptions,
) (err error) {
	cluster := backup.Cluster{Scheduler: sched.System, Machine: machine, Client: options.Client}
	if r.Survey, err = cluster.SurveyServers(ctx, options.Force); err != nil {
		return err
	}
	if err := r.Survey.CheckRestore(ctx, options.Force); err != nil || len(r.Survey.TermStarts) == 0 {
		return err
	}
	return r.loadBackup(machine, node, options.BackupPath)
}

func (r *RestoreResult) loadBackup(machine *state.Machine, node config.Catalog, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	key, err := node.GetBackupKey()
	if err != nil {
		return err
	}
	content, err := backup.DecryptIfCopy(file, key)
	if err == nil {
		r.Header, err = backup.Load(machine, content, filepath.Dir(path), getArchiveDirectory(node), node.ClusterID,
			cmp.Or(r.Survey, &backup.Survey{}).TermStarts)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
