package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

func newPurgeCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "purge PATH",
		Short: "Erase the earlier and deleted versions at and below a path, for good",
		Args:  cobra.ExactArgs(1),
		RunE:  app.withLiteralArguments(app.purgePath),
	}
}

func (a *application) purgePath(ctx context.Context, client *cowstore.Client, arguments []string) error {
	path, err := limits.CleanPath(arguments[0])
	if err != nil {
		return err
	}
	// Whoever has made a link must not choose whose history is erased.
	if err := a.checkLiteralPath(ctx, path, false); err != nil {
		return err
	}
	result, err := client.Purge(ctx, path)
	if err != nil && result.VersionCount > 0 {
		return newErrorAfterChange(fmt.Sprintf("%d versions were erased", result.VersionCount), err)
	} else if err != nil {
		return err
	}
	size := units.FormatSize(int64(result.LogicalBytes))
	rows := [][]string{{fmt.Sprintf("%s: erased %d versions of %s in all. Garbage collection frees the blocks that no "+
		"other version, snapshot or open file uses.", path, result.VersionCount, size)}}
	for _, holder := range result.Snapshots {
		rows = append(rows, []string{fmt.Sprintf("snapshot %s of %s still holds some of its data", holder.Name, holder.Path)})
	}
	return a.printTable(result, rows)
}
