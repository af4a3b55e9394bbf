package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newRestoreCommand(app *application) *cobra.Command {
	var recursive bool
	var version cowstore.Version
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Bring back a deleted path or an earlier version",
		Long: `Bring back a deleted path or an earlier version, as a new version.
Without --version, that is the last version of a deleted file, or the previous version of an existing one.`,
		Args: cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			return app.commitFile(ctx, client, func(transaction *cowstore.Transaction) error {
				return transaction.Restore(arguments[0], appendRecursive(recursive, cowstore.SourceVersion(version))...)
			})
		}),
	}
	registerRecursiveFlag(command, &recursive, "restore a deleted directory with its content")
	command.Flags().Var((*versionFlag)(&version), "version", "restore this version")
	return command
}
