package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type serverReport struct {
	Name                  string   `json:"name"`
	Address               string   `json:"address"`
	Machine               string   `json:"machine"`
	Rack                  string   `json:"rack"`
	State                 string   `json:"state"`
	Up                    bool     `json:"up"`
	Current               bool     `json:"current"`
	InMaintenance         bool     `json:"maintenance"`
	StoreCount            int      `json:"store_count"`
	StoreErrors           []string `json:"store_errors"`
	ReplicaCount          int64    `json:"replica_count"`
	FormerReplicaCount    int64    `json:"former_replica_count"`
	AwaitingFullPassCount int64    `json:"awaiting_full_pass_count"`
	ProbeError            string   `json:"probe_error,omitempty"`
	Refusal               string   `json:"refusal,omitempty"`
	UsedBytes             int64    `json:"used_bytes"`
	CapacityBytes         int64    `json:"capacity_bytes"`
}

func newServerCommand(app *application) *cobra.Command {
	return newGroupCommand("server", "List, drain, remove and service block servers",
		newServerListCommand(app), newServerDrainCommand(app), newServerRemoveCommand(app),
		newServerMaintenanceCommand(app))
}

func newServerListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "ls",
		Short: "List the block servers",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			servers, err := listServers(ctx, cluster)
			if err != nil {
				return err
			}
			rows := [][]string{
				{"NAME", "ADDRESS", "MACHINE", "RACK", "STATE", "HEALTH", "STORES", "REPLICAS", "FORMER", "USED", "CAPACITY"},
			}
			for _, server := range servers {
				rows = append(rows, []string{
					server.Name, server.Address, server.Machine, server.Rack, server.describeState(), server.describeHealth(),
					strconv.Itoa(server.StoreCount), fmt.Sprint(server.ReplicaCount), fmt.Sprint(server.FormerReplicaCount),
					units.FormatSize(server.UsedBytes), units.FormatSize(server.CapacityBytes),
				})
			}
			return app.printTable(servers, rows)
		}),
	}
}

func newServerDrainCommand(app *application) *cobra.Command {
	var cancel, noWait bool
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a block server's data to the other servers",
		Long: "Move a block server's data to the other servers, and wait until it has none.\nInterrupting the command " +
			"does not stop the move.\nIt exits 4 if the data does not fit beside the space that uploads need.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.SetServerStateRequest{Name: arguments[0], State: protocol.ServerState_SERVER_STATE_DRAINING}
			if cancel {
				request.State = protocol.ServerState_SERVER_STATE_ACTIVE
			}
			return app.setServerState(ctx, cluster, request, !noWait && !cancel)
		}),
	}
	command.Flags().BoolVar(&cancel, "cancel", false, "make a draining or removed server active again")
	command.Flags().BoolVar(&noWait, "no-wait", false, noWaitUsage)
	return command
}

func newServerRemoveCommand(app *application) *cobra.Command {
	var force, noWait bool
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Take a block server out of the cluster",
		Long: "Take a block server out of the cluster. A running server is drained first.\n" +
			"The disks of a server that is down are declared lost, so their blocks are copied from other replicas at once.\n" +
			"It exits 4 if such a server may have the last copy of a block, or if a running one's data does not fit.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			return app.setServerState(ctx, cluster, &protocol.SetServerStateRequest{
				Name: arguments[0], State: protocol.ServerState_SERVER_STATE_REMOVED, Force: force,
			}, !noWait)
		}),
	}
	command.Flags().BoolVar(&force, "force", false, forceRemovalUsage)
	command.Flags().BoolVar(&noWait, "no-wait", false, noWaitUsage)
	return command
}

func (a *application) setServerState(
	ctx context.Context, cluster *connection.Connection, request *protocol.SetServerStateRequest, shouldWait bool,
) error {
	if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.SetServerState, request); err != nil {
		return err
	}
	name, state := request.Name, request.State
	result := map[string]string{"name": name, "state": formatServerState(state)}
	if !shouldWait {
		return a.printMessage(result, "%s is %s", name, formatServerState(state))
	}
	subject := fmt.Sprintf("block server %q", name)
	err := a.waitUntilDrained(ctx, cluster, subject, func() (drainProgress, error) {
		response, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListServers, &protocol.Empty{})
		return describeServerDrain(response.GetServers(), name, subject), err
	})
	if err != nil {
		return newErrorAfterChange(fmt.Sprintf("the state of %q was set to %s", name, formatServerState(state)), err)
	}
	return a.printMessage(result, "%s has no partition left; %s", name, keepDisksAdvice)
}

func describeServerDrain(servers []*protocol.ServerInfo, name, subject string) drainProgress {
	index := slices.IndexFunc(servers, func(server *protocol.ServerInfo) bool { return server.Registration.Name == name })
	if index < 0 {
		return drainProgress{}
	}
	progress := describeDrain(servers[index], subject)
	if count := servers[index].LastCopyCount; count > 0 {
		progress.obstacle = fmt.Errorf("%s has stopped, and may have the last copies of blocks in %d partitions: "+
			"start it, or remove it with --force to give them up", subject, count)
	}
	for _, server := range servers {
		if server.ProbeError != "" {
			progress.delayCause = fmt.Sprintf("block server %q is unreachable: check its address and firewall, or stop it",
				server.Registration.Name)
		}
	}
	return progress
}

func listServers(ctx context.Context, cluster *connection.Connection) ([]serverReport, error) {
	response, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListServers, &protocol.Empty{})
	reports := []serverReport{}
	for _, server := range response.GetServers() {
		registration := server.Registration
		reports = append(reports, serverReport{
			Name: registration.Name, Address: registration.Address, Machine: registration.Machine, Rack: registration.Rack,
			State: formatServerState(server.State), Up: server.Up, Current: server.Current, InMaintenance: server.InMaintenance,
			StoreCount: len(registration.Stores), StoreErrors: append([]string{}, server.StoreErrors...),
			ReplicaCount: server.MemberCount, FormerReplicaCount: server.FormerMemberCount,
			AwaitingFullPassCount: server.AwaitingFullPassCount, ProbeError: server.ProbeError, Refusal: server.Refusal,
			UsedBytes: server.UsedBytes, CapacityBytes: server.CapacityBytes,
		})
	}
	return reports, err
}

func formatServerState(state protocol.ServerState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "SERVER_STATE_"))
}

func (s serverReport) describeState() string {
	if s.InMaintenance {
		return s.State + ", in maintenance"
	}
	return s.State
}

func (s serverReport) describeHealth() string {
	switch {
	case s.Refusal != "":
		return "refused"
	case s.ProbeError != "":
		return "unreachable"
	case !s.Up:
		return "down"
	case len(s.StoreErrors) > 0:
		return "store failed"
	case !s.Current:
		return "catching up"
	}
	return "current"
}
