package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const gcStatusPollInterval = 200 * time.Millisecond

type dryRunReport struct {
	Cycle           uint64 `json:"cycle"`
	FreeableBlocks  uint64 `json:"freeable_blocks"`
	FreeableBytes   uint64 `json:"freeable_bytes"`
	OmittedReplicas uint64 `json:"omitted_replicas"`
}

func newGCRunCommand(app *application) *cobra.Command {
	request := &protocol.RunGCRequest{}
	var shouldWait bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Begin a cycle without waiting for cycle_interval",
		Long:  "Begin a cycle without waiting for cycle_interval. retention and grace_period still apply.",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			requested, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.RunGC, request)
			switch {
			case err != nil:
				return err
			case request.DryRun:
				return app.printDryRun(ctx, cluster, requested.Cycle)
			case shouldWait:
				_, err = waitForGCStatus(ctx, cluster, func(status *protocol.GCStatus) bool {
					return status.SweptCycle >= requested.Cycle
				})
				if err != nil {
					return newErrorAfterChange(fmt.Sprintf("cycle %d is requested", requested.Cycle), err)
				}
				return app.printMessage(requested, "Every reachable replica has swept cycle %d.", requested.Cycle)
			}
			return app.printMessage(requested, "Requested cycle %d. `cowstore gc status` shows its progress.", requested.Cycle)
		}),
	}
	flags := command.Flags()
	flags.BoolVar(&request.Full, "full", false, "mark every family, not only those that changed")
	flags.BoolVar(&request.DryRun, "dry-run", false,
		"wait for the mark and print what a sweep would free; works while paused")
	flags.BoolVar(&shouldWait, "wait", false, "wait until the cycle is swept, which takes at least grace_period")
	return command
}

func (a *application) printDryRun(ctx context.Context, cluster *connection.Connection, cycle uint64) error {
	status, err := waitForGCStatus(ctx, cluster, func(status *protocol.GCStatus) bool {
		return status.DryRun.GetCycle() >= cycle
	})
	if err != nil {
		return err
	}
	result := status.DryRun
	rows := [][]string{{fmt.Sprintf("A sweep would free %d block copies (%s). Nothing was freed.",
		result.BlockCount, units.FormatSize(int64(result.ByteCount)))}}
	if result.OmittedReplicaCount > 0 || status.SkippedFamilyCount > 0 {
		rows = append(rows,
			[]string{fmt.Sprintf("Not counted: %d partition replicas without a complete result, and %d skipped families.",
				result.OmittedReplicaCount, status.SkippedFamilyCount)})
	}
	return a.printTable(dryRunReport{result.Cycle, result.BlockCount, result.ByteCount, result.OmittedReplicaCount}, rows)
}

func waitForGCStatus(
	ctx context.Context, cluster *connection.Connection, isDone func(*protocol.GCStatus) bool,
) (*protocol.GCStatus, error) {
	var status *protocol.GCStatus
	err := sched.Poll(ctx, sched.System, gcStatusPollInterval, func() (_ bool, err error) {
		status, err = catalogclient.Call(ctx, cluster.Catalog, protocol.GetGCStatus, &protocol.Empty{})
		return err == nil && isDone(status), err
	})
	return status, err
}
