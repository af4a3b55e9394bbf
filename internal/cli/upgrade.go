package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/upgrade"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const unknownRelease = "unknown"

// upgradeReport is the JSON form of protocol.UpgradeStatus.
type upgradeReport struct {
	Level          uint32          `json:"level"`
	SupportedLevel uint32          `json:"supported_level"`
	Nodes          []programReport `json:"nodes"`
	Clients        []programReport `json:"clients"`
}

type programReport struct {
	Name           string `json:"name"`
	Release        string `json:"release"`
	SupportedLevel uint32 `json:"supported_level"`
	Address        string `json:"address"`
	Lease          uint64 `json:"lease,omitempty"`
}

func newUpgradeCommand(app *application) *cobra.Command {
	status := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's feature level, and the releases of its nodes and clients",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			status, err := getUpgradeStatus(ctx, cluster)
			if err != nil {
				return err
			}
			return app.printTable(newUpgradeReport(status), formatUpgradeStatus(status))
		}),
	}
	var ignoresClients bool
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the feature level, after which earlier releases are refused",
		Long: "Raise the feature level, after which earlier releases are refused and no node can go back.\n" +
			"The exit code is 4 if a node or a client is too old, or if its release is still unknown after --timeout.",
		Args: cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			return app.finalizeUpgrade(ctx, cluster, ignoresClients)
		}),
	}
	finalize.Flags().BoolVar(&ignoresClients, "ignore-clients", false,
		"finalize although clients are too old or silent; old ones fail from then on")
	return newGroupCommand("upgrade", "Inspect and finalize an upgrade", status, finalize, newMigrateCommand(app))
}

func getUpgradeStatus(ctx context.Context, cluster *connection.Connection) (*protocol.UpgradeStatus, error) {
	status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetUpgradeStatus, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	// A leader of the previous release reports its own.
	status.SupportedLevel = max(status.SupportedLevel, uint32(feature.SupportedLevel))
	return status, feature.Level(status.Level).CheckMinimum()
}

func (a *application) finalizeUpgrade(ctx context.Context, cluster *connection.Connection, ignoresClients bool) error {
	status, err := a.waitForUpgradeStatus(ctx, cluster, func(status *protocol.UpgradeStatus) bool {
		return ignoresClients || !isWaitingForRenewals(status)
	})
	if err == nil && !ignoresClients && status.Level < status.SupportedLevel {
		// The leader's own check comes later, when the lease that has ended the wait may be gone.
		err = upgrade.CheckPrograms(status)
	}
	if err != nil {
		return err
	}
	request := &protocol.FinalizeUpgradeRequest{IgnoresClients: ignoresClients}
	if _, err = catalogclient.CallMutation(ctx, cluster.Catalog, protocol.FinalizeUpgrade, request); err != nil {
		return err
	}
	// A node that does not answer stores the level when it returns.
	status, err = a.waitForUpgradeStatus(ctx, cluster, func(status *protocol.UpgradeStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *protocol.ProgramStatus) bool {
			return node.SupportedLevel >= status.Level && node.Level < status.Level
		})
	})
	if err != nil {
		return newErrorAfterChange("the upgrade is finalized", err)
	}
	if status.Level < status.SupportedLevel {
		// A leader of the previous release has found nothing to do.
		return cmp.Or(upgrade.CheckPrograms(status), errcode.Conflict.Errorf("the leader has changed: run it again"))
	}
	return a.printMessage(newUpgradeReport(status), "The cluster is at feature level %d.", status.Level)
}

// isWaitingForRenewals reports whether a client's release is unknown, and no program is known to prevent finalizing. A
// node that does not answer may be starting, so it does not end the wait.
func isWaitingForRenewals(status *protocol.UpgradeStatus) bool {
	blocking := listBlockingPrograms(status)
	return status.Level < status.SupportedLevel &&
		slices.ContainsFunc(blocking, func(program *protocol.ProgramStatus) bool { return program.Lease != 0 }) &&
		!slices.ContainsFunc(blocking, func(program *protocol.ProgramStatus) bool { return program.Release != "" })
}

func listBlockingPrograms(status *protocol.UpgradeStatus) []*protocol.ProgramStatus {
	return slices.DeleteFunc(slices.Concat(status.Nodes, status.Clients), func(program *protocol.ProgramStatus) bool {
		return program.SupportedLevel >= status.SupportedLevel
	})
}

// waitForUpgradeStatus returns the first status that satisfies condition, or the first one after --timeout.
func (a *application) waitForUpgradeStatus(
	ctx context.Context, cluster *connection.Connection, condition func(*protocol.UpgradeStatus) bool,
) (status *protocol.UpgradeStatus, err error) {
	deadline := time.Now().Add(a.timeout)
	err = sched.Poll(ctx, sched.System, healthPollInterval, func() (_ bool, err error) {
		status, err = getUpgradeStatus(ctx, cluster)
		return err == nil && (condition(status) || time.Now().After(deadline)), err
	})
	return status, err
}

func newUpgradeReport(status *protocol.UpgradeStatus) upgradeReport {
	return upgradeReport{
		status.Level, status.SupportedLevel, newProgramReports(status.Nodes), newProgramReports(status.Clients),
	}
}

func newProgramReports(programs []*protocol.ProgramStatus) []programReport {
	reports := []programReport{}
	for _, program := range programs {
		reports = append(reports, programReport{
			program.Name, cmp.Or(program.Release, unknownRelease), program.SupportedLevel, program.Address, program.Lease,
		})
	}
	return reports
}

// formatUpgradeStatus counts the programs of each release, and lists those that prevent finalizing.
func formatUpgradeStatus(status *protocol.UpgradeStatus) [][]string {
	rows := [][]string{
		{"Feature level:", fmt.Sprintf("%d of %d", status.Level, status.SupportedLevel)},
		{"Nodes:", formatReleaseCounts(status.Nodes)},
		{"Clients:", formatReleaseCounts(status.Clients)},
	}
	if status.Level >= status.SupportedLevel {
		return rows
	}
	for _, program := range listBlockingPrograms(status) {
		rows = append(rows, []string{"Not ready:", upgrade.FormatReason(program)})
	}
	return append(rows, []string{"Next:", "once every node and client is upgraded, run: cowstore upgrade finalize"})
}

func formatReleaseCounts(programs []*protocol.ProgramStatus) string {
	countByRelease := map[string]int{}
	for _, program := range programs {
		countByRelease[cmp.Or(program.Release, unknownRelease)]++
	}
	return cmp.Or(formatCounts(countByRelease), "none known")
}
