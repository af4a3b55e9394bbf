package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
)

// usageReport sums the current versions at and below Path.
type usageReport struct {
	Path          string `json:"path"`
	FileCount     int64  `json:"file_count"`
	LogicalBytes  int64  `json:"logical_bytes"`
	DistinctBytes *int64 `json:"distinct_bytes,omitempty"`
}

func newUsageCommand(app *application) *cobra.Command {
	var countsDistinctBytes bool
	command := &cobra.Command{
		Use:   "du PATH",
		Short: "Sum the sizes of the files at and below a path",
		Args:  cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			report, err := measureUsage(ctx, client, arguments[0])
			if err != nil {
				return err
			}
			message := fmt.Sprintf("%s: %s in %d files", report.Path, units.FormatSize(report.LogicalBytes), report.FileCount)
			if countsDistinctBytes {
				size, err := app.measureDistinctBytes(ctx, report.Path)
				if err != nil {
					return err
				}
				report.DistinctBytes, message = &size, fmt.Sprintf("%s, %s distinct", message, units.FormatSize(size))
			}
			return app.printMessage(report, "%s", message)
		}),
	}
	command.Flags().BoolVar(&countsDistinctBytes, "distinct", false,
		"also sum the stored bytes, counting each shared block once")
	return command
}

func (a *application) measureDistinctBytes(ctx context.Context, path string) (int64, error) {
	cluster, err := a.openCluster()
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	blocks := blockio.New(blockio.Options{
		Scheduler: sched.System, Caller: cluster.Caller, Catalog: cluster.Catalog, Timeout: a.timeout,
	})
	defer blocks.Close()
	return inspect.MeasureDistinctBytes(ctx, cluster.Catalog, blocks, path)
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
	for info, err := range transfer.ListDescendants(ctx, client, root) {
		if err != nil {
			return usageReport{}, err
		}
		count(info)
	}
	return report, nil
}
