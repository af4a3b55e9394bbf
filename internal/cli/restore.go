package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newRestoreCommand(app *application) *cobra.Command {
	var recursive bool
	var version cowstore.Version
	var past pastFlags
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Bring back a deleted path or an earlier version",
		Long: `Bring back a deleted path or an earlier version, as a new version.
Without --version, that is the last version of a deleted file, or the previous version of an existing one.
A directory returns with what the same client removed below it beforehand, back to a pause of 10 seconds.
With --snapshot or --at, PATH becomes what it was then, in one commit. A directory that this replaces moves to the
trash, and another restore with --at undoes that.`,
		Args: cobra.ExactArgs(1),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, arguments []string) error {
			if tree.view != nil {
				return app.restorePast(ctx, tree.view, arguments[0], recursive)
			}
			result, err := tree.client.Update(ctx, func(transaction *cowstore.Transaction) error {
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
	registerRecursiveFlag(command, &recursive, "restore a directory with its content")
	command.Flags().Var((*versionFlag)(&version), "version", "restore this version")
	past.register(command, "version")
	return command
}

func (a *application) restorePast(ctx context.Context, view *cowstore.View, path string, recursive bool) error {
	info, err := view.Restore(ctx, path, appendRecursive(recursive)...)
	if err != nil {
		return err
	}
	if info.Type == cowstore.TypeDirectory {
		fmt.Fprintf(a.stderr, "the state before is at --at %s, until the retention period ends\n",
			info.ChangedTime.Add(-1).UTC().Format(time.RFC3339Nano))
	}
	return a.printFile(info)
}
