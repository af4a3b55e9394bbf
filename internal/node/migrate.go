package node

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// CheckCatalogLevel refuses a replica whose state needs MigrateCatalog. It changes nothing.
func CheckCatalogLevel(node config.Catalog) error {
	level, ok := state.ReadStoredLevel(vfs.Default, filepath.Join(node.DataDirectory, stateDirectoryName))
	if err := level.CheckMinimum(); ok && err != nil {
		return fmt.Errorf("%s: %w. If the other replicas run this release, start this one on an empty directory instead",
			node.DataDirectory, err)
	}
	return nil
}

// MigrateCatalog raises a stopped catalog from below feature.MinLevel to feature.SupportedLevel, and returns the names
// of the replicas that it has changed. After an interruption, another call completes it.
func MigrateCatalog(replicas []config.Catalog) (migratedNames []string, err error) {
	var stopped []consensus.StoppedReplica
	machines := make([]*state.Machine, len(replicas))
	for index, replica := range replicas {
		machine, err := openMachine(replica, vfs.Default)
		if err != nil {
			return nil, fmt.Errorf("catalog replica %s: %w", replica.Name, err)
		}
		defer machine.Close()
		machines[index] = machine
		appliedIndex, _ := machine.GetApplied()
		needsMigration := appliedIndex > 0 && state.NewDatabase(machine, nil).GetLocalLevel() < feature.MinLevel
		if needsMigration {
			migratedNames = append(migratedNames, replica.Name)
		}
		options := newConsensusOptions(replica, machine, nil)
		stopped = append(stopped, consensus.StoppedReplica{Options: options, NeedsMigration: needsMigration})
	}
	if len(migratedNames) == 0 {
		return nil, nil
	}
	return migratedNames, consensus.Migrate(stopped, func(plan core.Migration) error {
		source := machines[plan.SourceIndex]
		source.ApplyAndRewrite(plan.Commands, plan.Index, plan.Metadata, func(tx *state.Tx) {
			tx.RaiseLevel(feature.SupportedLevel)
		})
		return source.Sync()
	})
}
