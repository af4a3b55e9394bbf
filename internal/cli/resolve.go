package cli

import (
	"context"
	"errors"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type resolveReport struct {
	Transaction cowstore.TransactionID `json:"transaction"`
	Committed   bool                   `json:"committed"`
	Files       []cowstore.FileInfo    `json:"files"`
}

func newResolveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "resolve TRANSACTION",
		Short: "Settle a commit or an administrative change whose outcome was unknown",
		Long: `Settle a commit or an administrative change whose outcome was unknown (exit code 6).
The exit code is 0 if it committed, 5 if it did not and never will, and 6 if the outcome is still unknown.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if protocol.ParseAssignmentID(arguments[0]) != nil {
				return app.withCluster(app.resolveAssignment)(command, arguments)
			}
			return app.withClient(app.resolveTransaction)(command, arguments)
		},
	}
}

func (a *application) resolveTransaction(ctx context.Context, client *cowstore.Client, arguments []string) error {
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
	return a.printMessage(resolveReport{transaction, true, result.Files}, "transaction %d committed", transaction)
}

func (a *application) resolveAssignment(ctx context.Context, cluster *connection.Connection, arguments []string) error {
	call := protocol.ParseAssignmentID(arguments[0])
	switch _, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ResolveAssignment, call); {
	case err == nil:
		return a.printMessage(map[string]any{"change": arguments[0], "committed": true}, "change %s committed", arguments[0])
	case errors.Is(err, errcode.Aborted), errors.Is(err, errcode.InvalidArgument):
		return err
	default:
		// The exit code of another refusal would say that the change did not commit.
		return errcode.OutcomeUnknown.Errorf("change %s is not settled: %s", arguments[0], err.Error())
	}
}
