package cli

import (
	"context"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// minRepairLimit refuses a rate whose unit was left out.
const minRepairLimit = 1000

type copyReport struct {
	RemainingBytes int64 `json:"remaining_bytes"`
	BytesPerSecond int64 `json:"bytes_per_s"`
	// RemainingSeconds is nil while bytes remain and none is being copied.
	RemainingSeconds *float64 `json:"remaining_seconds"`
}

type repairReport struct {
	copyReport
	Paused              bool       `json:"paused"`
	LimitBytesPerSecond int64      `json:"limit_bytes_per_s"`
	PostponedBytes      int64      `json:"postponed_bytes"`
	Repair              copyReport `json:"repair"`
	Drain               copyReport `json:"drain"`
	Rebalance           copyReport `json:"rebalance"`
}

func newCopyReport(parts ...*protocol.CopyProgress) (report copyReport) {
	for _, part := range parts {
		report.RemainingBytes += part.GetRemainingBytes()
		report.BytesPerSecond += part.GetBytesPerSecond()
	}
	if report.BytesPerSecond > 0 || report.RemainingBytes == 0 {
		report.RemainingSeconds = new(math.Ceil(float64(report.RemainingBytes) / float64(max(report.BytesPerSecond, 1))))
	}
	return report
}

func (r copyReport) formatRow(label string) []string {
	timeLeft := "unknown"
	if r.RemainingSeconds != nil && *r.RemainingSeconds < time.Duration(math.MaxInt64).Seconds() {
		timeLeft = units.FormatDuration(time.Duration(*r.RemainingSeconds) * time.Second)
	}
	return []string{label, units.FormatSize(r.RemainingBytes), formatByteRate(r.BytesPerSecond), timeLeft}
}

func formatByteRate(bytesPerSecond int64) string { return units.FormatSize(bytesPerSecond) + "/s" }

func newRepairCommand(app *application) *cobra.Command {
	const exception = "\nA block that has only one copy left is still copied at full speed."
	newPauseCommand := func(use, short, note, result string, isPaused bool) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: short, Long: short + "." + note, Args: cobra.NoArgs,
			RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
				control := &protocol.RepairControl{Paused: &isPaused}
				if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.ConfigureRepair, control); err != nil {
					return err
				}
				return app.printMessage(map[string]bool{"paused": isPaused}, "%s", result)
			}),
		}
	}
	limit := newRepairLimitCommand(app)
	limit.Long += exception
	return newGroupCommand("repair", "Show, pause and limit repair, drains and rebalancing", newRepairStatusCommand(app),
		newPauseCommand("pause", "Stop copying blocks between stores", exception, "Repair is paused.", true),
		newPauseCommand("resume", "End a pause", "", "Repair is running.", false), limit)
}

func newRepairStatusCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the bytes left, the rate and the time left",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetRepairStatus, &protocol.Empty{})
			if err != nil {
				return err
			}
			report := repairReport{
				copyReport: newCopyReport(status.Repair, status.Drain, status.Rebalance), PostponedBytes: status.PostponedBytes,
				Paused: status.Control.GetPaused(), LimitBytesPerSecond: status.Control.GetBytesPerSecond(),
				Repair: newCopyReport(status.Repair), Drain: newCopyReport(status.Drain),
				Rebalance: newCopyReport(status.Rebalance),
			}
			return app.printTable(report, report.formatRows())
		}),
	}
}

func (r repairReport) formatRows() [][]string {
	rows := [][]string{
		{"WORK", "LEFT", "RATE", "TIME LEFT"},
		r.Repair.formatRow("repair"), r.Drain.formatRow("drain"), r.Rebalance.formatRow("rebalance"), r.formatRow("total"),
	}
	if r.PostponedBytes > 0 {
		rows = append(rows, []string{units.FormatSize(r.PostponedBytes) +
			" on servers that are down wait for repair_delay, the end of their maintenance, or space."})
	}
	if r.LimitBytesPerSecond > 0 {
		rows = append(rows, []string{"The limit is " + formatByteRate(r.LimitBytesPerSecond) + "."})
	}
	if r.Paused {
		rows = append(rows, []string{"Copying is paused until `cowstore repair resume`."})
	}
	return rows
}

func newRepairLimitCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "limit RATE",
		Short:   "Limit the bytes per second that the whole cluster copies",
		Long:    "Limit the bytes per second that the whole cluster copies. 0 or none removes the limit.",
		Example: "  cowstore repair limit 2GB/s",
		Args:    cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			limit, err := parseByteRate(arguments[0])
			if err != nil {
				return err
			}
			control := &protocol.RepairControl{BytesPerSecond: &limit}
			if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.ConfigureRepair, control); err != nil {
				return err
			}
			result := map[string]int64{"limit_bytes_per_s": limit}
			if limit == 0 {
				return app.printMessage(result, "Repair has no limit.")
			}
			return app.printMessage(result, "Repair is limited to %s.", formatByteRate(limit))
		}),
	}
}

// bitUnitPattern matches the units in which network rates are written, such as Gb/s.
var bitUnitPattern = regexp.MustCompile(`[KMGT]i?b`)

// parseByteRate accepts a size with an optional "/s", and "none" for 0.
func parseByteRate(text string) (int64, error) {
	size := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/s")
	if size == "none" {
		return 0, nil
	}
	if bitUnitPattern.MatchString(text) {
		return 0, newUsageError("rate %q may mean bits or bytes: give bytes, with a capital B, as in 500MB/s", text)
	}
	rate, err := units.ParseSize(size)
	if err != nil || rate > 0 && rate < minRepairLimit {
		return 0, newUsageError("rate %q is invalid: expected at least 1kB/s, as in 500MB/s, or 0 for no limit", text)
	}
	return rate, nil
}
