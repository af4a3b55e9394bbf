package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newHistoryCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "history PATH",
		Short: "List a file's current and retained versions, newest first",
		Args:  cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			return app.printFiles(committedColumn, client.History(ctx, arguments[0]))
		}),
	}
}
