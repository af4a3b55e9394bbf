package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	defaultBackupInterval  = time.Hour
	defaultBackupKeepCount = 24
	backupPollInterval     = 200 * time.Millisecond
)

func newCatalogBackupCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup of the catalog to a local file",
		Long: "Write a backup of the catalog to FILE, or to stdout if FILE is -.\n" +
			"Without a leader, it warns and writes what one replica has, unless FILE exists.\n" +
			"Garbage collection does not wait for such a backup. Use `cowstore catalog backup-schedule` for disaster recovery.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			return app.downloadBackup(ctx, cluster, arguments[0])
		}),
	}
}

func (a *application) downloadBackup(ctx context.Context, cluster *connection.Connection, path string) error {
	address, err := findLeaderAddress(ctx, cluster)
	isUnconfirmed := errors.Is(err, errcode.NoQuorum)
	if isUnconfirmed {
		address, err = a.chooseSurvivor(ctx, cluster, path, err)
	}
	if err != nil {
		return err
	}
	client := backup.Client{Caller: cluster.Caller, Timeout: a.timeout}
	var missing []*protocol.AuditRange
	download := func(output io.Writer) (err error) {
		if missing, err = client.Download(ctx, address, isUnconfirmed, output); len(missing) > 0 {
			fmt.Fprintf(a.stderr, "warning: the backup lacks the audit records with sequences %s, "+
				"which no running replica can read.\n", formatAuditRanges(missing))
		}
		return err
	}
	if path == streamArgument {
		return download(a.stdout)
	}
	if err := atomicfile.Save(path, download); err != nil {
		return err
	}
	report := map[string]any{"path": path, "confirmed": !isUnconfirmed}
	return a.printMessage(addMissingAuditRanges(report, missing), "Wrote %s.", path)
}

func formatAuditRanges(ranges []*protocol.AuditRange) string {
	var texts []string
	for _, sequences := range ranges {
		texts = append(texts, fmt.Sprintf("%d to %d", sequences.First, sequences.Last))
	}
	return strings.Join(texts, ", ")
}

// addMissingAuditRanges adds no key to report if missing is empty.
func addMissingAuditRanges(report map[string]any, missing []*protocol.AuditRange) map[string]any {
	if len(missing) > 0 {
		report["missing_audit_ranges"] = missing
	}
	return report
}

func findLeaderAddress(ctx context.Context, cluster *connection.Connection) (string, error) {
	status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetStatus, &protocol.Empty{})
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(status.Nodes, func(node *protocol.NodeStatus) bool { return node.Name == status.Leader })
	if index < 0 {
		return "", errcode.Unavailable.Errorf("the catalog is electing a leader: run the command again")
	}
	return status.Nodes[index].Address, nil
}

// logEnd is what a replica reports about its log. Earlier releases report no term.
type logEnd struct{ term, index, appliedIndex uint64 }

// isAbove compares the terms only if both are known.
func (e logEnd) isAbove(other logEnd) bool {
	if e.term != other.term && e.term != 0 && other.term != 0 {
		return e.term > other.term
	}
	return cmp.Or(cmp.Compare(max(e.index, e.appliedIndex), max(other.index, other.appliedIndex)),
		cmp.Compare(e.appliedIndex, other.appliedIndex)) > 0
}

// chooseSurvivor returns the address of the running replica with the highest log, and prints a warning.
func (a *application) chooseSurvivor(
	ctx context.Context, cluster *connection.Connection, path string, leaderError error,
) (string, error) {
	replicas, _ := listCatalogReplicas(ctx, cluster) // leaderError explains an empty list.
	var survivor *protocol.CatalogReplica
	var highestEnd logEnd
	for _, replica := range replicas {
		if !replica.Up {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, replicaListTimeout)
		list, err := protocol.ListCatalogReplicas.Call(callContext, cluster.Caller, replica.Address, &protocol.Empty{})
		cancel()
		if err != nil {
			return "", fmt.Errorf("ask catalog replica %s for the end of its log: %w", replica.Name, err)
		}
		if end := (logEnd{list.LastTerm, list.LastIndex, replica.AppliedIndex}); end.isAbove(highestEnd) {
			survivor, highestEnd = replica, end
		}
	}
	if survivor == nil {
		return "", leaderError
	}
	if _, err := os.Stat(path); err == nil && path != streamArgument {
		return "", fmt.Errorf("%w; an unconfirmed backup of %s needs a new file, and %s exists",
			leaderError, survivor.Name, path)
	}
	fmt.Fprintf(a.stderr, "warning: the catalog has no leader. This is an unconfirmed backup of replica %q alone, "+
		"which may lack acknowledged commits.\n", survivor.Name)
	return survivor.Address, nil
}

func newCatalogBackupScheduleCommand(app *application) *cobra.Command {
	schedule := &protocol.BackupSchedule{Interval: int64(defaultBackupInterval)}
	var disable bool
	command := &cobra.Command{
		Use:   "backup-schedule [--directory DIRECTORY | --disable]",
		Short: "Show or set the schedule of catalog backups",
		Long: "Show or set the schedule of catalog backups. With --directory, it waits for the first backup.\n" +
			"Any replica may write them, so DIRECTORY should be one network file system that every catalog machine mounts.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	command.RunE = app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
		isEnabling := schedule.Directory != ""
		if !isEnabling && slices.ContainsFunc([]string{"directory", "interval", "keep"}, flags.Changed) {
			return newUsageError("a schedule needs --directory DIRECTORY")
		}
		if !isEnabling && !disable {
			return app.printBackupStatus(ctx, cluster, false)
		}
		if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.SetBackupSchedule, schedule); err != nil {
			return err
		}
		if err := app.printBackupStatus(ctx, cluster, isEnabling); err != nil {
			return newErrorAfterChange("the schedule is set", err)
		}
		return nil
	})
	flags.StringVar(&schedule.Directory, "directory", "",
		"absolute path of an existing `DIRECTORY` on the catalog machines")
	flags.Var((*durationFlag)(&schedule.Interval), "interval", "longest time between backups")
	flags.Uint32Var(&schedule.KeepCount, "keep", defaultBackupKeepCount,
		"`COUNT` of backups to keep, besides those that they depend on")
	flags.BoolVar(&disable, "disable", false, "stop writing backups")
	command.MarkFlagsMutuallyExclusive("directory", "disable")
	return command
}

func (a *application) printBackupStatus(
	ctx context.Context, cluster *connection.Connection, waitsForBackup bool,
) error {
	return sched.Poll(ctx, sched.System, backupPollInterval, func() (bool, error) {
		status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetBackupStatus, &protocol.Empty{})
		switch {
		case err != nil:
			return false, err
		case !waitsForBackup || status.Newest != nil || status.Schedule == nil:
			return true, a.printTable(newBackupReport(status), formatBackupStatus(status))
		case status.Failure != "":
			return false, fmt.Errorf("the first backup failed and will be retried: %s", status.Failure)
		}
		return false, nil
	})
}

func newBackupReport(status *protocol.BackupStatus) map[string]any {
	return addMissingAuditRanges(map[string]any{
		"directory":          status.Schedule.GetDirectory(),
		"interval_seconds":   time.Duration(status.Schedule.GetInterval()).Seconds(),
		"keep":               status.Schedule.GetKeepCount(),
		"newest_path":        status.Newest.GetPath(),
		"newest_age_seconds": time.Duration(status.Age).Seconds(),
		"failure":            status.Failure,
	}, status.Newest.GetMissingAuditRanges())
}

func formatBackupStatus(status *protocol.BackupStatus) [][]string {
	schedule := status.Schedule
	if schedule == nil {
		return [][]string{{"Backups:", "not scheduled"}}
	}
	rows := [][]string{
		{"Directory:", schedule.Directory},
		{"Interval:", units.FormatDuration(time.Duration(schedule.Interval))},
		{"Keep:", fmt.Sprint(schedule.KeepCount)},
	}
	if status.Newest != nil {
		rows = append(rows, []string{"Newest:", status.Newest.Path}, []string{
			"Age:", units.FormatDuration(time.Duration(status.Age).Truncate(time.Second)),
		})
	}
	if missing := status.Newest.GetMissingAuditRanges(); len(missing) > 0 {
		rows = append(rows, []string{"Missing audit records:", formatAuditRanges(missing)})
	}
	if status.Failure != "" {
		rows = append(rows, []string{"Failure:", status.Failure})
	}
	return rows
}
