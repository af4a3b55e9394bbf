package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// maintenanceBackoff paces the requests of --wait, each of which makes the leader ping every block server.
var maintenanceBackoff = sched.Backoff{Initial: time.Second, Limit: 30 * time.Second}

type maintenanceReport struct {
	Nodes                    []string `json:"nodes"`
	DurationSeconds          float64  `json:"duration_seconds"`
	SingleCopyPartitionCount int64    `json:"single_copy_partitions"`
}

func newServerMaintenanceCommand(app *application) *cobra.Command {
	request := &protocol.SetMaintenanceRequest{}
	var isEnd, shouldWait bool
	command := &cobra.Command{
		Use:   "maintenance (NAME | --rack RACK) (--for DURATION | --end)",
		Short: "Prepare a node or a rack for being stopped",
		Long: "Prepare a node of any role, or a whole rack, for being stopped. Uploads and the catalog's leadership move " +
			"away,\nand for that time its blocks are copied elsewhere only if they are down to one copy.\n" +
			"It exits 4 if, without those nodes and the others in maintenance, a block would be unreadable,\n" +
			"uploads would be refused or the catalog would have no majority. Repeat it to extend the time.",
		Args: cobra.MaximumNArgs(1),
		PreRunE: func(_ *cobra.Command, arguments []string) error {
			if request.Name = append(arguments, "")[0]; (request.Name == "") == (request.Rack == "") {
				return newUsageError("give either a node's NAME or --rack")
			}
			if (request.Duration > 0) == isEnd {
				return newUsageError("give either --for with a duration above 0, or --end")
			}
			return nil
		},
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			response, err := app.setMaintenance(ctx, cluster, request, shouldWait)
			if err != nil {
				return err
			}
			duration, names := time.Duration(request.Duration), formatNames(response.Names)
			report := maintenanceReport{response.Names, duration.Seconds(), response.SingleCopyPartitionCount}
			if isEnd {
				return app.printMessage(report, "Back in service: %s", names)
			}
			if err := app.waitForOtherLeader(ctx, cluster, response.Names); err != nil {
				return newErrorAfterChange("the maintenance has begun", err)
			}
			if report.SingleCopyPartitionCount > 0 {
				fmt.Fprintf(app.stderr, "warning: %d partitions will have one copy\n", report.SingleCopyPartitionCount)
			}
			return app.printMessage(report, "Safe to stop for %s: %s", units.FormatDuration(duration), names)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&request.Rack, "rack", "", "every node of this `RACK`")
	flags.Var((*durationFlag)(&request.Duration), "for", "how long the maintenance lasts, unless --end comes first")
	flags.BoolVar(&isEnd, "end", false, "end the maintenance")
	flags.BoolVar(&shouldWait, "wait", false, "if stopping is not safe yet, keep trying for --timeout")
	command.MarkFlagsMutuallyExclusive("for", "end")
	return command
}

func (a *application) setMaintenance(
	ctx context.Context, cluster *connection.Connection, request *protocol.SetMaintenanceRequest, shouldWait bool,
) (response *protocol.SetMaintenanceResponse, err error) {
	maintenanceBackoff.Retry(ctx, sched.System, a.timeout, func() bool {
		response, err = catalogclient.Call(ctx, cluster.Catalog, protocol.SetMaintenance, request)
		return !shouldWait || !errors.Is(err, errcode.Conflict)
	})
	return response, err
}

func (a *application) waitForOtherLeader(ctx context.Context, cluster *connection.Connection, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	_, err := cluster.WaitForStatus(ctx, healthPollInterval, func(status *protocol.ClusterStatus) bool {
		return status.Leader != "" && !slices.Contains(names, status.Leader)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no other catalog replica has taken over within --timeout=%s", units.FormatDuration(a.timeout))
	}
	return err
}
