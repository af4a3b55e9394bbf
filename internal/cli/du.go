package cli

import (
	"context"
	"fmt"
	"math/big"

	"github.com/dustin/go-humanize"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// usageReport sums the current versions at and below Path.
type usageReport struct {
	Path          string   `json:"path"`
	FileCount     int64    `json:"file_count"`
	LogicalBytes  *big.Int `json:"logical_bytes"`
	DistinctBytes *int64   `json:"distinct_bytes,omitempty"`
	*inspect.ExclusiveUsage
	Children []usageReport `json:"children,omitempty"`
}

func (r usageReport) String() string {
	text := fmt.Sprintf("%s: %s in %d files", r.Path, humanize.BigIBytes(r.LogicalBytes), r.FileCount)
	if r.DistinctBytes != nil {
		text += fmt.Sprintf(", %s distinct", units.FormatSize(*r.DistinctBytes))
	}
	if r.ExclusiveUsage != nil {
		text += fmt.Sprintf(", %s exclusive, %s retained",
			units.FormatSize(r.ExclusiveBytes), units.FormatSize(r.RetainedBytes))
		if r.SnapshotBytes > 0 {
			text += fmt.Sprintf(", %s in snapshots", units.FormatSize(r.SnapshotBytes))
		}
	}
	return text
}

// usageMeter makes the reports that the flags of `du` ask for.
type usageMeter struct {
	countsDistinctBytes, countsExclusiveBytes bool

	client  *cowstore.Client
	catalog *catalogclient.Client
	blocks  *blockio.Client
}

func newUsageCommand(app *application) *cobra.Command {
	var meter usageMeter
	var includesChildren bool
	command := &cobra.Command{
		Use:   "du PATH",
		Short: "Sum the sizes of the files at and below a path",
		Args:  cobra.ExactArgs(1),
		RunE: app.withClient(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
			cluster, err := app.openCluster()
			if err != nil {
				return err
			}
			defer cluster.Close()
			meter.client, meter.catalog = client, cluster.Catalog
			meter.blocks = blockio.New(blockio.Options{
				Scheduler: sched.System, Caller: cluster.Caller, Catalog: cluster.Catalog, Timeout: app.timeout,
			})
			defer meter.blocks.Close()
			report, err := meter.measurePath(ctx, arguments[0])
			if err == nil && includesChildren {
				report.Children, err = meter.measureChildren(ctx, report.Path)
			}
			if err != nil {
				return err
			}
			if !app.jsonOutput {
				for _, child := range report.Children {
					fmt.Fprintln(app.stdout, escapeText(child.String()))
				}
			}
			return app.printMessage(report, "%s", report)
		}),
	}
	command.Flags().BoolVar(&meter.countsDistinctBytes, "distinct", false,
		"also sum the stored bytes, counting each shared block once")
	command.Flags().BoolVar(&meter.countsExclusiveBytes, "exclusive", false,
		"also sum what deleting the path would free, and what its earlier versions and snapshots hold")
	command.Flags().BoolVar(&includesChildren, "children", false, "also report each entry of the directory")
	return command
}

func (m *usageMeter) measurePath(ctx context.Context, path string) (usageReport, error) {
	report, err := measureUsage(ctx, m.client, path)
	if err == nil && m.countsDistinctBytes {
		report.DistinctBytes = new(int64)
		*report.DistinctBytes, err = inspect.MeasureDistinctBytes(ctx, m.catalog, m.blocks, report.Path)
	}
	if err == nil && m.countsExclusiveBytes {
		report.ExclusiveUsage = new(inspect.ExclusiveUsage)
		*report.ExclusiveUsage, err = inspect.MeasureExclusiveUsage(ctx, m.catalog, m.blocks, report.Path)
	}
	return report, err
}

func (m *usageMeter) measureChildren(ctx context.Context, path string) (reports []usageReport, err error) {
	for child, err := range m.client.ReadDir(ctx, path) {
		if err != nil {
			return nil, err
		}
		report, err := m.measurePath(ctx, child.Path)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func measureUsage(ctx context.Context, client *cowstore.Client, path string) (usageReport, error) {
	root, err := client.Stat(ctx, path)
	if err != nil {
		return usageReport{}, err
	}
	report := usageReport{Path: root.Path, LogicalBytes: new(big.Int)}
	count := func(info cowstore.FileInfo) {
		if info.Type == cowstore.TypeFile {
			report.FileCount++
			report.LogicalBytes.Add(report.LogicalBytes, big.NewInt(info.Size))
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
