package cli

import (
	"context"
	"fmt"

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
Without --version, that is the last version of a deleted file, or the previous version of an existing one.
A directory returns with what the same client removed below it beforehand, back to a pause of 10 seconds.`,
		Args: cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			result, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
				return transaction.Restore(arguments[0], appendRecursive(recursive, cowstore.SourceVersion(version))...)
			})
			if err != nil {
				return err
			}
			if count := result.OmittedDeletionCount; count > 0 {
				fmt.Fprintf(app.stderr, "earlier deletions left out: %d (`cowstore ls -r --deleted` lists them)\n", count)
			}
			return app.printFile(result.Files[0])
		}),
	}
	registerRecursiveFlag(command, &recursive, "restore a deleted directory with its content")
	command.Flags().Var((*versionFlag)(&version), "version", "restore this version")
	return command
}
