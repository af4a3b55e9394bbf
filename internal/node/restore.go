package node

import (
	"fmt"
	"os"

	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// RestoreCatalog fills a replica's empty data directory from the backup at backupPath, and returns the backup's header.
// getSurvey receives the addresses of the backup's block servers, and must return the same for every replica.
func RestoreCatalog(
	node config.Catalog, backupPath string, getSurvey func(addresses []string) (backup.Survey, error),
) (header *protocol.BackupHeader, err error) {
	file, err := os.Open(backupPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = bootstrapCatalog(node, func(machine *state.Machine, database *state.Database) error {
		if header, err = backup.Load(machine, file, node.ClusterID); err != nil {
			return fmt.Errorf("read %s: %w", backupPath, err)
		}
		return database.ReadLocal(func(reader state.Reader) error {
			survey, err := getSurvey(placement.ListServerAddresses(reader))
			if err != nil {
				return err
			}
			return backup.BeginEra(machine, survey)
		})
	})
	return header, err
}
