package cli

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// gcReport is the JSON form of protocol.GCStatus, whose own tags would omit zero values.
type gcReport struct {
	CompletedCycles     uint64        `json:"completed_cycles"`
	FreedBytes          uint64        `json:"freed_bytes"`
	Paused              bool          `json:"paused"`
	MarkRate            uint64        `json:"mark_rate"`
	LastCycleAgeSeconds float64       `json:"last_cycle_age_seconds"`
	GarbageAgeSeconds   float64       `json:"garbage_age_seconds"`
	ReleasedCycle       uint64        `json:"released_cycle"`
	SweptCycle          uint64        `json:"swept_cycle"`
	SkippedFamilies     uint64        `json:"skipped_families"`
	PendingCycles       []cycleReport `json:"pending_cycles"`
	Failures            []string      `json:"failures"`
}

type cycleReport struct {
	Number         uint64 `json:"number"`
	Phase          string `json:"phase"`
	Full           bool   `json:"full"`
	DryRun         bool   `json:"dry_run"`
	Shards         uint32 `json:"shards"`
	FinishedShards uint32 `json:"finished_shards"`
}

func newGCCommand(app *application) *cobra.Command {
	status := &cobra.Command{
		Use:   "status",
		Short: "Show the completed and pending cycles, and the space freed",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetGCStatus, &protocol.Empty{})
			if err != nil {
				return err
			}
			return app.printGCStatus(status)
		}),
	}
	limit := &cobra.Command{
		Use:     "limit RATE",
		Short:   "Limit each mark worker to RATE tree nodes per second (0 removes the limit)",
		Example: "  cowstore gc limit 2000",
		Args:    cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			rate, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return newUsageError("RATE %q is not a whole number of tree nodes per second", arguments[0])
			}
			return app.configureGC(ctx, cluster, &protocol.ConfigureGCRequest{MarkRate: &rate})
		}),
	}
	return newGroupCommand("gc", "Inspect and control garbage collection", status, limit, newGCRunCommand(app),
		newGCPauseCommand(app, "pause", "Stop beginning cycles and freeing blocks", true),
		newGCPauseCommand(app, "resume", "Continue after a pause", false))
}

func newGCPauseCommand(app *application, use, short string, paused bool) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			return app.configureGC(ctx, cluster, &protocol.ConfigureGCRequest{Paused: &paused})
		}),
	}
}

func (a *application) configureGC(
	ctx context.Context, cluster *connection.Connection, request *protocol.ConfigureGCRequest,
) error {
	status, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.ConfigureGC, request)
	if err != nil {
		return err
	}
	return a.printGCStatus(status)
}

func (a *application) printGCStatus(status *protocol.GCStatus) error {
	report := gcReport{
		CompletedCycles:     status.CompletedCycles,
		FreedBytes:          status.FreedBytes,
		Paused:              status.Paused,
		MarkRate:            status.MarkRate,
		LastCycleAgeSeconds: time.Duration(status.LastCycleAge).Seconds(),
		GarbageAgeSeconds:   time.Duration(status.GarbageAge).Seconds(),
		ReleasedCycle:       status.ReleasedCycle,
		SweptCycle:          status.SweptCycle,
		SkippedFamilies:     status.SkippedFamilyCount,
		PendingCycles:       []cycleReport{},
		Failures:            append([]string{}, status.Failures...),
	}
	for _, cycle := range status.PendingCycles {
		phase := "marked"
		if cycle.Marking {
			phase = "marking"
		}
		report.PendingCycles = append(report.PendingCycles,
			cycleReport{cycle.Number, phase, cycle.Full, cycle.DryRun, cycle.ShardCount, cycle.FinishedShardCount})
	}
	return a.printTable(report, formatGCStatus(status))
}

func formatGCStatus(status *protocol.GCStatus) [][]string {
	mode := "running"
	if status.Paused {
		mode = "paused"
	}
	rows := [][]string{
		{"Garbage collection:", mode},
		{"Completed cycles:", fmt.Sprint(status.CompletedCycles)},
		{"Freed:", units.FormatSize(int64(status.FreedBytes))},
	}
	if status.CompletedCycles > 0 {
		rows = append(rows,
			[]string{"Last release:", fmt.Sprintf("cycle %d, %s ago; every reachable replica has swept cycle %d",
				status.ReleasedCycle, units.FormatDuration(time.Duration(status.LastCycleAge)), status.SweptCycle)})
	}
	if status.MarkRate > 0 {
		rows = append(rows, []string{"Mark limit:", fmt.Sprintf("%d tree nodes per second for each worker", status.MarkRate)})
	}
	if status.SkippedFamilyCount > 0 {
		rows = append(rows, []string{
			"Skipped families:", fmt.Sprintf("%d; `cowstore status` names the files", status.SkippedFamilyCount),
		})
	}
	for _, cycle := range status.PendingCycles {
		rows = append(rows, []string{fmt.Sprintf("Cycle %d:", cycle.Number), formatPendingCycle(cycle)})
	}
	for _, failure := range status.Failures {
		rows = append(rows, []string{"Failure:", failure})
	}
	return rows
}

func formatPendingCycle(cycle *protocol.PendingCycle) string {
	kind := "incremental"
	if cycle.Full {
		kind = "full"
	}
	if cycle.DryRun {
		kind += " dry run"
	}
	if cycle.Marking {
		return fmt.Sprintf("%s, %d of %d shards marked", kind, cycle.FinishedShardCount, cycle.ShardCount)
	}
	return kind + ", marked and not yet released"
}
