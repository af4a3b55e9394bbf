package gc

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxListedItems bounds the failures and the skipped families in a status, which must fit on one screen.
const maxListedItems = 10

// GetStatus describes the collector. The swept cycle, the failures and the dry run are known to the leader only.
func (s *Service) GetStatus(reader state.Reader) *protocol.GCStatus {
	control, workers := getControl(reader), s.registry.Load()
	reports := workers.listReports()
	ageInEpochs := namespace.GetEpoch(reader) - max(control.ReleaseEpoch, 1)
	status := &protocol.GCStatus{
		CompletedCycles:    control.CompletedCycles,
		FreedBytes:         control.FreedBytes,
		Paused:             control.Paused,
		MarkRate:           control.MarkRate,
		LastCycleAge:       int64(ageInEpochs) * int64(namespace.GetSettings(reader).EpochInterval),
		ReleasedCycle:      control.ReleasedCycle,
		SweptCycle:         findOldestSweptCycle(reports, control.ReleasedCycle),
		SkippedFamilyCount: findNewestMarkedCycle(reader).GetSkippedFamilyCount(),
		DryRun:             sumDryRun(reports, control.DryRunCycle),
	}
	if len(reports) == 0 {
		status.SweptCycle = 0
	}
	status.GarbageAge = int64(max(getCycleAge(reader, control, status.SweptCycle), workers.getUndatedGarbageAge(reader)))
	for _, cycle := range listPendingCycles(reader, control) {
		status.PendingCycles = append(status.PendingCycles, describeCycle(cycle, control))
	}
	if failure := workers.getShardFailure(control.MarkedCycle); failure != "" {
		status.Failures = append(status.Failures, failure)
	}
	if err := workers.confirmationError.Load(); err != nil && *err != nil {
		status.Failures = append(status.Failures, (*err).Error())
	}
	for _, report := range reports {
		if report.SweepFailure != "" && len(status.Failures) < maxListedItems {
			status.Failures = append(status.Failures, report.Address+": "+report.SweepFailure)
		}
	}
	return status
}

// findNewestMarkedCycle passes over abandoned cycles, which have no row. It returns nil if there is no other.
func findNewestMarkedCycle(reader state.Reader) (newest *gcpb.Cycle) {
	for _, cycle := range cycleTable.Scan(reader, nil, state.NewKey(getControl(reader).MarkedCycle+1)) {
		newest = cycle
	}
	return newest
}

// getCycleAge returns the time since a cycle began. For one that is not in the table, the next one gives a lower bound.
func getCycleAge(reader state.Reader, control *gcpb.Control, number uint64) time.Duration {
	beginEpoch := max(control.BeginEpoch, 1)
	for _, cycle := range cycleTable.Scan(reader, state.NewKey(number), nil) {
		beginEpoch = min(beginEpoch, cycle.Epoch)
	}
	return time.Duration(namespace.GetEpoch(reader)-beginEpoch) * namespace.GetSettings(reader).EpochInterval
}

func describeCycle(cycle *gcpb.Cycle, control *gcpb.Control) *protocol.PendingCycle {
	return &protocol.PendingCycle{
		Number:             cycle.Id.Number,
		Full:               cycle.SinceCycle == 0,
		DryRun:             cycle.DryRun,
		Marking:            cycle.Id.Number > control.MarkedCycle,
		ShardCount:         cycle.ShardCount,
		FinishedShardCount: cycle.FinishedShardCount,
	}
}

// sumDryRun returns nil until every reachable worker has reported its result for cycle.
func sumDryRun(reports []*protocol.PollGCRequest, cycle uint64) *protocol.DryRunResult {
	if cycle == 0 || len(reports) == 0 {
		return nil
	}
	sum := &protocol.DryRunResult{Cycle: cycle}
	for _, report := range reports {
		if report.DryRun.GetCycle() != cycle {
			return nil
		}
		sum.BlockCount += report.DryRun.BlockCount
		sum.ByteCount += report.DryRun.ByteCount
		sum.OmittedReplicaCount += report.DryRun.OmittedReplicaCount
	}
	return sum
}

// ListAdminAlerts returns the alerts that only an administrator sees. They may name files.
func ListAdminAlerts(reader state.Reader) []*protocol.Alert {
	skippedCount := findNewestMarkedCycle(reader).GetSkippedFamilyCount()
	return slices.Concat(listRestoreAlerts(reader), listSkippedAlerts(reader, skippedCount))
}

// ReportStatus appends an alert if garbage is past its deadline. It is critical unless the collector is paused.
func (s *Service) ReportStatus(reader state.Reader, cluster *protocol.ClusterStatus) {
	status, settings := s.GetStatus(reader), namespace.GetSettings(reader)
	maxAge := settings.GetStallAge()
	alert := &protocol.Alert{Name: "gc_stalled", Remedy: "cowstore gc status", Critical: !status.Paused}
	skipEpochCount := s.registry.Load().countSkipEpochs(namespace.GetEpoch(reader), status.SkippedFamilyCount > 0)
	if age := time.Duration(status.LastCycleAge); age > maxAge {
		alert.Message = "no garbage collection cycle has completed for " + units.FormatDuration(age.Truncate(time.Second))
	} else if age := time.Duration(skipEpochCount) * settings.EpochInterval; age > maxAge {
		alert.Message = "every garbage collection cycle has skipped unreadable files for " + units.FormatDuration(age)
	} else if age := getCycleAge(reader, getControl(reader), status.ReleasedCycle); age > 2*maxAge {
		// A release after a long mark or pause frees nothing that became garbage meanwhile.
		alert.Message = fmt.Sprintf("the newest completed garbage collection cycle began %s ago",
			units.FormatDuration(age.Truncate(time.Second)))
	} else if age := time.Duration(status.GarbageAge); age > maxAge {
		names := s.listLaggingServers(cluster.Nodes, status)
		if len(names) == 0 {
			return
		}
		alert.Message = fmt.Sprintf("%d block servers have swept no garbage of the last %s (%s)", len(names),
			units.FormatDuration(age.Truncate(time.Second)), strings.Join(names[:min(len(names), maxListedItems)], ", "))
	} else if age := measureCompleteAge(getControl(reader), s.options.Scheduler.WallTime().UnixNano()); age >
		max(maxCompleteAge, maxAge) {
		// The cause is an outage or a step of the clock, and the next cycle ends this without an operator.
		alert.Critical = false
		alert.Message = fmt.Sprintf("by the leader's clock, data that was deleted in the last %s may still take space",
			units.FormatDuration(age.Truncate(time.Minute)))
	} else {
		return
	}
	if status.Paused {
		alert.Message += ": it is paused"
		alert.Remedy = "cowstore gc resume"
	} else if len(status.Failures) > 0 {
		alert.Message += ": " + status.Failures[0]
	}
	cluster.Alerts = append(cluster.Alerts, alert)
}

func (r *registry) countSkipEpochs(epoch uint64, hasSkippedFamilies bool) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !hasSkippedFamilies {
		r.skipEpoch = 0
		return 0
	}
	r.skipEpoch = min(cmp.Or(r.skipEpoch, epoch), epoch)
	return epoch - r.skipEpoch
}

// listLaggingServers returns the names of the nodes that keep status.SweptCycle below status.ReleasedCycle.
func (s *Service) listLaggingServers(nodes []*protocol.NodeStatus, status *protocol.GCStatus) (names []string) {
	isLagging := map[string]bool{}
	for _, report := range s.registry.Load().listReports() {
		cycle := report.OldestSweptCycle
		isLagging[report.Address] = cycle != nil && *cycle <= status.SweptCycle && *cycle < status.ReleasedCycle
	}
	for _, node := range nodes {
		if isLagging[node.Address] {
			names = append(names, node.Name)
		}
	}
	return names
}

func listSkippedAlerts(reader state.Reader, familyCount uint64) []*protocol.Alert {
	var alerts []*protocol.Alert
	addAlert := func(message string) {
		alerts = append(alerts, &protocol.Alert{
			Name:    "gc_skipped_family",
			Message: message,
			Remedy: "start any block server that is down; then run `cowstore verify` and delete or replace the " +
				"files that it names",
		})
	}
	cycle := findNewestMarkedCycle(reader).GetId().GetNumber()
	for _, skipped := range skippedTable.ScanPrefix(reader, state.NewKey(cycle)) {
		if len(alerts) == maxListedItems {
			addAlert(fmt.Sprintf("garbage collection skipped %d more families", familyCount-maxListedItems))
			break
		}
		var versions []string
		for _, version := range skipped.Versions {
			versions = append(versions, namespace.DescribeVersion(reader, version))
		}
		addAlert(fmt.Sprintf("garbage collection frees nothing of family %d, because it cannot read the tree of %s: %s",
			skipped.Family, strings.Join(versions, ", "), skipped.Reason))
	}
	return alerts
}
