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
	return &cobra.Command{
		Use:   "diff PATH PATH",
		Short: "List the byte ranges in which two files differ",
		Long: `List the byte ranges in which two files differ, in whole blocks, without downloading their data.
The exit code is 0 whether or not they differ.`,
		Args: cobra.ExactArgs(2),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, paths []string) error {
			ranges, err := diffFiles(ctx, client, paths[0], paths[1])
			if err != nil {
				return err
			}
			if len(ranges) == 0 {
				return app.printMessage(diffReport{Identical: true, Ranges: []cowstore.Range{}}, "the files are identical")
			}
			rows := [][]string{{"OFFSET", "LENGTH"}}
			for _, differing := range ranges {
				rows = append(rows, []string{fmt.Sprint(differing.Offset), fmt.Sprint(differing.Length)})
			}
			return app.printTable(diffReport{Ranges: ranges}, rows)
		}),
	}
}

func diffFiles(ctx context.Context, client *cowstore.Client, firstPath, secondPath string) ([]cowstore.Range, error) {
	first, err := client.Open(ctx, firstPath)
	if err != nil {
		return nil, err
	}
	defer first.Close()
	second, err := client.Open(ctx, secondPath)
	if err != nil {
		return nil, err
	}
	defer second.Close()
	return first.Diff(second)
}
