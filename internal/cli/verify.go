package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

func newVerifyCommand(app *application) *cobra.Command {
	options := inspect.VerifyOptions{Scheduler: sched.System, Path: "/"}
	command := &cobra.Command{
		Use:   "verify [PATH]",
		Short: "Check that every current and retained version can be read",
		Long: "Check that each block of every current and retained version at or below PATH (default /) has " +
			"an intact copy.\n" +
			"With --data, all three copies must be intact. The exit code is 1 if a version fails the check.",
		Args: cobra.MaximumNArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			if len(arguments) > 0 {
				options.Path = arguments[0]
			}
			options.Catalog = cluster.Catalog
			options.Caller = cluster.Caller
			options.Timeout = app.timeout
			report, err := inspect.Verify(ctx, options)
			if err != nil {
				return err
			}
			if options.Path == "/" {
				_, err = catalogclient.Call(ctx, cluster.Catalog, protocol.RecordVerification, &protocol.Empty{})
			}
			return cmp.Or(app.printVerifyReport(report), err)
		}),
	}
	command.Flags().BoolVar(&options.CheckData, "data", false, "check the content of every replica")
	return command
}

func (a *application) printVerifyReport(report inspect.Report) error {
	if len(report.Damaged) == 0 {
		return a.printMessage(report, "Checked %d versions and %d blocks: no damage.", report.VersionCount, report.BlockCount)
	}
	rows := [][]string{{"PATH", "VERSION", "UNREADABLE BLOCKS", "DEGRADED BLOCKS", "FIRST ERROR"}}
	unreadableCount := 0
	for _, version := range report.Damaged {
		rows = append(rows, []string{version.Path, fmt.Sprint(version.Version),
			fmt.Sprint(version.UnreadableBlockCount), fmt.Sprint(version.DegradedBlockCount), version.Reason})
		if version.UnreadableBlockCount > 0 {
			unreadableCount++
		}
	}
	if err := a.printTable(report, rows); err != nil {
		return err
	}
	if unreadableCount > 0 {
		return fmt.Errorf("%d of %d versions are unreadable: start any server that `cowstore status` shows as down, "+
			"then restore or replace the files that are still listed", unreadableCount, report.VersionCount)
	}
	return fmt.Errorf("%d of %d versions are readable but have fewer than three intact copies: "+
		"repair is automatic, so check again once `cowstore status` is healthy", len(report.Damaged), report.VersionCount)
}
