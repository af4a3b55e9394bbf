package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

type storeReport struct {
	ID            string `json:"id"`
	Server        string `json:"server"`
	Directory     string `json:"directory"`
	State         string `json:"state"`
	ServerUp      bool   `json:"server_up"`
	Error         string `json:"error,omitempty"`
	Slow          bool   `json:"slow"`
	ReplicaCount  int64  `json:"replica_count"`
	UsedBytes     int64  `json:"used_bytes"`
	CapacityBytes int64  `json:"capacity_bytes"`
}

func newStoreReport(store *protocol.StoreInfo) storeReport {
	report := storeReport{
		ID: formatStoreID(store.Id), Server: store.Server, Directory: store.Directory, State: "online", ServerUp: store.Up,
		Error: store.Error, ReplicaCount: store.MemberCount, UsedBytes: store.UsedBytes, CapacityBytes: store.CapacityBytes,
		Slow: store.Slowness != "",
	}
	if store.IsFailed {
		report.State = "failed"
	} else if store.State != protocol.ServerState_SERVER_STATE_ACTIVE {
		report.State = "draining"
	}
	return report
}

func formatStoreID(id uint64) string { return fmt.Sprintf("%016x", id) }

func newStoreCommand(app *application) *cobra.Command {
	return newGroupCommand("store", "List, add, drain and remove the disks of running block servers",
		newStoreListCommand(app), newStoreAddCommand(app), newStoreDrainCommand(app), newStoreRemoveCommand(app))
}

func newStoreListCommand(app *application) *cobra.Command {
	var listsOnlyFailed bool
	command := &cobra.Command{
		Use:   "ls [SERVER]",
		Short: "List the stores",
		Args:  cobra.MaximumNArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			stores, err := listStores(ctx, cluster, append(arguments, "")[0])
			if err != nil {
				return err
			}
			reports := []storeReport{}
			rows := [][]string{{"ID", "SERVER", "DIRECTORY", "STATE", "REPLICAS", "USED", "CAPACITY", "NOTE"}}
			for _, store := range stores {
				if report := newStoreReport(store); store.IsFailed || !listsOnlyFailed {
					reports, rows = append(reports, report), append(rows, []string{
						report.ID, report.Server, report.Directory, report.State, fmt.Sprint(report.ReplicaCount),
						units.FormatSize(report.UsedBytes), units.FormatSize(report.CapacityBytes),
						cmp.Or(describeStoreProblem(store), store.Slowness),
					})
				}
			}
			return app.printTable(reports, rows)
		}),
	}
	command.Flags().BoolVar(&listsOnlyFailed, "failed", false, "list only the stores that have failed")
	return command
}

func describeStoreProblem(store *protocol.StoreInfo) string {
	switch {
	case !store.Up:
		return "the server is down"
	case store.IsOpening:
		return "recovering its index"
	}
	return store.Error
}

func newStoreAddCommand(app *application) *cobra.Command {
	request := &protocol.AddStoreRequest{}
	command := &cobra.Command{
		Use:   "add SERVER DIRECTORY",
		Short: "Add a store to a running block server",
		Long: "Add a store to a running block server, and to its configuration file.\nDIRECTORY is an absolute path on " +
			"the server: a new or empty directory, or one that has a store of this cluster.",
		Args: cobra.ExactArgs(2),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			if err := provision.ValidateCapacity(request.CapacityBytes); err != nil {
				return err
			}
			request.Server, request.Directory = arguments[0], arguments[1]
			location, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.AddStore, request)
			if err != nil {
				return err
			}
			store, err := waitUntilOnline(ctx, cluster, request.Server, location)
			if err != nil {
				return newErrorAfterChange(fmt.Sprintf("%s was added to %q", location.Directory, request.Server), err)
			}
			return app.printMessage(newStoreReport(store), "store %s in %s is online", formatStoreID(store.Id), store.Directory)
		}),
	}
	command.Flags().Var((*sizeFlag)(&request.CapacityBytes), "capacity", "limit on the store's allocated bytes")
	return command
}

func waitUntilOnline(
	ctx context.Context, cluster *connection.Connection, server string, location *protocol.StoreLocation,
) (online *protocol.StoreInfo, err error) {
	var stall drainStall
	err = sched.Poll(ctx, sched.System, drainPollInterval, func() (bool, error) {
		stores, err := listStores(ctx, cluster, server)
		if err != nil {
			return false, err
		}
		// For a moment, the catalog may still list a failed store that the new one has replaced.
		cause := errors.New("the catalog does not list it: `cowstore status` shows why")
		for _, store := range stores {
			switch problem := describeStoreProblem(store); {
			case store.Directory != location.Directory:
			case store.IsOpening:
				cause = nil
			case problem == "" && store.Id == location.Id:
				online = store
			default:
				cause = errors.New(problem)
			}
		}
		if online != nil {
			return true, nil
		}
		return false, stall.recordPoll(cause)
	})
	return online, err
}

func newStoreDrainCommand(app *application) *cobra.Command {
	var cancel, noWait bool
	command := &cobra.Command{
		Use:   "drain ID",
		Short: "Move a store's data to the other stores",
		Long: "Move a store's data to the other stores, and wait until it has none.\nIt exits 4 if the data does not fit " +
			"beside the space that uploads need.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.SetStoreStateRequest{State: protocol.ServerState_SERVER_STATE_DRAINING}
			if cancel {
				request.State = protocol.ServerState_SERVER_STATE_ACTIVE
			}
			return app.setStoreState(ctx, cluster, arguments[0], request, !noWait && !cancel)
		}),
	}
	command.Flags().BoolVar(&cancel, "cancel", false, "make a draining store active again")
	command.Flags().BoolVar(&noWait, "no-wait", false, noWaitUsage)
	return command
}

func newStoreRemoveCommand(app *application) *cobra.Command {
	request := &protocol.SetStoreStateRequest{State: protocol.ServerState_SERVER_STATE_REMOVED}
	var noWait bool
	command := &cobra.Command{
		Use:   "remove ID",
		Short: "Take a store out of its block server",
		Long: "Take a store out of its block server and of that server's configuration file. A working store is drained " +
			"first.\nA server that is down closes the store when it returns. No file is deleted.\n" +
			"It exits 4 if the store may have the last copy of a block, or if a working one's data does not fit.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			return app.setStoreState(ctx, cluster, arguments[0], request, !noWait)
		}),
	}
	command.Flags().BoolVar(&request.Force, "force", false, forceRemovalUsage)
	command.Flags().BoolVar(&noWait, "no-wait", false, noWaitUsage)
	return command
}

func (a *application) setStoreState(
	ctx context.Context, cluster *connection.Connection, idText string, request *protocol.SetStoreStateRequest,
	shouldWait bool,
) (err error) {
	if request.Id, err = strconv.ParseUint(idText, 16, 64); err != nil {
		return newUsageError("%q is not the ID of a store: `cowstore store ls` lists them", idText)
	}
	if _, err := catalogclient.CallAssignment(ctx, cluster.Catalog, protocol.SetStoreState, request); err != nil {
		return err
	}
	id, state := formatStoreID(request.Id), formatServerState(request.State)
	result, subject := map[string]string{"id": id, "state": state}, "store "+id
	if !shouldWait {
		return a.printMessage(result, "%s is %s", subject, state)
	}
	isRemoval := request.State == protocol.ServerState_SERVER_STATE_REMOVED
	err = a.waitUntilDrained(ctx, cluster, subject, func() (drainProgress, error) {
		stores, err := listStores(ctx, cluster, "")
		index := slices.IndexFunc(stores, func(store *protocol.StoreInfo) bool { return store.Id == request.Id })
		if index < 0 {
			return drainProgress{}, err
		}
		return describeStoreDrain(stores[index], subject, isRemoval), nil
	})
	switch {
	case err != nil:
		return newErrorAfterChange(fmt.Sprintf("the state of %s was set to %s", subject, state), err)
	case isRemoval:
		return a.printMessage(result, "%s is removed; %s", subject, keepDisksAdvice)
	}
	return a.printMessage(result, "%s has no partition left", subject)
}

// describeStoreDrain counts a removal as pending while the catalog lists the store.
func describeStoreDrain(store *protocol.StoreInfo, subject string, isRemoval bool) drainProgress {
	progress := describeDrain(store, subject)
	progress.isPending = isRemoval
	switch {
	case !isRemoval || progress.obstacle != nil:
	case !store.Up:
		progress.obstacle = fmt.Errorf("block server %q has stopped: start it, or repeat the command", store.Server)
	case store.RemovalError != "" && progress.remainingCount == 0:
		progress.obstacle = fmt.Errorf("block server %q keeps the store: %s", store.Server, store.RemovalError)
	}
	return progress
}

func listStores(ctx context.Context, cluster *connection.Connection, server string) ([]*protocol.StoreInfo, error) {
	list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListStores, &protocol.ListStoresRequest{Server: server})
	return list.GetStores(), err
}
