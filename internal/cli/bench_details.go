package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// benchMerger merges the results of several processes of `bench`.
type benchMerger struct {
	load.Details
	// startTime and endTime select operations by their scheduled time, unless they are zero.
	startTime, endTime time.Time
}

func newBenchMergeCommand(app *application) *cobra.Command {
	merger := benchMerger{Details: load.NewDetails(true, true)}
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Merge the timelines and breakdowns of latency logs, or of the --json output of bench and bench merge",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			for _, path := range paths {
				if err := merger.addFile(path); err != nil {
					return fmt.Errorf("read %s: %w", path, err)
				}
			}
			merger.UpdateMeans()
			return printBenchTables(app, merger.Details, formatTotals(merger.Details), merger.Details)
		},
	}
	formats := []string{time.RFC3339}
	command.Flags().TimeVar(&merger.startTime, "from", time.Time{}, formats,
		"omit the operations of latency logs that were scheduled before this RFC 3339 `TIME`")
	command.Flags().TimeVar(&merger.endTime, "to", time.Time{}, formats, "omit those scheduled from this `TIME` on")
	return command
}

func (m *benchMerger) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	if prefix, _ := input.Peek(1); string(prefix) != "{" {
		return load.ScanLatencyLog(input, func(operation load.LoggedOperation) {
			scheduled := operation.GetScheduledTime()
			if !scheduled.Before(m.startTime) && (m.endTime.IsZero() || scheduled.Before(m.endTime)) {
				m.AddOperation(operation)
			}
		})
	}
	var added load.Details
	switch err := json.NewDecoder(input).Decode(&added); {
	case err != nil:
		return err
	case !m.startTime.IsZero() || !m.endTime.IsZero():
		return newUsageError("--from and --to need latency logs, and this is a report")
	case added.Timeline == nil && added.Breakdown == nil:
		return newUsageError("the report has nothing to merge: run bench with --timeline or --breakdown")
	}
	m.Timeline.AddTimeline(added.Timeline)
	m.Breakdown.AddBreakdown(added.Breakdown)
	return nil
}

// printBenchTables prints jsonValue with --json, and otherwise the timeline, the breakdown and summaryRows.
func printBenchTables(app *application, jsonValue any, summaryRows [][]string, details load.Details) error {
	var rows [][]string
	if len(details.Timeline) > 0 {
		rows = append(formatTimeline(details.Timeline), nil)
	}
	for _, kind := range slices.Sorted(maps.Keys(details.Means)) {
		rows = append(append(rows, formatMeans(kind, details.Means[kind])...), nil)
	}
	return app.printTable(jsonValue, append(rows, summaryRows...))
}

func listSeconds(timeline load.Timeline) (seconds []int64) {
	for _, intervals := range timeline {
		seconds = slices.AppendSeq(seconds, maps.Keys(intervals))
	}
	slices.Sort(seconds)
	return slices.Compact(seconds)
}

func formatInterval(interval *load.Interval) []string {
	formatPercentile := func(percent int64) string {
		return fmt.Sprint(float64(interval.Latencies.GetPercentile(percent).Microseconds()) / 1000)
	}
	return []string{
		fmt.Sprint(interval.Latencies.CountOperations()), fmt.Sprint(interval.FailedCount),
		formatPercentile(50), formatPercentile(99),
	}
}

func formatTimeline(timeline load.Timeline) [][]string {
	kinds, rows := slices.Sorted(maps.Keys(timeline)), [][]string{{"SCHEDULED"}}
	for _, kind := range kinds {
		rows[0] = append(rows[0], kind+": SUCCEEDED", "FAILED", "P50 MS", "P99 MS", "COMPLETED")
	}
	for _, second := range listSeconds(timeline) {
		row := []string{time.Unix(second, 0).UTC().Format(time.RFC3339)}
		for _, kind := range kinds {
			interval := timeline.SumSeconds(kind, second, second+1)
			row = append(append(row, formatInterval(interval)...), fmt.Sprint(interval.CompletedCount))
		}
		rows = append(rows, row)
	}
	return rows
}

func formatTotals(details load.Details) [][]string {
	rows := [][]string{{"TOTAL", "SUCCEEDED", "FAILED", "P50 MS", "P99 MS", "REORDER S"}}
	for _, kind := range slices.Sorted(maps.Keys(details.Timeline)) {
		row := append([]string{kind}, formatInterval(details.Timeline.SumAllSeconds(kind))...)
		rows = append(rows, append(row, fmt.Sprint(details.ReorderSeconds[kind])))
	}
	return rows
}

// formatMeans gives each kind of call its milliseconds, then its tries and their failures in parentheses.
func formatMeans(operationKind string, means load.Means) [][]string {
	columns := []load.MeanOperation{means.Typical, means.Slowest, means.Failed}
	formatRow := func(label string, formatCell func(load.MeanOperation) string) []string {
		row := []string{label}
		for _, column := range columns {
			row = append(row, formatCell(column))
		}
		return row
	}
	var callKinds []string
	for _, column := range columns {
		callKinds = slices.AppendSeq(callKinds, maps.Keys(column.Calls))
	}
	slices.SortFunc(callKinds, func(a, b string) int {
		return cmp.Or(cmp.Compare(means.Typical.Calls[b].Milliseconds, means.Typical.Calls[a].Milliseconds),
			cmp.Compare(a, b))
	})
	rows := [][]string{
		{"MS (CALLS, FAILED CALLS)", "TYPICAL", "SLOWEST 1%", "FAILED"},
		formatRow(operationKind, func(mean load.MeanOperation) string {
			return fmt.Sprintf("%.2f", mean.LatencyMilliseconds)
		}),
	}
	for _, kind := range slices.Compact(callKinds) {
		rows = append(rows, formatRow("  "+kind, func(mean load.MeanOperation) string {
			calls := mean.Calls[kind]
			if calls.Count == 0 {
				return fmt.Sprintf("%.2f", calls.Milliseconds)
			}
			return fmt.Sprintf("%.2f (%.2f, %.2f)", calls.Milliseconds, calls.Count, calls.FailedCount)
		}))
	}
	return append(rows, formatRow("  in no call", func(mean load.MeanOperation) string {
		return fmt.Sprintf("%.2f", mean.NoCallMilliseconds)
	}))
}
