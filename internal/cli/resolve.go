package cli

import (
	"context"
	"errors"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

type resolveReport struct {
	Transaction cowstore.TransactionID `json:"transaction"`
	Committed   bool                   `json:"committed"`
	Files       []cowstore.FileInfo    `json:"files"`
}

func newResolveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "resolve TRANSACTION",
		Short: "Settle a commit whose outcome was unknown",
		Long: `Settle a commit whose outcome was unknown (exit code 6).
The exit code is 0 if it committed, 5 if it did not and never will, and 6 if the outcome is still unknown.`,
		Args: cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			number, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return newUsageError("TRANSACTION %q is not a number from an \"outcome unknown\" message", arguments[0])
			}
			transaction := cowstore.TransactionID(number)
			result, err := client.Resolve(ctx, transaction)
			if errors.Is(err, fs.ErrPermission) {
				// The exit code of a refusal would say that the transaction did not commit.
				return &cowstore.OutcomeUnknownError{
					Transaction: transaction, Message: err.Error() + "; pass the --config of its user or of an administrator",
				}
			}
			if err != nil {
				return err
			}
			return app.printMessage(resolveReport{transaction, true, result.Files}, "transaction %d committed", transaction)
		}),
	}
}
