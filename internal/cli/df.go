package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// spaceReport counts three copies.
type spaceReport struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	FreeBytes     int64 `json:"free_bytes"`
	LiveBytes     int64 `json:"live_bytes"`
	RetainedBytes int64 `json:"retained_bytes"`
	SnapshotBytes int64 `json:"snapshot_bytes"`
	PinnedBytes   int64 `json:"pinned_bytes"`
	GarbageBytes  int64 `json:"garbage_bytes"`
	SlackBytes    int64 `json:"slack_bytes"`
	// MarginBytes bounds the sampling error of each part of UsedBytes, and AgeSeconds is the age of the sample.
	MarginBytes   int64    `json:"margin_bytes"`
	AgeSeconds    float64  `json:"age_seconds"`
	DaysUntilFull *float64 `json:"days_until_full"`
}

// maxUsefulMargin is the fraction of the used bytes above which the parts are not printed.
const maxUsefulMargin = 0.25

func newSpaceCommand(app *application) *cobra.Command {
	request := &protocol.GetSpaceSharesRequest{MaxWait: int64(500 * time.Millisecond)}
	command := &cobra.Command{
		Use:   "df [PATH]",
		Short: "Show what takes the space, and how many days remain",
		Long: "Show what takes the space, counting three copies, and when it runs out at the last three days' growth.\n" +
			"The parts come from a sample of the stored blocks. If that takes longer than --wait, the previous one is\n" +
			"shown, and the next command gets the new one. The leader also takes one every hour.\n" +
			"With PATH, only the blocks of its files count; `cowstore du --exclusive` is exact for a small tree.",
		Args: cobra.MaximumNArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) (err error) {
			if request.Path, err = limits.CleanPath(append(arguments, "/")[0]); err != nil {
				return err
			}
			deadline := time.Now().Add(min(time.Duration(request.MaxWait), app.timeout/2))
			if err := checkListable(ctx, cluster, request.Path); err != nil {
				return err
			}
			list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListServers, &protocol.Empty{})
			if err != nil {
				return err
			}
			request.MaxWait = int64(time.Until(deadline))
			shares, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetSpaceShares, request)
			if err != nil {
				return err
			}
			if shares.Margin > maxUsefulMargin && shares.IsMeasuring {
				fmt.Fprintln(app.stderr, "warning: the parts of the used space are still being measured: run this again")
			}
			report := newSpaceReport(list, shares, request.Path == "/")
			return app.printTable(report, report.formatRows(list.Trend, shares))
		}),
	}
	command.Flags().Var((*durationFlag)(&request.MaxWait), "wait",
		"how long to wait for a new sample, up to half of --timeout")
	return command
}

// checkListable fails unless path exists, was deleted within the retention, or has versions that snapshots keep.
func checkListable(ctx context.Context, cluster *connection.Connection, path string) (err error) {
	if path != "/" {
		_, err = catalogclient.Call(ctx, cluster.Catalog, protocol.ListVersions, &protocol.ListRequest{Path: path})
	}
	if errors.Is(err, errcode.NotFound) {
		for _, heldError := range cluster.Catalog.ListFiles(ctx, protocol.ListHeldVersions, path) {
			if !errors.Is(heldError, errcode.UnsupportedVersion) {
				return heldError
			}
		}
	}
	return err
}

func newSpaceReport(list *protocol.ListServersResponse, shares *protocol.SpaceShares, isCluster bool) spaceReport {
	var usedBytes, capacityBytes int64
	for _, server := range list.Servers {
		usedBytes, capacityBytes = usedBytes+server.UsedBytes, capacityBytes+server.CapacityBytes
	}
	scaleShare := func(fraction float64) int64 { return int64(math.Round(fraction * float64(usedBytes))) }
	report := spaceReport{
		CapacityBytes: capacityBytes, UsedBytes: usedBytes, FreeBytes: list.Trend.GetFreeBytes(),
		LiveBytes: scaleShare(shares.Live), RetainedBytes: scaleShare(shares.Retained),
		SnapshotBytes: scaleShare(shares.Snapshot), PinnedBytes: scaleShare(shares.Pinned),
		GarbageBytes: scaleShare(shares.Garbage), SlackBytes: scaleShare(shares.Slack),
		MarginBytes: scaleShare(shares.Margin), AgeSeconds: time.Duration(shares.Age).Seconds(),
	}
	if !isCluster {
		report.UsedBytes = report.LiveBytes + report.RetainedBytes + report.SnapshotBytes + report.PinnedBytes
	}
	if days, isFilling := list.Trend.ComputeDaysUntilFull(); isFilling {
		report.DaysUntilFull = &days
	}
	return report
}

func (r spaceReport) formatRows(trend *protocol.SpaceTrend, shares *protocol.SpaceShares) [][]string {
	rows := [][]string{
		{"Capacity:", units.FormatSize(r.CapacityBytes)},
		{"Free for uploads:", units.FormatSize(r.FreeBytes)},
		{"Used:", units.FormatSize(r.UsedBytes)},
		{"  live:", units.FormatSize(r.LiveBytes), "current versions"},
		{"  retained:", units.FormatSize(r.RetainedBytes), "earlier and deleted versions"},
		{"  snapshots:", units.FormatSize(r.SnapshotBytes), "versions that only snapshots keep"},
		{"  pinned:", units.FormatSize(r.PinnedBytes), "what only open files and uploads keep"},
		{"  garbage:", units.FormatSize(r.GarbageBytes), "waits for garbage collection"},
		{"  slack:", units.FormatSize(r.SlackBytes), "padding, and freed space that is not reclaimed yet"},
	}
	if shares.Margin > maxUsefulMargin {
		rows = rows[:3]
	} else if r.MarginBytes > 0 || shares.IsMeasuring {
		rows = append(rows, []string{"  margin of error:", units.FormatSize(r.MarginBytes), fmt.Sprintf(
			"for each part, by a sample of %s ago", units.FormatDuration(time.Duration(shares.Age).Round(time.Second)))})
	}
	if r.DaysUntilFull == nil {
		return append(rows, []string{"Full in:", "never", "the cluster is not filling"})
	}
	remaining := fmt.Sprintf("%.1f days", *r.DaysUntilFull)
	if *r.DaysUntilFull < 1 {
		remaining = units.FormatDuration(time.Duration(*r.DaysUntilFull * float64(24*time.Hour)).Round(time.Minute))
	}
	return append(rows, []string{"Full in:", remaining, fmt.Sprintf(
		"at %s a day over the last %s", units.FormatSize(int64(trend.BytesPerDay)),
		units.FormatDuration(time.Duration(trend.Period).Round(time.Second)))})
}
