package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/mirror"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/node"
)

const (
	foreignChangeRemedy = "Nothing was overwritten. Undo the change in the destination, or discard it with " +
		"`cowstore mirror run --overwrite`."
	minMirrorBufferSize = 1 << 20
)

func newMirrorCommand(app *application) *cobra.Command {
	return newGroupCommand("mirror", "Keep a copy of a directory in a second cluster",
		newMirrorRunCommand(app), newMirrorStatusCommand(app), newMirrorRemoveCommand(app))
}

func addDestinationFlag(command *cobra.Command, destinationConfig *string) {
	command.Flags().StringVar(destinationConfig, "to", "", "configuration `FILE` of a user of the destination cluster")
	_ = command.MarkFlagRequired("to") // The flag exists.
}

// openMirrorCluster returns the cluster that the file at configPath describes, and a function that closes it.
func (a *application) openMirrorCluster(configPath string, logger *slog.Logger) (*mirror.Cluster, func(), error) {
	if configPath == "" {
		return nil, nil, newUsageError("--to must name a configuration file")
	}
	configuration, err := config.LoadClient(configPath)
	if err != nil {
		return nil, nil, err
	}
	opened, err := connection.Open(configuration, a.timeout)
	if err != nil {
		return nil, nil, err
	}
	opened.Catalog.TrackBlockServers()
	cluster := mirror.NewCluster(mirror.ClusterOptions{
		ID: configuration.ClusterID, Scheduler: sched.System, Caller: opened.Caller, Catalog: opened.Catalog,
		Logger: logger, Timeout: a.timeout, WaitsForOutages: !a.hasTimeout,
	})
	return cluster, func() {
		cluster.Close()
		opened.Close()
	}, nil
}

// withMirror calls run with a worker of the mirror from the configured cluster to that of destinationConfig.
func (a *application) withMirror(
	destinationConfig string, options mirror.Options, run func(*mirror.Mirror) error,
) error {
	sourceConfig, err := a.getConfigPath()
	if err != nil {
		return err
	}
	source, closeSource, err := a.openMirrorCluster(sourceConfig, options.Logger)
	if err != nil {
		return err
	}
	defer closeSource()
	destination, closeDestination, err := a.openMirrorCluster(destinationConfig, options.Logger)
	if err != nil {
		return err
	}
	defer closeDestination()
	worker, err := mirror.New(source, destination, options)
	if err != nil {
		return err
	}
	return run(worker)
}

func newMirrorRunCommand(app *application) *cobra.Command {
	options := mirror.Options{Hold: mirror.DefaultHold, MaxLag: mirror.DefaultMaxLag, BufferSize: mirror.DefaultBufferSize}
	var destinationConfig, rateLimit, metricsAddress string
	var level slog.Level
	command := &cobra.Command{
		Use:   "run PATH --to CONFIG [--follow] [--limit RATE]",
		Short: "Bring the same path of another cluster up to date",
		Long: `Bring the same path of another cluster up to date, with its snapshots.
The destination always shows one revision of the source. Processes that run the same mirror divide its data.`,
		Example: "  cowstore mirror run /show --to site-b.toml --follow --limit 500MB/s",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.BytesPerSecond, err = parseByteRate(rateLimit); err != nil {
				return err
			}
			if min(options.Hold, options.MaxLag) < time.Second || options.BufferSize < minMirrorBufferSize {
				return newUsageError("--hold and --max-lag must be at least 1s, and --buffer-size at least 1MiB")
			}
			logger, stopLogging := app.startLogging(level)
			defer stopLogging()
			options.Path, options.Logger = arguments[0], logger
			return app.withMirror(destinationConfig, options, func(worker *mirror.Mirror) error {
				ctx := command.Context()
				// An interruption is the normal end of --follow.
				if err := node.RunMirror(ctx, worker, metricsAddress); err != nil && (!options.Follows || ctx.Err() == nil) {
					return err
				}
				statistics := worker.GetStatistics()
				return app.printMessage(statistics, "mirrored %s: sent %s", arguments[0], units.FormatSize(statistics.SentBytes))
			})
		},
	}
	addDestinationFlag(command, &destinationConfig)
	flags := command.Flags()
	flags.BoolVarP(&options.Follows, "follow", "f", false, "keep running until SIGINT or SIGTERM, also through outages")
	flags.StringVar(&rateLimit, "limit", "none", "`RATE` that this process sends at most, such as 500MB/s")
	flags.BoolVar(&options.Overwrites, "overwrite", false, "replace what the destination has from other writers")
	flags.Var((*durationFlag)(&options.Hold), "hold", "how long the source keeps the position of a stopped mirror")
	flags.Var((*durationFlag)(&options.MaxLag), "max-lag", "lag from which the destination's status has an alert")
	flags.Var((*sizeFlag)(&options.BufferSize), "buffer-size", "data in transit; 0.5 s of the link's rate fills it")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "lowest `LEVEL` to log; debug shows the times of each step")
	flags.StringVar(&metricsAddress, "metrics-address", "", "`[HOST]:PORT` at which to serve Prometheus metrics")
	return command
}

func newMirrorStatusCommand(app *application) *cobra.Command {
	var destinationConfig string
	command := &cobra.Command{
		Use:   "status PATH --to CONFIG",
		Short: "Show how far the destination is behind",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options := mirror.Options{Path: arguments[0], Logger: slog.New(slog.DiscardHandler)}
			return app.withMirror(destinationConfig, options, func(worker *mirror.Mirror) error {
				return app.printMirrorStatus(command.Context(), worker)
			})
		},
	}
	addDestinationFlag(command, &destinationConfig)
	return command
}

func (a *application) printMirrorStatus(ctx context.Context, worker *mirror.Mirror) error {
	status, err := worker.GetStatus(ctx)
	if err != nil {
		return err
	}
	position, pending, state := "none", "unknown", status.State
	if !status.PositionTime.IsZero() {
		position = status.PositionTime.Local().Format(time.DateTime)
	}
	if status.PendingBytes != nil {
		pending = units.FormatSize(*status.PendingBytes)
	}
	if cause := cmp.Or(status.ForeignPath, status.SourceError); cause != "" {
		state += " (" + cause + ")"
	}
	return a.printTable(status, [][]string{
		{"PATH", "POSITION", "LAG", "PENDING", "STATE"},
		{status.Path, position, fmt.Sprintf("%.1fs", status.LagSeconds), pending, state},
	})
}

func newMirrorRemoveCommand(app *application) *cobra.Command {
	var destinationConfig string
	command := &cobra.Command{
		Use:   "remove PATH --to CONFIG",
		Short: "Stop a mirror, and leave its destination as an ordinary directory",
		Long:  "Stop a mirror, and leave its destination as an ordinary directory. The source need not be reachable.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			destination, closeDestination, err := app.openMirrorCluster(destinationConfig, slog.New(slog.DiscardHandler))
			if err != nil {
				return err
			}
			defer closeDestination()
			if err := mirror.Remove(command.Context(), destination, arguments[0]); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"path": arguments[0]}, "removed the mirror of %s", arguments[0])
		},
	}
	addDestinationFlag(command, &destinationConfig)
	return command
}
