package cli

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// replicaListTimeout bounds the wait for a replica that accepts connections and does not answer.
const replicaListTimeout = 3 * time.Second

// replicaReport is the JSON form of protocol.CatalogReplica, whose own tags would omit zero values.
type replicaReport struct {
	Name         string `json:"name"`
	Address      string `json:"address"`
	Role         string `json:"role"`
	Up           bool   `json:"up"`
	Current      bool   `json:"current"`
	AppliedIndex uint64 `json:"applied_index"`
}

func newCatalogListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "ls",
		Short: "List the catalog replicas, also when there is no leader",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			replicas, err := listCatalogReplicas(ctx, cluster)
			if err != nil {
				return err
			}
			reports, rows := []replicaReport{}, [][]string{{"NAME", "ADDRESS", "ROLE", "STATE", "APPLIED INDEX"}}
			for _, replica := range replicas {
				reports = append(reports, replicaReport{
					replica.Name, replica.Address, replica.Role, replica.Up, replica.Current, replica.AppliedIndex,
				})
				state, appliedIndex := "current", strconv.FormatUint(replica.AppliedIndex, 10)
				if !replica.Up {
					state, appliedIndex = "down", "-"
				} else if !replica.Current {
					state = "not current"
				}
				rows = append(rows, []string{replica.Name, replica.Address, replica.Role, state, appliedIndex})
			}
			return app.printTable(reports, rows)
		}),
	}
}

// listCatalogReplicas asks every configured replica, and returns the leader's list, or else the most advanced one.
func listCatalogReplicas(ctx context.Context, cluster *connection.Connection) ([]*protocol.CatalogReplica, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaListTimeout)
	defer cancel()
	addresses := cluster.Config.Catalogs
	lists, failures := make([]*protocol.CatalogReplicaList, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			lists[index], failures[index] = protocol.ListCatalogReplicas.Call(ctx, cluster.Caller, address, &protocol.Empty{})
			if lists[index].GetIsFromLeader() {
				cancel()
			}
		})
	}
	calls.Wait()
	var best *protocol.CatalogReplicaList
	for _, list := range lists {
		if list.GetIsFromLeader() {
			return list.Replicas, nil
		}
		if list.GetMembershipIndex() > best.GetMembershipIndex() {
			best = list
		}
	}
	if best == nil {
		return nil, errors.Join(errcode.Unreachable.Errorf("no catalog replica at %v knows the members", addresses),
			errors.Join(failures...))
	}
	return best.Replicas, nil
}

func newCatalogAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME HOST:PORT",
		Short: "Add a catalog replica, which votes once it has caught up",
		Long: "Add a catalog replica, which votes once it has caught up.\n" +
			"First write its configuration with `cowstore init catalog`, and start it with `cowstore catalog run`.",
		Args: cobra.ExactArgs(2),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.CatalogReplicaRequest{Name: arguments[0], Address: arguments[1]}
			if _, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.AddCatalogReplica, request); err != nil {
				return err
			}
			return app.printMessage(request, "Added %s. `cowstore catalog ls` shows when it has caught up.", request.Name)
		}),
	}
}

func newCatalogRemoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a catalog replica, if a majority of the others is running",
		Args:  cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.CatalogReplicaRequest{Name: arguments[0]}
			if err := removeCatalogReplica(ctx, cluster, request); err != nil {
				return err
			}
			return app.printMessage(request, "Removed %s. Stop its process, and delete its address from the configurations.",
				request.Name)
		}),
	}
}

// removeCatalogReplica lists the replicas first, to distinguish a repeated removal from that of an unknown name.
func removeCatalogReplica(
	ctx context.Context, cluster *connection.Connection, request *protocol.CatalogReplicaRequest,
) error {
	replicas, _ := listCatalogReplicas(ctx, cluster)
	if slices.ContainsFunc(replicas, func(replica *protocol.CatalogReplica) bool { return replica.Name == request.Name }) {
		return catalogclient.CallRemoval(ctx, cluster.Catalog, protocol.RemoveCatalogReplica, request)
	}
	_, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.RemoveCatalogReplica, request)
	return err
}

func newCatalogTrustDiskCommand(app *application) *cobra.Command {
	request := &protocol.CatalogReplicaRequest{}
	command := &cobra.Command{
		Use:   "trust-disk NAME",
		Short: "Restart the catalog from the replicas that are left",
		Long: `Restart a catalog that waits for replicas or disks that will never return. NAME takes the highest log
among the replicas that answer, and the others copy it.

First power off the silent replicas, and any machine that was replaced. Commits that only they hold are lost, so start
them instead whenever that is possible. As after a restore, every lease ends and garbage collection is paused.`,
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			replicas, err := listCatalogReplicas(ctx, cluster)
			if err != nil {
				return err
			}
			request.Name = arguments[0]
			index := slices.IndexFunc(replicas, func(replica *protocol.CatalogReplica) bool {
				return replica.Name == request.Name
			})
			if index < 0 {
				return errcode.NotFound.Errorf("the catalog has no replica with name=%q", request.Name)
			}
			ctx, cancel := context.WithTimeout(ctx, app.timeout)
			defer cancel()
			if _, err := protocol.TrustCatalogDisk.Call(ctx, cluster.Caller, replicas[index].Address, request); err != nil {
				return err
			}
			return app.printMessage(request, "%s has restarted the catalog. Remove the replicas that will not return, "+
				"run `cowstore verify`, and then `cowstore gc resume`.", request.Name)
		}),
	}
	command.Flags().BoolVar(&request.Force, "force", false,
		"continue although a running replica, or half or more of the block servers, do not answer")
	return command
}
