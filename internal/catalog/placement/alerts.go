package placement

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

const (
	// Once the growth has been observed for minTrendPeriod, the space alert is raised minDaysUntilFull days ahead or at
	// almostFullPercent. Until then it is raised at nearlyFullPercent.
	minTrendPeriod, minDaysUntilFull     = 24 * time.Hour, 30
	nearlyFullPercent, almostFullPercent = 85, 100 - policy.UploadReservePercent
	spaceRemedy                          = "add block servers, or delete files and run `cowstore gc run`"
	refusalRemedy                        = "correct its configuration, then restart it"
)

type alertList []*protocol.Alert

func (l *alertList) add(name, message, remedy string) {
	*l = append(*l, &protocol.Alert{Name: name, Message: message, Remedy: remedy})
}

// listAlerts returns the alerts about data first, then those about servers and capacity.
func (s *summary) listAlerts(current settings.Settings, repair repairControl) []*protocol.Alert {
	var alerts alertList
	s.addReplicationAlerts(&alerts)
	if repair.isPaused {
		alerts.add("repair_paused", "repair, drains and rebalancing are paused, except for blocks that have one copy left",
			"cowstore repair resume")
	}
	for _, server := range s.servers {
		s.addServerAlerts(&alerts, server, current)
	}
	for _, store := range s.stores {
		if store.Slowness != "" {
			alerts.add("store_slow", fmt.Sprintf("store %016x, in %q on block server %q, is slow: %s",
				store.Id, store.Directory, store.Server, store.Slowness),
				"uploads avoid it; if this persists, check the disk, or run `cowstore store drain`")
		}
	}
	for _, name := range s.runningRemovedNames {
		alerts.add("block_server_removed", fmt.Sprintf("block server %q is running, but was removed and gets no data", name),
			"it is no longer needed; if it is a new machine, give it a name that was never used")
	}
	for _, message := range s.unregisteredRefusals {
		alerts.add("block_server_refused", message, refusalRemedy)
	}
	s.addSharedAddressAlerts(&alerts)
	s.addRackAlert(&alerts)
	s.addCapacityAlerts(&alerts)
	return alerts
}

func describeRefusal(name, refusal string) string {
	return fmt.Sprintf("block server %q is running but refused: %s", name, refusal)
}

// addRackAlert reports the servers without a rack that registered before the first one with a rack.
func (s *summary) addRackAlert(alerts *alertList) {
	var names []string
	for _, server := range s.servers {
		if server.Registration.Rack == "" {
			names = append(names, server.Registration.Name)
		}
	}
	if len(names) > 0 && len(names) < len(s.servers) {
		alerts.add("block_server_without_rack", fmt.Sprintf("%d block servers have no rack, among them %q, "+
			"so copies of a block may share one", len(names), names[0]),
			"set `rack` in the configuration of each, then restart it")
	}
}

// addSharedAddressAlerts reports what probes cannot: one of the two servers answers for both.
func (s *summary) addSharedAddressAlerts(alerts *alertList) {
	nameByAddress := map[string]string{}
	for _, server := range s.servers {
		name, address := server.Registration.Name, server.Registration.Address
		if !server.Up {
			continue
		}
		if other, isShared := nameByAddress[address]; isShared {
			*alerts = append(*alerts, &protocol.Alert{
				Name: "block_server_unreachable", Critical: true,
				Message: fmt.Sprintf("block servers %q and %q both have the address %s", other, name, address),
				Remedy:  "correct `address` in the configuration of one of them, then restart it",
			})
		}
		nameByAddress[address] = name
	}
}

func (s *summary) addServerAlerts(alerts *alertList, server *protocol.ServerInfo, current settings.Settings) {
	name, address := server.Registration.Name, server.Registration.Address
	switch {
	case server.ProbeError != "":
		alerts.add("block_server_unreachable",
			fmt.Sprintf("block server %q sends heartbeats but does not answer at %s: %s", name, address, server.ProbeError),
			"check its address and firewall; moves from or to it wait until it answers or is stopped")
	case server.Refusal != "":
		alerts.add("block_server_refused", describeRefusal(name, server.Refusal), refusalRemedy)
	case !server.Up && !server.InMaintenance:
		alerts.add("block_server_down", fmt.Sprintf("block server %q at %s sends no heartbeat", name, address),
			"start it, or read its log if it is running; "+s.describeRepair(name, current))
	}
	if server.DrainShortfallBytes > 0 {
		alerts.add("drain_without_space", describeShortfall(departure{server: name}.describeSubject(),
			server.DrainShortfallBytes), spaceRemedy+", or end the drain with --cancel")
	}
	for _, directory := range server.OpeningStores {
		alerts.add("store_opening", fmt.Sprintf("block server %q is recovering the index of store %q", name, directory),
			"wait: its other stores serve, and this one's data is copied elsewhere after repair_delay")
	}
	for _, storeError := range server.StoreErrors {
		alerts.add("store_failed", fmt.Sprintf("block server %q has a store offline: %s", name, storeError),
			"replace the disk with `cowstore store ls --failed`, `store remove` and `store add`; "+
				"keep its data until the cluster is healthy")
	}
}

// hasUnavailableBlocks reports whether a server that is down may have the last copy of a block.
func (s *summary) hasUnavailableBlocks() bool {
	return s.unavailableBlockCount > 0 || s.unreadablePartitionCount+s.unauditedPartitionCount > 0
}

func (s *summary) describeRepair(downServer string, current settings.Settings) string {
	if s.hasUnavailableBlocks() {
		return "it may have the last copies of blocks, so keep it in the cluster with its disks"
	}
	return fmt.Sprintf("its data is copied elsewhere after repair_delay (%s), or at once with `cowstore server remove %s`",
		units.FormatDuration(current.RepairDelay), downServer)
}

func (s *summary) addReplicationAlerts(alerts *alertList) {
	remedy := "repair is automatic; `cowstore server ls` shows the servers that are down or catching up"
	if s.hasUnavailableBlocks() {
		remedy = "start the block servers that are down, with their disks; `cowstore verify` names the affected files"
	}
	var causes []string
	if s.unavailableBlockCount > 0 {
		causes = append(causes, fmt.Sprintf("%d blocks have no intact copy on a running server", s.unavailableBlockCount))
	}
	if s.unreadablePartitionCount > 0 {
		causes = append(causes,
			fmt.Sprintf("%d partitions have all of their copies on servers that are down", s.unreadablePartitionCount))
	}
	if len(causes) > 0 {
		alerts.add("blocks_unavailable", strings.Join(causes, ", and "), remedy)
	}
	if s.lostPartitionCount > 0 {
		alerts.add("partitions_lost", fmt.Sprintf("no running store has a copy of %d partitions", s.lostPartitionCount),
			"start the block servers that are down, with their disks; `cowstore gc run` finds out whether the partitions "+
				"held blocks, and `cowstore verify` names the affected files")
	}
	if s.underReplicatedBlockCount > 0 {
		alerts.add("blocks_under_replicated",
			fmt.Sprintf("up to %d blocks have fewer than %d copies", s.underReplicatedBlockCount, block.ReplicaCount), remedy)
	}
	if s.vacantPartitionCount > 0 {
		alerts.add("partitions_without_replacement",
			fmt.Sprintf("%d partitions have no store for a lost copy", s.vacantPartitionCount),
			"if this persists, add a block server with free space on another machine")
	}
}

func (s *summary) addCapacityAlerts(alerts *alertList) {
	var usedBytes, capacityBytes int64
	machines := map[string]bool{}
	for _, server := range s.servers {
		usedBytes += server.UsedBytes
		if server.State == protocol.ServerState_SERVER_STATE_ACTIVE {
			capacityBytes += server.CapacityBytes
			machines[server.Registration.Machine] = true
		}
	}
	// A file system may be smaller than the capacity, or hold other files. freeBytes omits a reserve of up to 1/16.
	capacityBytes = min(capacityBytes, (usedBytes+s.freeBytes)/15*16)
	days, isFilling := s.trend.ComputeDaysUntilFull()
	hasTrend := time.Duration(s.trend.Period) >= minTrendPeriod
	switch usedPercent := 100 * float64(usedBytes) / float64(max(capacityBytes, 1)); {
	case errors.Is(s.writeError, errcode.NoSpace):
		alerts.add("cluster_full", "uploads are refused: "+s.writeError.Error(), spaceRemedy)
	case s.writeError != nil:
		alerts.add("no_writable_partition", "uploads are refused: "+s.writeError.Error(),
			"`cowstore server ls` shows the servers that are down")
	case hasTrend && isFilling && days < minDaysUntilFull:
		alerts.add("cluster_nearly_full", fmt.Sprintf("the stores are %.0f%% full, and fill in %.1f days", usedPercent, days),
			spaceRemedy+"; `cowstore df` shows what takes the space")
	case usedPercent >= almostFullPercent, !hasTrend && usedPercent >= nearlyFullPercent:
		alerts.add("cluster_nearly_full", fmt.Sprintf("the stores are %.0f%% full", usedPercent), spaceRemedy)
	}
	if len(machines) <= block.ReplicaCount {
		alerts.add("too_few_machines",
			fmt.Sprintf("block servers run on %d machines, and writing through a failure needs %d",
				len(machines), block.ReplicaCount+1),
			"add a block server on another machine")
	}
}
