package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

type diffReport struct {
	Identical bool             `json:"identical"`
	Ranges    []cowstore.Range `json:"ranges"`
}

func newDiffCommand(app *application) *cobra.Command {
	var recursive bool
	var past pastFlags
	command := &cobra.Command{
		Use:   "diff PATH [PATH]",
		Short: "List the byte ranges in which two files differ, or the entries in which two trees do",
		Long: `List the byte ranges in which two files differ, in whole blocks, without downloading their data.
With -r, list the entries that turn the first tree into the second. With --snapshot or --at, the first PATH is read in
the past, and the second is by default the same path now. The exit code is 0 whether or not they differ.`,
		Example: "  cowstore diff -r /show/shot-010 --at 2h",
		Args:    cobra.RangeArgs(1, 2),
		RunE: app.withSource(&past, func(ctx context.Context, tree source, paths []string) error {
			oldPath, path := paths[0], paths[len(paths)-1]
			switch {
			case len(paths) == 1 && tree.view == nil:
				return newUsageError("one PATH needs --snapshot or --at")
			case !recursive:
				return app.diffFiles(ctx, tree, oldPath, path)
			case tree.view != nil:
				return printItems(app, tree.view.DiffTrees(ctx, oldPath, path), formatDifferences)
			}
			return printItems(app, tree.client.DiffTrees(ctx, oldPath, path), formatDifferences)
		}),
	}
	registerRecursiveFlag(command, &recursive, "compare directory trees")
	past.register(command)
	return command
}

func (a *application) diffFiles(ctx context.Context, oldTree source, oldPath, path string) error {
	ranges, err := cowstore.DiffFiles(ctx, oldTree, oldPath, oldTree.client, path)
	if err != nil {
		return err
	}
	if len(ranges) == 0 {
		return a.printMessage(diffReport{Identical: true, Ranges: []cowstore.Range{}}, "the files are identical")
	}
	rows := [][]string{{"OFFSET", "LENGTH"}}
	for _, differing := range ranges {
		rows = append(rows, []string{fmt.Sprint(differing.Offset), fmt.Sprint(differing.Length)})
	}
	return a.printTable(diffReport{Ranges: ranges}, rows)
}

func formatDifferences(differences []cowstore.Difference, hasHeader bool) (rows [][]string) {
	if hasHeader {
		rows = append(rows, []string{"CHANGE", "PATH"})
	}
	for _, difference := range differences {
		rows = append(rows, []string{
			string(difference.Change), formatChangedPath(difference.Path, difference.OldPath, difference.Type),
		})
	}
	return rows
}
