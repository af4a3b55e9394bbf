package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newMkdirCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "mkdir PATH",
		Short: "Create a directory and its missing parents, unless it exists",
		Args:  cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			return app.commitFile(ctx, client, func(transaction *cowstore.Transaction) error {
				return transaction.Mkdir(arguments[0], cowstore.Force())
			})
		}),
	}
}
