package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

func newPutCommand(app *application) *cobra.Command {
	var precondition preconditionFlags
	var tree treeFlags
	command := &cobra.Command{
		Use:   "put LOCAL PATH",
		Short: "Upload a file, a directory or stdin (-)",
		Long: `Upload a file, a directory or stdin (-).
PATH must be absent unless --if-version or --force is given; then only the changed bytes are uploaded.
With -r, PATH is the copy itself, and running the command again skips identical files.`,
		Example: "  cowstore put scene.usd /show/shot/scene.usd\n  cowstore put -r ./shot /show/shot",
		Args:    cobra.ExactArgs(2),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			local, path := arguments[0], arguments[1]
			if err := tree.validate(); err != nil {
				return err
			}
			if local == "" {
				return newUsageError("LOCAL is empty")
			}
			if status, err := os.Stat(local); !tree.isRecursive || err == nil && !status.IsDir() {
				if err := checkFileDestination(path); err != nil {
					return err
				}
			}
			if local == streamArgument && precondition != (preconditionFlags{}) && mayHaveClosedStdin() {
				return fmt.Errorf("stdin is closed or detached; to empty %q, give %s as LOCAL", path, os.DevNull)
			}
			if !tree.isRecursive {
				return app.putFile(ctx, client, local, path, precondition.buildOption())
			}
			if local == streamArgument {
				return newUsageError("-r cannot read a directory from stdin")
			}
			return app.transferTree(client, tree, func(copier *transfer.Copier) (transfer.Summary, error) {
				return copier.PutTree(ctx, local, path, precondition.force)
			})
		}),
	}
	precondition.register(command)
	tree.register(command, "upload a directory tree")
	command.MarkFlagsMutuallyExclusive("recursive", "if-version")
	return command
}

func (a *application) putFile(
	ctx context.Context, client *cowstore.Client, local, path string, precondition cowstore.OperationOption,
) (err error) {
	var info cowstore.FileInfo
	copier, stopProgress := a.startTransfer(client)
	if local == streamArgument || isSpecialFile(local) {
		info, err = copier.PutStream(ctx, a.openInput(ctx, local), path, precondition)
	} else {
		info, err = copier.PutFile(ctx, local, path, precondition)
	}
	stopProgress()
	if err != nil {
		return err
	}
	return a.printFile(info)
}
