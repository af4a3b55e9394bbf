package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// eraBaseCounter is 0 until the catalog is restored from a backup. Every generation and GC cycle since the last restore
// is above it, and every earlier one below.
var eraBaseCounter = state.NewCounter(104)

// GetEra returns a number that each restore of the catalog raises.
func GetEra(reader state.Reader) uint64 { return eraBaseCounter.Get(reader) / block.CounterStride }

// ListServersWithStores returns the registrations of the block servers that have stores, by name.
func ListServersWithStores(reader state.Reader) []*protocol.ServerRegistration {
	var registrations []*protocol.ServerRegistration
	for _, server := range serverTable.Scan(reader, nil, nil) {
		if len(server.Registration.Stores) > 0 {
			registrations = append(registrations, server.Registration)
		}
	}
	return registrations
}

// SkipEras prepares a cluster map that was loaded from a backup. Every row gets a map version, and every partition a
// generation, above those that running servers and clients have cached.
//
// Copies that moved after the backup need no record: a store that reports an unlisted copy becomes a former member.
func SkipEras(tx *state.Tx, eraCount uint64) {
	distance := eraCount * block.CounterStride
	eraBaseCounter.Add(tx, distance)
	mapVersionCounter.Add(tx, distance)
	for _, server := range serverTable.Scan(tx, nil, nil) {
		server.Downtime = 0
		for _, record := range server.StoreRecords {
			record.ListedBootId, record.LostPartitions = 0, nil
		}
		putServer(tx, server)
	}
	for _, partition := range partitionTable.Scan(tx, nil, nil) {
		// The 1 ends a first generation, in which a member without a copy would create an empty one.
		partition.Generation += distance + 1
		startSyncRound(partition)
		for _, former := range partition.FormerMembers {
			// The store may have become a member again, and hold the last copy.
			former.ReleasedBootId = nil
		}
		putPartition(tx, partition, listStores(partition))
	}
}

// trackUnknown keeps replica in m.unknownCopies exactly while it reports a copy.
func (m *clusterMap) trackUnknown(partitionID uint32, replica *replicaEntry) {
	holders := slices.DeleteFunc(m.unknownCopies[partitionID], func(other *replicaEntry) bool { return other == replica })
	if replica.report.GetHasCopy() {
		holders = append(holders, replica)
	}
	if m.unknownCopies[partitionID] = holders; len(holders) == 0 {
		delete(m.unknownCopies, partitionID)
	}
}

// planAdoptions returns the partitions that were created after the backup from which the map was restored, with the
// stores that hold them as members. Only a partition in the map is swept. IDs are consecutive, so a partition that no
// store reports is included with vacancies if a later one is reported.
func (m *clusterMap) planAdoptions() []policy.Creation {
	highestID := len(m.partitions)
	for id := range m.unknownCopies {
		highestID = max(highestID, int(id))
	}
	adoptions := make([]policy.Creation, min(highestID-len(m.partitions), maxBatchSize))
	for offset := range adoptions {
		var machines []string
		for _, holder := range m.unknownCopies[uint32(len(m.partitions)+1+offset)] {
			machine := holder.store.server.row.Registration.Machine
			if len(machines) < block.ReplicaCount && holder.store.isRegistered() && !slices.Contains(machines, machine) {
				adoptions[offset].Members[len(machines)] = block.StoreID(holder.store.id)
				machines = append(machines, machine)
			}
		}
	}
	return adoptions
}

// chooseCreations gives the next partition IDs to adoptions, once every server has had time to report its copies.
// Hearing from every server in the map does not suffice, because it omits those that joined after the backup.
func chooseCreations(planned, adoptions []policy.Creation, isAwaitingServers bool) []policy.Creation {
	switch {
	case len(adoptions) == 0:
		return planned
	case isAwaitingServers:
		return nil
	}
	return adoptions
}
