package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/transfer"
	"github.com/timbrel-animation/cowstore/internal/units"
)

// usageReport sums the current versions at and below Path.
type usageReport struct {
	Path         string `json:"path"`
	FileCount    int64  `json:"file_count"`
	LogicalBytes int64  `json:"logical_bytes"`
}

func newUsageCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "du PATH",
		Short: "Sum the sizes of the files at and below a path",
		Args:  cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			report, err := measureUsage(ctx, client, arguments[0])
			if err != nil {
				return err
			}
			return app.printMessage(report, "%s: %s in %d files", report.Path, units.FormatSize(report.LogicalBytes), report.FileCount)
		}),
	}
}

func measureUsage(ctx context.Context, client *cowstore.Client, path string) (usageReport, error) {
	root, err := client.Stat(ctx, path)
	if err != nil {
		return usageReport{}, err
	}
	report := usageReport{Path: root.Path}
	count := func(info cowstore.FileInfo) {
		if info.Type == cowstore.TypeFile {
			report.FileCount++
			report.LogicalBytes += info.Size
		}
	}
	count(root)
	if root.Type == cowstore.TypeDirectory {
		err = transfer.WalkDirectory(ctx, client, root.Path, count)
	}
	return report, err
}
