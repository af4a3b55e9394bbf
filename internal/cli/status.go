package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// These limits keep the status of 1,200 nodes on one screen. --json prints everything.
const (
	maxListedNodes  = 5
	maxListedAlerts = 5
	maxStatusRows   = 23
)

const healthPollInterval = 250 * time.Millisecond

// statusReport is the JSON form of protocol.ClusterStatus, whose own tags would omit zero values.
type statusReport struct {
	Healthy               bool              `json:"healthy"`
	Leader                string            `json:"leader"`
	UnderReplicatedBlocks uint64            `json:"under_replicated_blocks"`
	UsedBytes             uint64            `json:"used_bytes"`
	CapacityBytes         uint64            `json:"capacity_bytes"`
	Alerts                []*protocol.Alert `json:"alerts"`
	Nodes                 []nodeReport      `json:"nodes"`
	Racks                 []rackReport      `json:"racks"`
}

type nodeReport struct {
	Name          string `json:"name"`
	Role          string `json:"role"`
	Address       string `json:"address"`
	Up            bool   `json:"up"`
	Current       bool   `json:"current"`
	StateCheck    string `json:"state_check,omitempty"`
	Rack          string `json:"rack,omitempty"`
	InMaintenance bool   `json:"maintenance,omitempty"`
}

func newStatusCommand(app *application) *cobra.Command {
	var waitsUntilHealthy, listsRacks bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and how to fix what is wrong",
		Long: "Show the cluster's health, and how to fix what is wrong.\nThe exit code is 0 if any catalog replica " +
			"answered, also when the cluster is unhealthy.",
		Args: cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			status, err := app.getStatus(ctx, cluster, waitsUntilHealthy)
			if status == nil {
				return err
			}
			report := newStatusReport(status)
			if listsRacks {
				return cmp.Or(app.printTable(report, formatRackTable(report.Racks)), err)
			}
			return cmp.Or(app.printTable(report, formatStatus(status)), err)
		}),
	}
	command.Flags().BoolVar(&waitsUntilHealthy, "wait", false,
		"wait until the cluster is healthy, and exit 1 if it is not within --timeout")
	command.Flags().BoolVar(&listsRacks, "racks", false, "print a row for each rack instead")
	return command
}

func (a *application) getStatus(
	ctx context.Context, cluster *connection.Connection, waitsUntilHealthy bool,
) (*protocol.ClusterStatus, error) {
	if !waitsUntilHealthy {
		return cluster.GetStatus(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	status, err := cluster.WaitForStatus(ctx, healthPollInterval, (*protocol.ClusterStatus).GetHealthy)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the cluster is not healthy after --timeout=%s", units.FormatDuration(a.timeout))
	}
	return status, err
}

func newStatusReport(status *protocol.ClusterStatus) statusReport {
	report := statusReport{
		Healthy:               status.Healthy,
		Leader:                status.Leader,
		UnderReplicatedBlocks: status.UnderReplicatedBlocks,
		UsedBytes:             status.UsedBytes,
		CapacityBytes:         status.CapacityBytes,
		Alerts:                append([]*protocol.Alert{}, status.Alerts...),
		Nodes:                 []nodeReport{},
		Racks:                 summarizeRacks(status.Nodes),
	}
	for _, node := range status.Nodes {
		report.Nodes = append(report.Nodes, nodeReport{
			node.Name, node.Role, node.Address, node.Up, node.Current, node.StateCheck, node.Rack, node.InMaintenance,
		})
	}
	return report
}

func formatStatus(status *protocol.ClusterStatus) [][]string {
	health := "healthy"
	if !status.Healthy {
		health = "UNHEALTHY"
	}
	rows := [][]string{{"Cluster:", health}, {"Leader:", cmp.Or(status.Leader, "none")}}
	rows = append(rows, formatNodes("Catalog replicas:", "catalog", status.Nodes)...)
	// Only a leader hears from the block servers.
	if status.Leader != "" {
		rows = append(rows, []string{"  state check:", formatStateChecks(status.Nodes)})
		rows = append(rows, formatNodes("Block servers:", protocol.BlockServerRole, status.Nodes)...)
		rows = append(rows, formatRacks(summarizeRacks(status.Nodes))...)
		if slices.ContainsFunc(status.Nodes, (*protocol.NodeStatus).IsProxy) {
			rows = append(rows, formatNodes("Proxies:", protocol.ProxyRole, status.Nodes)...)
		}
		rows = append(rows,
			[]string{
				"Space:",
				fmt.Sprintf("%s of %s used", units.FormatSize(int64(status.UsedBytes)),
					units.FormatSize(int64(status.CapacityBytes))),
			},
			[]string{"Under-replicated:", fmt.Sprintf("%d blocks", status.UnderReplicatedBlocks)})
	}
	// Each alert takes two rows, and the names of the others one.
	return append(rows, formatAlerts(status.Alerts, min(maxListedAlerts, (maxStatusRows-len(rows)-1)/2))...)
}

func formatNodes(label, role string, nodes []*protocol.NodeStatus) [][]string {
	var down, behind []string
	nodeCount := 0
	for _, node := range nodes {
		if node.Role != role {
			continue
		}
		nodeCount++
		if name := cmp.Or(node.Name, node.Address); !node.Up {
			down = append(down, name)
		} else if !node.Current {
			behind = append(behind, name)
		}
	}
	rows := [][]string{{label, fmt.Sprintf("%d of %d up", nodeCount-len(down), nodeCount)}}
	if len(down) > 0 {
		rows = append(rows, []string{"  down:", formatNames(down)})
	}
	if len(behind) > 0 {
		rows = append(rows, []string{"  not current:", formatNames(behind)})
	}
	return rows
}

func formatNames(names []string) string {
	if len(names) <= maxListedNodes {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNodes], ", "), len(names)-maxListedNodes)
}

func formatStateChecks(nodes []*protocol.NodeStatus) string {
	countByResult := map[string]int{}
	for _, node := range nodes {
		if node.StateCheck != "" {
			countByResult[node.StateCheck]++
		}
	}
	return formatCounts(countByResult)
}

func formatCounts(countByLabel map[string]int) string {
	var counts []string
	for _, label := range slices.Sorted(maps.Keys(countByLabel)) {
		counts = append(counts, fmt.Sprintf("%d %s", countByLabel[label], label))
	}
	return strings.Join(counts, ", ")
}

// formatAlerts shows the first alert of each of up to maxKindCount kinds.
func formatAlerts(alerts []*protocol.Alert, maxKindCount int) [][]string {
	var firstAlerts []*protocol.Alert
	countByName := map[string]int{}
	for _, alert := range alerts {
		countByName[alert.Name]++
		if countByName[alert.Name] == 1 {
			firstAlerts = append(firstAlerts, alert)
		}
	}
	var rows [][]string
	var omittedNames []string
	for index, alert := range firstAlerts {
		if index >= maxKindCount {
			omittedNames = append(omittedNames, alert.Name)
			continue
		}
		message := alert.Message
		if count := countByName[alert.Name]; count > 1 {
			message += fmt.Sprintf(" (and %d more of this kind)", count-1)
		}
		rows = append(rows, []string{"Alert:", message}, []string{"  remedy:", cmp.Or(alert.Remedy, "none")})
	}
	if len(omittedNames) > 0 {
		rows = append(rows, []string{"More alerts:", formatNames(omittedNames) + "; `cowstore status --json` lists all"})
	}
	return rows
}
