package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxListedRacks keeps the status on one screen.
const maxListedRacks = 3

// rackReport sums the block servers of one rack.
type rackReport struct {
	Name             string `json:"name"`
	ServerCount      int    `json:"servers"`
	UpCount          int    `json:"up"`
	CurrentCount     int    `json:"current"`
	MaintenanceCount int    `json:"maintenance"`
	FailedStoreCount int64  `json:"failed_stores"`
	UsedBytes        int64  `json:"used_bytes"`
	CapacityBytes    int64  `json:"capacity_bytes"`
}

// summarizeRacks returns the racks by name.
func summarizeRacks(nodes []*protocol.NodeStatus) []rackReport {
	racks := map[string]rackReport{}
	countIf := map[bool]int{true: 1}
	for _, node := range nodes {
		if node.Role != protocol.BlockServerRole || node.Rack == "" {
			continue
		}
		rack := racks[node.Rack]
		racks[node.Rack] = rackReport{
			node.Rack, rack.ServerCount + 1, rack.UpCount + countIf[node.Up], rack.CurrentCount + countIf[node.Current],
			rack.MaintenanceCount + countIf[node.InMaintenance], rack.FailedStoreCount + node.FailedStoreCount,
			rack.UsedBytes + node.UsedBytes, rack.CapacityBytes + node.CapacityBytes,
		}
	}
	reports := []rackReport{}
	for _, name := range slices.Sorted(maps.Keys(racks)) {
		reports = append(reports, racks[name])
	}
	return reports
}

func (r rackReport) listProblems() (problems []string) {
	for label, count := range map[string]int64{
		"down": int64(r.ServerCount - r.UpCount), "not current": int64(r.UpCount - r.CurrentCount),
		"in maintenance": int64(r.MaintenanceCount), "stores failed": r.FailedStoreCount,
	} {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("%s: %d", label, count))
		}
	}
	slices.Sort(problems)
	return problems
}

// formatRacks names the racks without a problem in one row, and gives a row to each of those with the most problems.
func formatRacks(racks []rackReport) [][]string {
	if len(racks) == 0 {
		return nil
	}
	var soundNames []string
	affected := slices.DeleteFunc(slices.Clone(racks), func(rack rackReport) bool {
		isSound := len(rack.listProblems()) == 0
		if isSound {
			soundNames = append(soundNames, rack.Name)
		}
		return isSound
	})
	slices.SortStableFunc(affected, func(a, b rackReport) int {
		return cmp.Or(cmp.Compare(b.ServerCount-b.UpCount, a.ServerCount-a.UpCount),
			cmp.Compare(b.ServerCount-b.CurrentCount, a.ServerCount-a.CurrentCount),
			cmp.Compare(b.FailedStoreCount, a.FailedStoreCount))
	})
	summary := fmt.Sprintf("%d of %d without a problem", len(soundNames), len(racks))
	if len(soundNames) > 0 {
		summary += " (" + formatNames(soundNames) + ")"
	}
	if len(affected) > maxListedRacks {
		summary += "; `cowstore status --racks` lists all"
	}
	rows := [][]string{{"Racks:", summary}}
	for _, rack := range affected[:min(len(affected), maxListedRacks)] {
		rows = append(rows, []string{
			"  " + rack.Name + ":", fmt.Sprintf("%d servers; %s", rack.ServerCount, strings.Join(rack.listProblems(), ", ")),
		})
	}
	return rows
}

func formatRackTable(racks []rackReport) [][]string {
	rows := [][]string{{"RACK", "SERVERS", "UP", "CURRENT", "MAINTENANCE", "FAILED STORES", "USED", "CAPACITY"}}
	for _, rack := range racks {
		rows = append(rows, []string{
			rack.Name, fmt.Sprint(rack.ServerCount), fmt.Sprint(rack.UpCount), fmt.Sprint(rack.CurrentCount),
			fmt.Sprint(rack.MaintenanceCount), fmt.Sprint(rack.FailedStoreCount), units.FormatSize(rack.UsedBytes),
			units.FormatSize(rack.CapacityBytes),
		})
	}
	return rows
}
