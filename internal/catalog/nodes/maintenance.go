package nodes

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxMaintenanceDuration bounds the time for which a mistyped unit leaves blocks with two copies.
	maxMaintenanceDuration = 30 * 24 * time.Hour
	voterPingTimeout       = 5 * time.Second
)

type window = protocol.MaintenanceWindows_Window

var (
	windowTable       = state.NewTable[protocol.MaintenanceWindows](106)
	windowKey         = state.NewKey(0)
	setWindowsCommand = state.NewCommand[protocol.MaintenanceWindows, protocol.Empty](104, "SetMaintenance")
)

// listWindows returns those that have not ended, sorted by name.
func listWindows(reader state.Reader) (windows []*window) {
	row := windowTable.Get(reader, windowKey)
	if row == nil {
		return nil
	}
	epoch := namespace.GetEpoch(reader)
	for _, stored := range row.Windows {
		if epoch < stored.EndEpoch {
			windows = append(windows, stored)
		}
	}
	return windows
}

// ListNamesInMaintenance returns sorted names.
func ListNamesInMaintenance(reader state.Reader) (names []string) {
	for _, current := range listWindows(reader) {
		names = append(names, current.Name)
	}
	return names
}

func applySetWindows(tx *state.Tx, command *protocol.MaintenanceWindows) (*protocol.Empty, error) {
	endEpochs, row := map[string]uint64{}, &protocol.MaintenanceWindows{}
	for _, update := range slices.Concat(listWindows(tx), command.Windows) {
		endEpochs[update.Name] = update.EndEpoch
	}
	for _, name := range slices.Sorted(maps.Keys(endEpochs)) {
		if endEpochs[name] > 0 {
			row.Windows = append(row.Windows, &window{Name: name, EndEpoch: endEpochs[name]})
		}
	}
	if len(row.Windows) == 0 {
		windowTable.Delete(tx, windowKey)
	} else {
		windowTable.Put(tx, windowKey, row)
	}
	return &protocol.Empty{}, nil
}

func (s *Service) setMaintenance(
	ctx context.Context, request *protocol.SetMaintenanceRequest,
) (*protocol.SetMaintenanceResponse, error) {
	duration, database := time.Duration(request.Duration), s.options.Database
	if (request.Name == "") == (request.Rack == "") {
		return nil, errcode.InvalidArgument.Errorf("maintenance needs either a name or a rack")
	}
	if duration < 0 || duration > maxMaintenanceDuration {
		return nil, errcode.InvalidArgument.Errorf("duration=%s of the maintenance must be at most %s",
			units.FormatDuration(duration), units.FormatDuration(maxMaintenanceDuration))
	}
	if err := database.RequireLevel(ctx, feature.Level3, "`cowstore server maintenance`"); err != nil {
		return nil, err
	}
	if err := s.maintenancePermit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer s.maintenancePermit.Release()
	response := &protocol.SetMaintenanceResponse{}
	var earlierNames []string
	err := database.Read(ctx, func(reader state.Reader) (err error) {
		earlierNames = ListNamesInMaintenance(reader)
		response.Names, err = s.selectNodes(reader, request)
		return err
	})
	if err == nil && duration > 0 {
		if err = s.checkQuorum(ctx, response.Names, earlierNames); err == nil {
			response.SingleCopyPartitionCount, err = s.options.Placement.CheckMaintenance(ctx, response.Names)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := s.proposeWindows(ctx, response.Names, duration); err != nil {
		return nil, err
	}
	// The windows are recorded, so the request has succeeded even if the wait is cut short.
	_ = s.options.Placement.WaitForMaintenance(ctx)
	return response, nil
}

func (s *Service) selectNodes(reader state.Reader, request *protocol.SetMaintenanceRequest) ([]string, error) {
	var names []string
	for _, node := range s.DescribeNodes(reader) {
		if node.Name == request.Name || request.Rack != "" && node.Rack == request.Rack {
			names = append(names, node.Name)
		}
	}
	switch {
	case len(names) > 0:
		return slices.Compact(slices.Sorted(slices.Values(names))), nil
	case request.Rack != "":
		return nil, errcode.NotFound.Errorf("no node has rack=%q: `cowstore status --json` lists them", request.Rack)
	}
	return nil, errcode.NotFound.Errorf("no node is named %q: `cowstore status --json` lists them", request.Name)
}

// checkQuorum requires a majority of the voters that are current, answer, and are in neither names nor earlierNames.
func (s *Service) checkQuorum(ctx context.Context, names, earlierNames []string) error {
	voters := []*protocol.CatalogReplica{{Name: s.options.Name, Current: true}}
	if s.options.ListOtherVoters != nil {
		voters = append(voters, s.options.ListOtherVoters()...)
	}
	isSelected := func(voter *protocol.CatalogReplica) bool { return slices.Contains(names, voter.Name) }
	if !slices.ContainsFunc(voters, isSelected) {
		return nil
	}
	var absentNames []string
	for _, voter := range voters {
		if isSelected(voter) || slices.Contains(earlierNames, voter.Name) || !voter.Current || !s.confirmRunning(ctx, voter) {
			absentNames = append(absentNames, voter.Name)
		}
	}
	if 2*len(absentNames) >= len(voters) {
		return errcode.Conflict.Errorf("the catalog would have no majority without %s, which would be in maintenance, "+
			"down or behind: `cowstore catalog ls` shows its %d replicas", strings.Join(absentNames, ", "), len(voters))
	}
	return nil
}

// confirmRunning calls voter, because one that has just stopped still counts as current.
func (s *Service) confirmRunning(ctx context.Context, voter *protocol.CatalogReplica) bool {
	if voter.Name == s.options.Name {
		return true
	}
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, voterPingTimeout)
	defer cancel()
	_, err := protocol.Ping.Call(ctx, s.options.Caller, voter.Address, &protocol.Empty{})
	return err == nil
}

// proposeWindows counts duration in epochs, so that a step of the clock does not end the maintenance.
func (s *Service) proposeWindows(ctx context.Context, names []string, duration time.Duration) error {
	endEpoch, err := state.Query(ctx, s.options.Database, func(reader state.Reader) (uint64, error) {
		if duration == 0 {
			return 0, nil
		}
		return namespace.GetEpoch(reader) + namespace.GetSettings(reader).CountEpochs(duration) + 1, nil
	})
	if err != nil {
		return err
	}
	command := &protocol.MaintenanceWindows{}
	for _, name := range names {
		command.Windows = append(command.Windows, &window{Name: name, EndEpoch: endEpoch})
	}
	_, err = setWindowsCommand.Propose(ctx, s.options.Database, command)
	return err
}

// matchOutageAlert matches the alert that a catalog replica or a proxy is down, whose remedy offers to remove it.
func matchOutageAlert(node *protocol.NodeStatus) func(*protocol.Alert) bool {
	return func(alert *protocol.Alert) bool {
		return (alert.Name == "catalog_replica_down" || alert.Name == "proxy_down") &&
			strings.Contains(alert.Message, " at "+node.Address+" ")
	}
}

func reportMaintenance(reader state.Reader, status *protocol.ClusterStatus) {
	windows := listWindows(reader)
	var names []string
	var firstEndEpoch uint64
	for _, node := range status.Nodes {
		index, isFound := slices.BinarySearchFunc(windows, node.Name, func(other *window, name string) int {
			return cmp.Compare(other.Name, name)
		})
		if node.InMaintenance = isFound; isFound {
			names = append(names, node.Name)
			status.Alerts = slices.DeleteFunc(status.Alerts, matchOutageAlert(node))
			firstEndEpoch = min(cmp.Or(firstEndEpoch, windows[index].EndEpoch), windows[index].EndEpoch)
		}
	}
	if len(names) == 0 {
		return
	}
	subject := fmt.Sprintf("%q is", names[0])
	if len(names) > 1 {
		subject = fmt.Sprintf("%q and %d more nodes are", names[0], len(names)-1)
	}
	remaining := time.Duration(firstEndEpoch-namespace.GetEpoch(reader)) * namespace.GetSettings(reader).EpochInterval
	status.Alerts = slices.Insert(status.Alerts, 0, &protocol.Alert{
		Name:    "maintenance",
		Message: fmt.Sprintf("%s in maintenance for another %s", subject, units.FormatDuration(remaining.Round(time.Second))),
		Remedy:  "once the work is done, run `cowstore server maintenance` with --end",
	})
}
