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
	var listsLost, isStart, isStatus, isCancel bool
	command := &cobra.Command{
		Use:   "verify [PATH]",
		Short: "Check that every current and retained version can be read",
		Long: "Check that each block of every current and retained version at or below PATH (default /) has " +
			"an intact copy.\n" +
			"With --data, all three copies must be intact. The exit code is 1 if a version fails the check.\n" +
			"--start has the block servers check the whole cluster in the background, across restarts: first by tree\n" +
			"nodes and indexes, which is all that `gc resume` needs after a restore, and then by the data.",
		Args: cobra.MaximumNArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			if len(arguments) > 0 {
				options.Path = arguments[0]
			}
			switch {
			case listsLost:
				return app.listLostVersions(ctx, cluster, options.Path)
			case isStatus:
				return app.printVerification(catalogclient.Call(ctx, cluster.Catalog, protocol.GetVerification, &protocol.Empty{}))
			case isStart, isCancel:
				request := &protocol.ConfigureVerificationRequest{IsCanceled: isCancel}
				if options.CheckData {
					request.FinalDepth = protocol.CheckDepth_CHECK_DEPTH_ALL_COPIES
				}
				if options.Path != "/" {
					fmt.Fprintln(app.stderr, "warning: a verification in the background covers every path")
				}
				return app.printVerification(catalogclient.Call(ctx, cluster.Catalog, protocol.ConfigureVerification, request))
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
	command.Flags().BoolVar(&listsLost, "lost", false, "name the lost ranges of each version, without reading data")
	command.Flags().BoolVar(&isStart, "start", false, "begin a verification in the background, unless one is running")
	command.Flags().BoolVar(&isStatus, "status", false, "show the progress and the result of the latest --start")
	command.Flags().BoolVar(&isCancel, "cancel", false, "end the verification in the background")
	command.MarkFlagsMutuallyExclusive("lost", "start", "status", "cancel")
	command.MarkFlagsMutuallyExclusive("lost", "data")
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
