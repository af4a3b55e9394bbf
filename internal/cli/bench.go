package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/bench"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

func newBenchCommand(app *application) *cobra.Command {
	options := bench.Options{
		Options:       load.Options{Duration: 10 * time.Second},
		OnLoadStarted: func() { fmt.Fprintln(app.stderr, "load started") },
	}
	var latencyLogPath, usersDirectory string
	command := &cobra.Command{
		Use:       "bench WORKLOAD",
		Short:     "Measure a workload: " + strings.Join(bench.ListWorkloads(), ", "),
		Args:      cobra.ExactArgs(1),
		ValidArgs: bench.ListWorkloads(),
		RunE: func(command *cobra.Command, arguments []string) error {
			configurations, err := loadBenchConfigs(app, usersDirectory)
			if err != nil {
				return err
			}
			// Processes with different seeds begin with different users.
			var clientIndex atomic.Uint64
			clientIndex.Store(options.Seed * uint64(options.ClientCount))
			options.Dial = func(ctx context.Context) (*cowstore.Client, error) {
				configuration := configurations[clientIndex.Add(1)%uint64(len(configurations))]
				return app.dialWithConfig(ctx, configuration, cowstore.WithCacheSize(0))
			}
			options.Workload = arguments[0]
			report, err := runBench(command.Context(), options, latencyLogPath)
			if report.DurationSeconds > 0 {
				err = errors.Join(err, printBenchReport(app, report))
			}
			if report.MismatchCount > 0 {
				return fmt.Errorf("%d reads returned a wrong answer: run `cowstore verify --data`", report.MismatchCount)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Var((*durationFlag)(&options.Duration), "duration", "length of the timed part")
	flags.Float64Var(&options.Rate, "rate", 0,
		"open loop: publishes per second plus reads in proportion, or reads per second for read and get")
	flags.StringVar(&options.RatePath, "rate-file", "",
		"follow the rate in `FILE`, from 0 to --rate, and end when FILE is removed; replace it by renaming")
	flags.IntVar(&options.Concurrency, "concurrency", 64, "closed loop: operations in flight")
	flags.IntVar(&options.ClientCount, "clients", 16, "independent clients that share the operations")
	flags.IntVar(&options.FileCount, "files", 0,
		"number of files (default: 1000 for studio, 280000 for catalog, commit and lookup, "+
			"10000 for large-commit, 1 for farm and hot-file, otherwise 16)")
	flags.Var((*sizeFlag)(&options.FileSize), "file-size",
		"size of each file (default: 2GiB for studio, 4KiB for large-commit, otherwise 64MiB)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the access pattern")
	flags.BoolVar(&options.Strict, "strict", false, "hot-file: compare-and-swap with retries instead of merge mode")
	flags.BoolVar(&options.Aged, "aged", false, "studio: patch every block several times first, and replace no file")
	flags.BoolVar(&options.IsColdStart, "cold-start", false, "studio: each client connects in its first timed operation")
	flags.StringVar(&options.SharedPath, "shared-file", "",
		"farm: read `PATH`, which the first run creates and leaves for other processes; hot-file: likewise a directory")
	flags.IntVar(&options.ProcessCount, "process-count", 1, "hot-file: number of processes that write to --shared-file")
	flags.IntVar(&options.ProcessIndex, "process-index", 0, "hot-file: index of this process among them, from 0")
	flags.BoolVar(&options.KeepFiles, "keep-files", false, "do not remove the workload's directory afterwards")
	flags.TimeVar(&options.StartTime, "start-at", time.Time{}, []string{time.RFC3339},
		"wait with the timed part until this RFC 3339 `TIME`, so that other processes can create their files")
	flags.StringVar(&latencyLogPath, "latency-log", "",
		"append a CSV line for each operation to `FILE`: end_unix_ms,kind,latency_us,succeeded")
	flags.StringVar(&usersDirectory, "users", "",
		"divide the clients among the users whose configuration files are `DIRECTORY`/*.toml")
	flags.StringVar(&options.ParentDirectory, "parent", "/",
		"create the workload's directory in `PATH`, on which every user needs a write grant")
	flags.BoolVar(&options.HasBreakdown, "breakdown", false,
		"add the time in each kind of call, for the typical operation and the slowest 1%")
	flags.BoolVar(&options.HasTimeline, "timeline", false, "add the counts and latencies of each second")
	command.MarkFlagsMutuallyExclusive("rate", "concurrency")
	command.AddCommand(newBenchMergeCommand(app))
	return command
}

// loadBenchConfigs returns the command's own configuration if usersDirectory is empty.
func loadBenchConfigs(app *application, usersDirectory string) (configurations []cowstore.Config, err error) {
	if usersDirectory == "" {
		configuration, err := app.loadClientConfig()
		return []cowstore.Config{configuration}, err
	}
	entries, err := os.ReadDir(usersDirectory)
	if err != nil {
		return nil, newUsageError("--users: %v", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".toml" {
			configuration, err := cowstore.LoadConfig(filepath.Join(usersDirectory, entry.Name()))
			if err != nil {
				return nil, err
			}
			configurations = append(configurations, configuration)
		}
	}
	if len(configurations) == 0 {
		return nil, newUsageError("--users: directory %q has no *.toml file", usersDirectory)
	}
	return configurations, nil
}

func runBench(ctx context.Context, options bench.Options, latencyLogPath string) (load.Report, error) {
	if latencyLogPath == "" {
		return bench.Run(ctx, options)
	}
	latencyLog, err := os.OpenFile(latencyLogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return load.Report{}, err
	}
	options.LatencyLog = latencyLog
	report, err := bench.Run(ctx, options)
	return report, errors.Join(err, latencyLog.Close())
}

func printBenchReport(app *application, report load.Report) error {
	const rateFormat = "%.1f/s, p50 %.2f ms, p99 %.2f ms"
	rows := [][]string{
		{
			"publishes",
			fmt.Sprintf(rateFormat, report.PublishesPerSecond, report.PublishP50Milliseconds, report.PublishP99Milliseconds),
		},
		{"reads", fmt.Sprintf(rateFormat, report.ReadsPerSecond, report.ReadP50Milliseconds, report.ReadP99Milliseconds)},
		{"data", units.FormatSize(int64(report.BytesPerSecond)) + "/s"},
		{"longest commit gap", fmt.Sprintf("%.0f ms", report.MaxGapMilliseconds)},
		{"errors", fmt.Sprint(report.ErrorCount)},
		{"wrong answers", fmt.Sprint(report.MismatchCount)},
	}
	for _, sample := range report.ErrorSamples {
		rows = append(rows, []string{"failure", sample})
	}
	return printBenchTables(app, report, rows, report.Details)
}
