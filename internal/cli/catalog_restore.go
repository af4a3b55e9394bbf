package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/backup"
	"github.com/timbrel-animation/cowstore/internal/config"
	"github.com/timbrel-animation/cowstore/internal/connection"
	"github.com/timbrel-animation/cowstore/internal/provision"
)

// maxRestorePollTimeout keeps machines that no longer exist from delaying a restore.
const maxRestorePollTimeout = 10 * time.Second

func newCatalogRestoreCommand(app *application) *cobra.Command {
	var directory string
	var options provision.RestoreOptions
	restore := app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
		authority, err := provision.Open(directory)
		if err != nil {
			return err
		}
		options.BackupPath = arguments[0]
		options.Client = backup.Client{Caller: cluster.Caller, Timeout: min(app.timeout, maxRestorePollTimeout)}
		result, err := authority.RestoreCatalog(ctx, options)
		if err != nil {
			return err
		}
		return app.printRestoreResult(directory, authority.Members, result)
	})
	command := &cobra.Command{
		Use:   "restore BACKUP --dir DIRECTORY",
		Short: "Rebuild every catalog replica from a backup",
		Long: "Rebuild every catalog replica from a backup. Commits after the backup are lost.\n" +
			"DIRECTORY is the one that `cowstore init` created. As `init` does, this writes NAME/ in it for each replica.\n" +
			"The catalog replicas must be stopped, and the block servers running.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			app.configPath = filepath.Join(directory, provision.AdminFileName)
			return restore(command, arguments)
		},
	}
	registerDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&options.Force, "force", false, "continue although half or more of the backup's block servers do not answer")
	return command
}

func (a *application) printRestoreResult(directory string, members []config.Member, result provision.RestoreResult) error {
	backupTime, survey := time.Unix(0, result.Header.CreatedTime), result.Survey
	nodePaths, nodeRows := listCatalogConfigs(directory, members)
	rows := slices.Concat([][]string{
		{"Backup:", fmt.Sprintf("revision %d, written %s", result.Header.Revision, backupTime.Format(time.RFC3339))},
		{"Block servers:", fmt.Sprintf("%d of %d answered", survey.ServerCount-len(survey.SilentAddresses), survey.ServerCount)},
	}, nodeRows, [][]string{
		{"Next:", "start every replica on its machine; run `cowstore verify`, then `cowstore gc resume`"},
	})
	return a.printTable(map[string]any{
		"backup_revision": result.Header.Revision, "backup_time": backupTime,
		"silent_block_servers": survey.SilentAddresses, "node_configs": nodePaths,
	}, rows)
}
