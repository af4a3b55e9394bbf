package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	// A job that passes gets a line only if it took this long.
	minPrintedDuration = 10 * time.Second
	slowestJobCount    = 5
	// The beginning of a failure's output has its assertion, and the end has a panic's or a timeout's.
	excerptHeadLineCount, excerptTailLineCount, excerptLineLength = 40, 20, 400
)

// summary prints the progress and the end of a run.
type summary struct {
	output    io.Writer
	startTime time.Time
	results   []result
}

func newSummary(output io.Writer) *summary { return &summary{output: output, startTime: time.Now()} }

func formatSeconds(duration time.Duration) string { return fmt.Sprintf("%.0fs", duration.Seconds()) }

func (r result) getDuration() time.Duration { return r.endTime.Sub(r.startTime) }

func (s *summary) addResult(ended result) {
	s.results = append(s.results, ended)
	verdict := "ok"
	if len(ended.failures) > 0 {
		verdict = "FAIL"
	} else if ended.getDuration() < minPrintedDuration {
		return
	}
	fmt.Fprintf(s.output, "%5s  %-4s  %s %s (%s, CPU time %s)\n", formatSeconds(ended.endTime.Sub(s.startTime)), verdict,
		ended.stage, ended.name, formatSeconds(ended.getDuration()), formatSeconds(ended.cpuTime))
}

// printEnd prints the stages' times, the output of the failures, their names, and last the counts.
func (s *summary) printEnd(forbidsSkips bool) (hasPassed bool) {
	s.printTimes()
	var total outcome
	for _, ended := range s.results {
		total.passedCount += ended.passedCount
		total.failures, total.skips = append(total.failures, ended.failures...), append(total.skips, ended.skips...)
		if len(ended.failures) > 0 {
			fmt.Fprintf(s.output, "\n=== FAIL %s %s\n%s\nThe whole output is in %s\n",
				ended.stage, ended.name, excerptOutput(ended.failureOutput), ended.logPath)
		}
	}
	fmt.Fprintln(s.output)
	for _, name := range total.skips {
		if forbidsSkips {
			total.failures = append(total.failures, name+" (was skipped)")
		} else {
			fmt.Fprintln(s.output, "SKIPPED", name)
		}
	}
	for _, name := range total.failures {
		fmt.Fprintln(s.output, "FAILED", name)
	}
	fmt.Fprintf(s.output, "%d passed, %d failed, %d skipped in %s\n",
		total.passedCount, len(total.failures), len(total.skips), formatSeconds(time.Since(s.startTime)))
	return len(total.failures) == 0
}

func (s *summary) printTimes() {
	results := slices.Clone(s.results)
	slices.SortFunc(results, func(a, b result) int { return a.startTime.Compare(b.startTime) })
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSTAGE\tSTART\tEND\tJOBS\tSUM OF THEIR TIMES\tCPU TIME")
	for remaining := slices.Clone(results); len(remaining) > 0; {
		first, jobCount := remaining[0], 0
		var end, duration, cpuTime time.Duration
		remaining = slices.DeleteFunc(remaining, func(ended result) bool {
			if ended.stage == first.stage {
				end, jobCount = max(end, ended.endTime.Sub(s.startTime)), jobCount+1
				duration, cpuTime = duration+ended.getDuration(), cpuTime+ended.cpuTime
			}
			return ended.stage == first.stage
		})
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", first.stage, formatSeconds(first.startTime.Sub(s.startTime)),
			formatSeconds(end), jobCount, formatSeconds(duration), formatSeconds(cpuTime))
	}
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(b.getDuration(), a.getDuration()) })
	fmt.Fprintln(table, "\nSLOWEST JOBS")
	for _, ended := range results[:min(len(results), slowestJobCount)] {
		fmt.Fprintf(table, "%s\t%s %s\n", formatSeconds(ended.getDuration()), ended.stage, ended.name)
	}
	_ = table.Flush()
}

func excerptOutput(output string) string {
	lines := strings.Split(strings.TrimSpace(output), "\n")
	if omittedCount := len(lines) - excerptHeadLineCount - excerptTailLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, excerptHeadLineCount, excerptHeadLineCount+omittedCount,
			fmt.Sprintf("[%d lines omitted]", omittedCount))
	}
	for index, line := range lines {
		lines[index] = fmt.Sprintf("%.*s", excerptLineLength, line)
	}
	return strings.Join(lines, "\n")
}
