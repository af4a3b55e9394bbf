package placement

import (
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

const (
	nearlyFullPercent = 85
	spaceRemedy       = "add block servers, or delete files and run `cowstore gc run`"
)

type alertList []*protocol.Alert

func (l *alertList) add(name, message, remedy string) {
	*l = append(*l, &protocol.Alert{Name: name, Message: message, Remedy: remedy})
}

// listAlerts returns the alerts about data first, then those about servers and capacity.
func (s *summary) listAlerts(current settings.Settings) []*protocol.Alert {
	var alerts alertList
	s.addReplicationAlerts(&alerts)
	for _, server := range s.servers {
		name := server.Registration.Name
		if !server.Up {
			alerts.add("block_server_down",
				fmt.Sprintf("block server %q at %s sends no heartbeat", name, server.Registration.Address),
				fmt.Sprintf(
					"start it; its data is copied elsewhere after repair_delay (%s), or at once with `cowstore server remove %s`",
					units.FormatDuration(current.RepairDelay), name))
		}
		for _, storeError := range server.StoreErrors {
			alerts.add("store_failed", fmt.Sprintf("block server %q has a store offline: %s", name, storeError),
				"replace the disk or take it out of the server's configuration, then restart the server")
		}
	}
	s.addCapacityAlerts(&alerts)
	return alerts
}

func (s *summary) addReplicationAlerts(alerts *alertList) {
	const lossRemedy = "start the block servers that are down, with their disks; `cowstore verify` names " +
		"the affected files"
	if s.unavailableBlockCount > 0 {
		alerts.add("blocks_unavailable",
			fmt.Sprintf("%d blocks have no intact copy on a running server", s.unavailableBlockCount), lossRemedy)
	}
	if s.unauditedPartitionCount > 0 {
		alerts.add("partitions_lost",
			fmt.Sprintf("%d partitions lost all of their disks", s.unauditedPartitionCount), lossRemedy)
	}
	if s.underReplicatedBlockCount > 0 {
		alerts.add("blocks_under_replicated",
			fmt.Sprintf("up to %d blocks have fewer than %d copies", s.underReplicatedBlockCount, block.ReplicaCount),
			"repair is automatic; `cowstore server ls` shows the servers that are down or catching up")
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
	switch usedPercent := 100 * float64(usedBytes) / float64(max(capacityBytes, 1)); {
	case errors.Is(s.writeError, errcode.NoSpace):
		alerts.add("cluster_full", "uploads are refused: "+s.writeError.Error(), spaceRemedy)
	case s.writeError != nil:
		alerts.add("no_writable_partition", "uploads are refused: "+s.writeError.Error(),
			"`cowstore server ls` shows the servers that are down")
	case usedPercent >= nearlyFullPercent:
		alerts.add("cluster_nearly_full", fmt.Sprintf("the stores are %.0f%% full", usedPercent), spaceRemedy)
	}
	if len(machines) <= block.ReplicaCount {
		alerts.add("too_few_machines",
			fmt.Sprintf("block servers run on %d machines, and writing through a failure needs %d",
				len(machines), block.ReplicaCount+1),
			"add a block server on another machine")
	}
}
