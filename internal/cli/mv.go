package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newMoveCommand(app *application) *cobra.Command {
	var precondition preconditionFlags
	command := &cobra.Command{
		Use:   "mv SOURCE PATH",
		Short: "Rename a file or a directory",
		Long:  "Rename a file or a directory. Replacing a file adds one version to its history.",
		Args:  cobra.ExactArgs(2),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			if err := checkDestination(ctx, client, arguments[0], arguments[1], precondition); err != nil {
				return err
			}
			return app.commitFile(ctx, client, func(transaction *cowstore.Transaction) error {
				return transaction.Rename(arguments[0], arguments[1], precondition.buildOption())
			})
		}),
	}
	precondition.register(command)
	return command
}
