package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// maxRestorePollTimeout keeps machines that no longer exist from delaying a restore.
const maxRestorePollTimeout = 10 * time.Second

func newCatalogRestoreCommand(app *application) *cobra.Command {
	var directory string
	var options node.RestoreOptions
	command := &cobra.Command{
		Use:   "restore BACKUP --dir DIRECTORY",
		Short: "Rebuild every catalog replica from a backup",
		Long: "Rebuild every catalog replica from a backup. Commits after the backup are lost.\n" +
			"DIRECTORY is the one that `cowstore init` created. As `init` does, this writes NAME/ in it for each replica.\n" +
			"The catalog replicas must be stopped, and the block servers running.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.BackupPath = arguments[0]
			return app.withAuthority(directory, func(authority *provision.Authority, client backup.Client) error {
				options.Client = client
				result, err := authority.RestoreCatalog(command.Context(), options)
				if err != nil {
					return err
				}
				return app.printRestoreResult(directory, authority.Members, result)
			})
		},
	}
	registerDirectoryFlag(command, &directory)
	command.Flags().BoolVar(&options.Force, "force", false,
		"continue although half or more of the backup's block servers do not answer")
	return command
}

// withAuthority passes use the authority in directory, and a client that works without a catalog.
func (a *application) withAuthority(directory string, use func(*provision.Authority, backup.Client) error) error {
	authority, err := provision.Open(directory)
	if err != nil {
		return err
	}
	// A block server that has started without a catalog refuses every identity that may have been revoked.
	identity, err := authority.IssueClient(rpc.Peer{Name: "restore", Role: rpc.RoleServer})
	if err != nil {
		return err
	}
	cluster, err := connection.Open(identity, a.timeout)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return use(authority, backup.Client{Caller: cluster.Caller, Timeout: min(a.timeout, maxRestorePollTimeout)})
}

func (a *application) printRestoreResult(
	directory string, members []config.Member, result node.RestoreResult,
) error {
	backupTime, survey := time.Unix(0, result.Header.CreatedTime), result.Survey
	nodePaths, nodeRows := listCatalogConfigs(directory, members)
	rows := slices.Concat([][]string{
		{"Backup:", fmt.Sprintf("revision %d, written %s", result.Header.Revision, backupTime.Format(time.RFC3339))},
		{
			"Block servers:",
			fmt.Sprintf("%d of %d answered", survey.ServerCount-len(survey.SilentAddresses), survey.ServerCount),
		},
	}, nodeRows, [][]string{
		{"Next:", "start every replica on its machine; run `cowstore verify`, then `cowstore gc resume`"},
	})
	return a.printTable(map[string]any{
		"backup_revision": result.Header.Revision, "backup_time": backupTime,
		"silent_block_servers": survey.SilentAddresses, "node_configs": nodePaths,
	}, rows)
}
