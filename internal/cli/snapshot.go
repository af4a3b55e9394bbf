package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

func newSnapshotCommand(app *application) *cobra.Command {
	list := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List the snapshots of a directory and of those below it (default /)",
		Args:  cobra.MaximumNArgs(1),
		RunE: app.withSnapshotPath(func(ctx context.Context, client *cowstore.Client, path string, _ []string) error {
			return printItems(app, client.ListSnapshots(ctx, path), formatSnapshots)
		}),
	}
	remove := &cobra.Command{
		Use:   "rm PATH NAME",
		Short: "Remove a snapshot that you took, or as an administrator any",
		Args:  cobra.ExactArgs(2),
		RunE: app.withSnapshotPath(func(ctx context.Context, client *cowstore.Client, path string, arguments []string) error {
			name := arguments[1]
			if err := client.RemoveSnapshot(ctx, path, name); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"path": path, "name": name}, "%s: removed snapshot %s", path, name)
		}),
	}
	return newGroupCommand("snapshot", "Take, schedule, list and remove snapshots of directories",
		newSnapshotCreateCommand(app), list, remove, newSnapshotScheduleCommand(app))
}

// withSnapshotPath adapts a command whose first argument is a directory, by default "/". It follows symlinks as `ls`
// does: the snapshots of a deleted directory stay at its path, even if a link has taken that.
func (a *application) withSnapshotPath(
	run func(ctx context.Context, client *cowstore.Client, path string, arguments []string) error,
) runFunc {
	return a.withLiteralArguments(func(ctx context.Context, client *cowstore.Client, arguments []string) error {
		if len(arguments) == 0 {
			return run(ctx, client, "/", arguments)
		}
		path, err := client.EvalSymlinks(ctx, arguments[0], strings.HasSuffix(arguments[0], "/"))
		if err != nil {
			return err
		}
		return run(ctx, client, path, arguments)
	})
}

func newSnapshotCreateCommand(app *application) *cobra.Command {
	var options cowstore.SnapshotOptions
	command := &cobra.Command{
		Use:   "create PATH NAME [--expires DURATION]",
		Short: "Take a snapshot of a directory",
		Long: `Take a snapshot of a directory. It is immutable, copies nothing, and survives the directory's deletion.
Without a write grant for the whole directory, it must expire within 7d.`,
		Args: cobra.ExactArgs(2),
	}
	command.RunE = app.withSnapshotPath(
		func(ctx context.Context, client *cowstore.Client, path string, arguments []string) error {
			if command.Flags().Changed("expires") && options.Lifetime <= 0 {
				return newUsageError("--expires must be positive")
			}
			snapshot, err := client.CreateSnapshot(ctx, path, arguments[1], options)
			if err != nil {
				return err
			}
			return app.printMessage(snapshot, "%s: created snapshot %s", snapshot.Path, snapshot.Name)
		})
	command.Flags().Var((*durationFlag)(&options.Lifetime), "expires", "remove the snapshot after this time")
	return command
}

func formatSnapshots(snapshots []cowstore.Snapshot, hasHeader bool) (rows [][]string) {
	if hasHeader {
		rows = append(rows, []string{"CREATED", "EXPIRES", "USER", "HELD", "PATH", "NAME"})
	}
	for _, snapshot := range snapshots {
		expiry := "never"
		if !snapshot.ExpiryTime.IsZero() {
			expiry = snapshot.ExpiryTime.Local().Format(time.DateTime)
		} else if snapshot.IsScheduled {
			expiry = "by rotation"
		}
		rows = append(rows, []string{
			snapshot.CreatedTime.Local().Format(time.DateTime), expiry, snapshot.User, units.FormatSize(snapshot.HeldBytes),
			snapshot.Path, snapshot.Name,
		})
	}
	return rows
}

func newSnapshotScheduleCommand(app *application) *cobra.Command {
	var interval time.Duration
	var keepCount int
	var disables bool
	command := &cobra.Command{
		Use:   "schedule [PATH] [--interval DURATION --keep N | --disable]",
		Short: "Take snapshots of a directory regularly, or without a flag list the schedules",
		Args:  cobra.MaximumNArgs(1),
	}
	command.RunE = app.withSnapshotPath(
		func(ctx context.Context, client *cowstore.Client, path string, arguments []string) error {
			switch {
			case !disables && !command.Flags().Changed("interval"):
				return printItems(app, client.ListSnapshotSchedules(ctx, path), formatSchedules)
			case len(arguments) == 0:
				return newUsageError("--interval and --disable need a PATH")
			case disables:
				if err := client.DisableSnapshotSchedule(ctx, path); err != nil {
					return err
				}
				return app.printMessage(map[string]string{"path": path}, "%s: no schedule; its snapshots stay", path)
			}
			if err := client.ScheduleSnapshots(ctx, path, interval, keepCount); err != nil {
				return err
			}
			return app.printMessage(map[string]any{"path": path, "interval_ns": interval, "keep": keepCount},
				"%s: a snapshot every %s, keeping %d", path, units.FormatDuration(interval), keepCount)
		})
	flags := command.Flags()
	flags.Var((*durationFlag)(&interval), "interval", "take a snapshot now and after each such time")
	flags.IntVar(&keepCount, "keep", 0, "keep the newest `N` scheduled snapshots")
	flags.BoolVar(&disables, "disable", false, "remove the schedule, and keep its snapshots")
	command.MarkFlagsRequiredTogether("interval", "keep")
	command.MarkFlagsMutuallyExclusive("interval", "disable")
	return command
}

func formatSchedules(schedules []cowstore.SnapshotSchedule, hasHeader bool) (rows [][]string) {
	if hasHeader {
		rows = append(rows, []string{"INTERVAL", "KEEP", "USER", "PATH", "LAST ERROR"})
	}
	for _, schedule := range schedules {
		rows = append(rows, []string{
			units.FormatDuration(schedule.Interval), fmt.Sprint(schedule.KeepCount), schedule.User, schedule.Path,
			schedule.LastError,
		})
	}
	return rows
}
