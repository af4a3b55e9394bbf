package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

func newMigrateCommand(app *application) *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "migrate --dir DIRECTORY",
		Short: "Raise a stopped catalog of feature level 1 to this release's level",
		Long: "Raise a stopped catalog of feature level 1 to this release's level. DIRECTORY is that of `init` or\n" +
			"`dev up`, and has the current directory of every catalog replica. Block servers follow when they start.\n" +
			"Earlier releases then refuse the cluster. If the command is interrupted, run it again.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.withAuthority(directory, func(authority *provision.Authority, client backup.Client) error {
				return app.migrateCatalog(command.Context(), authority, client)
			})
		},
	}
	registerDirectoryFlag(command, &directory)
	return command
}

func (a *application) migrateCatalog(ctx context.Context, authority *provision.Authority, client backup.Client) error {
	names, err := authority.MigrateCatalog(ctx, client)
	if err != nil {
		return err
	}
	report := map[string]any{"migrated_replicas": append([]string{}, names...)}
	if len(names) == 0 {
		return a.printMessage(report, "No replica is at feature level 1, and nothing has changed.")
	}
	return a.printMessage(report, "Raised %s to feature level %d. Start every node on this release.",
		strings.Join(names, ", "), feature.SupportedLevel)
}
