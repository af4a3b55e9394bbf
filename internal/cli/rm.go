package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newRemoveCommand(app *application) *cobra.Command {
	var recursive bool
	var ifVersion cowstore.Version
	command := &cobra.Command{
		Use:   "rm PATH...",
		Short: "Delete files or directories, all of them or none",
		Long: "Delete files or directories, all of them or none. `cowstore restore` brings them back until " +
			"`retention` has passed.",
		Args: cobra.MinimumNArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, paths []string) error {
			if ifVersion != 0 && len(paths) > 1 {
				return newUsageError("--if-version applies to one PATH, received %d", len(paths))
			}
			result, err := client.Update(ctx, func(transaction *cowstore.Transaction) error {
				for _, path := range paths {
					if err := transaction.Remove(path, appendRecursive(recursive, cowstore.IfVersion(ifVersion))...); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				return err
			}
			return app.printTable(result.Files, nil)
		}),
	}
	registerRecursiveFlag(command, &recursive, "delete directories with their content")
	command.Flags().Var((*versionFlag)(&ifVersion), "if-version", "delete PATH only if it is at this version")
	return command
}
