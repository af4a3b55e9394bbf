package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// clusterMap is an in-memory copy of the replicated tables, to which the leader attaches what heartbeats report.
// Rows, routes and reports are replaced and never modified, so responses may share them.
type clusterMap struct {
	version uint64
	// eraBase is the value of eraBaseCounter.
	eraBase       uint64
	repairControl repairControl
	spaceHistory  []*placementpb.SpaceSample
	// servers is sorted by name.
	servers       []*serverEntry
	serversByName map[string]*serverEntry
	// storesByID also has the stores that were lost since this process started.
	storesByID map[uint64]*storeEntry
	// partitions and routes are indexed by partition ID minus 1.
	partitions []*partitionEntry
	routes     []*protocol.Route
	// unknownCopies has the replicas that report a partition beyond the end of partitions.
	unknownCopies map[uint32][]*replicaEntry
}

type serverEntry struct {
	row    *placementpb.Server
	stores []*storeEntry
	// contact is nil until the server's first heartbeat of this term.
	contact *contact
	// isSilentSinceRemoval is true from a removal request at removalTime until a later contact or the end of the term.
	isSilentSinceRemoval bool
	removalTime          time.Duration
	// isProbed is true while the monitor probes the server for its silence.
	isProbed bool
	// isRemovalForced permits giving up last copies. It lasts until the server reports anew, or the term ends.
	isRemovalForced bool
	storeRemoval    storeRemoval
	outages         outageHistory
	probe           probeState
}

type storeEntry struct {
	id     uint64
	server *serverEntry
	// index is the store's position in the latest snapshot.
	index int
	usage *protocol.StoreUsage
	// replicas has each partition that has listed the store or that the store has reported.
	replicas map[uint32]*replicaEntry
	// assignmentVersion is the highest version in replicas.
	assignmentVersion uint64
}

type replicaEntry struct {
	store *storeEntry
	// version is the map version at which the store's assignment last changed, or 0 if it never had one.
	version uint64
	report  *protocol.PartitionReport
}

type partitionEntry struct {
	row *placementpb.Partition
	// members and formerMembers are parallel to the lists in row.
	members, formerMembers []*replicaEntry
	// unlisted are the other replicas that may have a copy.
	unlisted []*replicaEntry
	summary  memberSummary
	// standbyUploadDeadline is the time until which clients may upload to it as a standby partition.
	standbyUploadDeadline time.Duration
}

func newClusterMap() *clusterMap {
	return &clusterMap{
		serversByName: map[string]*serverEntry{},
		storesByID:    map[uint64]*storeEntry{},
		unknownCopies: map[uint32][]*replicaEntry{},
	}
}

// getPartition returns nil if there is no such partition.
func (m *clusterMap) getPartition(id uint32) *partitionEntry {
	if id == 0 || int(id) > len(m.partitions) {
		return nil
	}
	return m.partitions[id-1]
}

// refresh reads the rows that changed. It ignores a reader that is older than the copy.
func (m *clusterMap) refresh(reader state.Reader) {
	version := mapVersionCounter.Get(reader)
	if version <= m.version {
		return
	}
	var changedPartitions []uint32
	for _, change := range changeTable.Scan(reader, state.NewKey(m.version+1), nil) {
		if id := change.GetPartition(); id != 0 {
			changedPartitions = append(changedPartitions, id)
		} else {
			m.setServer(getServer(reader, change.GetServer()))
		}
	}
	for count := int(partitionCounter.Get(reader)); len(m.partitions) < count; {
		id := uint32(len(m.partitions) + 1)
		m.partitions = append(m.partitions, &partitionEntry{unlisted: m.unknownCopies[id]})
		m.routes = append(m.routes, nil)
		delete(m.unknownCopies, id)
	}
	for _, id := range changedPartitions {
		m.setPartition(getPartition(reader, id))
	}
	m.spaceHistory = spaceHistoryTable.Get(reader, spaceHistoryKey).GetSamples()
	m.version, m.eraBase, m.repairControl = version, eraBaseCounter.Get(reader), getRepairControl(reader)
}

func (m *clusterMap) setServer(row *placementpb.Server) {
	name := row.Registration.Name
	server := m.serversByName[name]
	if server == nil {
		server = &serverEntry{}
		m.serversByName[name] = server
		index, _ := slices.BinarySearchFunc(m.servers, name, func(other *serverEntry, name string) int {
			return cmp.Compare(other.row.Registration.Name, name)
		})
		m.servers = slices.Insert(m.servers, index, server)
	}
	server.row, server.stores = row, nil
	for _, registered := range row.Registration.Stores {
		store := m.storesByID[registered.Id]
		if store == nil {
			store = &storeEntry{id: registered.Id, replicas: map[uint32]*replicaEntry{}}
			m.storesByID[store.id] = store
		}
		store.server = server
		server.stores = append(server.stores, store)
	}
}

func (m *clusterMap) setPartition(row *placementpb.Partition) {
	partition := m.getPartition(row.Id)
	oldReplicas := slices.Concat(partition.members, partition.formerMembers)
	var replicas []*replicaEntry
	for _, store := range listStores(row) {
		replicas = append(replicas, m.storesByID[store].getReplica(row.Id))
	}
	partition.row, partition.members, partition.formerMembers = row, replicas[:len(row.Members)], replicas[len(
		row.Members):]
	m.routes[row.Id-1], partition.summary.isValid = partition.buildRoute(), false
	for _, replica := range slices.Concat(oldReplicas, replicas) {
		replica.version = row.Version
		replica.store.assignmentVersion = max(replica.store.assignmentVersion, row.Version)
		partition.trackUnlisted(replica)
	}
}

func (s *storeEntry) getReplica(partition uint32) *replicaEntry {
	replica := s.replicas[partition]
	if replica == nil {
		replica = &replicaEntry{store: s}
		s.replicas[partition] = replica
	}
	return replica
}

// trackUnlisted keeps replica in p.unlisted exactly while it reports a copy that the row does not list.
func (p *partitionEntry) trackUnlisted(replica *replicaEntry) {
	p.unlisted = slices.DeleteFunc(p.unlisted, func(other *replicaEntry) bool { return other == replica })
	if replica.report.GetHasCopy() && !slices.Contains(p.members, replica) && !slices.Contains(p.formerMembers, replica) {
		p.unlisted = append(p.unlisted, replica)
	}
}

// setReport records what store reports about a partition. A nil report means no copy.
func (m *clusterMap) setReport(store *storeEntry, partitionID uint32, report *protocol.PartitionReport) {
	replica := store.getReplica(partitionID)
	replica.report = report
	if partition := m.getPartition(partitionID); partition != nil {
		partition.summary.isValid = false
		partition.trackUnlisted(replica)
	} else {
		m.trackUnknown(partitionID, replica)
	}
}

// isDrained reports whether no partition lists a store of server.
func (m *clusterMap) isDrained(server *serverEntry) bool {
	return !slices.ContainsFunc(server.stores, m.isListed)
}

// isListed reports whether a partition lists store as a member or a former member.
func (m *clusterMap) isListed(store *storeEntry) bool {
	for id := range store.replicas {
		if partition := m.getPartition(id); partition != nil && slices.Contains(listStores(partition.row), store.id) {
			return true
		}
	}
	return false
}

// isRegistered reports whether a server has registered the store with id, which is therefore not lost.
func (m *clusterMap) isRegistered(id uint64) bool {
	store := m.storesByID[id]
	return store != nil && store.isRegistered()
}

func (s *storeEntry) isActive() bool {
	return getStoreState(s.server.row, s.id) == protocol.ServerState_SERVER_STATE_ACTIVE
}

// clearReports discards what heartbeats said about server.
func (m *clusterMap) clearReports(server *serverEntry) {
	server.contact, server.isSilentSinceRemoval, server.isRemovalForced = nil, false, false
	for _, store := range server.stores {
		store.usage = nil
		for partition := range store.replicas {
			m.setReport(store, partition, nil)
		}
	}
}

// listRoutes returns every route, indexed by partition ID minus 1.
func (m *clusterMap) listRoutes() []*protocol.Route { return slices.Clone(m.routes) }

func (p *partitionEntry) buildRoute() *protocol.Route {
	locateReplica := func(replica *replicaEntry) *protocol.Replica {
		return &protocol.Replica{Store: replica.store.id, Address: replica.store.server.row.Registration.Address}
	}
	route := &protocol.Route{Partition: p.row.Id, Generation: p.row.Generation}
	for _, member := range p.members {
		route.Members = append(route.Members, locateReplica(member))
	}
	for index, former := range p.formerMembers {
		if !isReleased(p.row.FormerMembers[index]) {
			route.FormerMembers = append(route.FormerMembers, locateReplica(former))
		}
	}
	return route
}

// listAssignments returns the assignments of server's stores that changed after sinceVersion.
func (m *clusterMap) listAssignments(server *serverEntry, sinceVersion uint64) []*protocol.PartitionAssignment {
	var assignments []*protocol.PartitionAssignment
	for _, store := range server.stores {
		if store.assignmentVersion <= sinceVersion {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(store.replicas)) {
			if store.replicas[id].version > sinceVersion {
				assignments = append(assignments, m.getPartition(id).buildAssignment(store.id))
			}
		}
	}
	return assignments
}

func (p *partitionEntry) buildAssignment(store uint64) *protocol.PartitionAssignment {
	row := p.row
	assignment := &protocol.PartitionAssignment{Store: store, Partition: row.Id, Generation: row.Generation}
	switch former := findFormerMember(row, store); {
	case isReleased(former):
		assignment.Role, assignment.ReleasedBootId = protocol.PartitionAssignment_RELEASED, former.GetReleasedBootId()
	case former != nil:
		assignment.Role = protocol.PartitionAssignment_FORMER_MEMBER
	case slices.Contains(row.Members, store):
		assignment.Role = protocol.PartitionAssignment_MEMBER
		assignment.SyncRound, assignment.InitialCycle = row.SyncRound, row.InitialCycle
		// The newest member has usually just copied every block, which counts as the CRC check.
		assignment.IsVerifier = store == row.Members[len(row.Members)-1]
		assignment.Peers = p.listPeers(store)
	}
	return assignment
}

func (p *partitionEntry) listPeers(store uint64) []*protocol.PartitionAssignment_Peer {
	var peers []*protocol.PartitionAssignment_Peer
	for index, replica := range slices.Concat(p.members, p.formerMembers) {
		if peer := replica.store; peer.id != store && !isReleased(findFormerMember(p.row, peer.id)) {
			registration := peer.server.row.Registration
			peers = append(peers, &protocol.PartitionAssignment_Peer{
				Store: peer.id, Server: registration.Name, Address: registration.Address, IsMember: index < len(p.members),
			})
		}
	}
	return peers
}
