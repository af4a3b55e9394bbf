package placement

import (
	"cmp"
	"hash/fnv"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	recordStoresCommand  = state.NewCommand[placementpb.RecordStores, protocol.Empty](101, "RecordStores")
	setStoreStateCommand = state.NewIdempotentCommand[placementpb.SetStoreState, protocol.Empty](102, "SetStoreState")
)

// findStoreRecord returns nil if server has no record of the store.
func findStoreRecord(server *placementpb.Server, id uint64) *placementpb.StoreRecord {
	for _, record := range server.StoreRecords {
		if record.Id == id {
			return record
		}
	}
	return nil
}

// getStoreState returns the operator's decision for the store or, without one, for its server.
func getStoreState(server *placementpb.Server, id uint64) protocol.ServerState {
	return cmp.Or(findStoreRecord(server, id).GetState(), server.State)
}

// countActiveStores counts the registered stores of server that may receive partitions.
func countActiveStores(server *placementpb.Server) (count int) {
	for _, store := range server.Registration.Stores {
		incrementIf(&count, getStoreState(server, store.Id) == protocol.ServerState_SERVER_STATE_ACTIVE)
	}
	return count
}

func applyRecordStores(tx *state.Tx, command *placementpb.RecordStores) (*protocol.Empty, error) {
	for _, update := range command.Servers {
		server := getServer(tx, update.Name)
		if server == nil {
			return nil, newUnknownServerError(update.Name)
		}
		for _, record := range update.Records {
			old := findStoreRecord(server, record.Id)
			if record.State = old.GetState(); isLost(tx, record.Id) {
				record.ListedBootId, record.LostPartitions = old.GetListedBootId(), old.GetLostPartitions()
			} else {
				record.LostPartitions = nil
			}
		}
		server.StoreRecords = update.Records
		putServer(tx, server)
	}
	return &protocol.Empty{}, nil
}

func applySetStoreState(tx *state.Tx, command *placementpb.SetStoreState) (*protocol.Empty, error) {
	record, server := command.Record, getServer(tx, command.Server)
	if server == nil {
		return nil, newUnknownServerError(command.Server)
	}
	if err := validateServerState(record.State); err != nil {
		return nil, err
	}
	wasActive := countActiveStores(server) > 0
	if existing := findStoreRecord(server, record.Id); existing != nil {
		existing.State = record.State
	} else {
		server.StoreRecords = append(server.StoreRecords, record)
	}
	if record.State == protocol.ServerState_SERVER_STATE_REMOVED && !slices.ContainsFunc(server.StoreRecords, isKept) {
		return nil, errcode.Conflict.Errorf("store %016x is the last one of block server %q: add another first, or "+
			"use `cowstore server remove`", record.Id, command.Server)
	}
	if wasActive && countActiveStores(server) == 0 {
		if err := checkRemainingMachines(tx, command.Server); err != nil {
			return nil, err
		}
	}
	if index := slices.IndexFunc(server.Registration.Stores, matchStore(record.Id)); command.IsLost && index >= 0 {
		declareStoreLost(tx, server, server.Registration.Stores[index])
		server.Registration.Stores = slices.Delete(server.Registration.Stores, index, index+1)
	}
	putServer(tx, server)
	return &protocol.Empty{}, nil
}

func isKept(record *placementpb.StoreRecord) bool {
	return record.State != protocol.ServerState_SERVER_STATE_REMOVED
}

// listStoreRecords returns what the server's row should have, by its latest heartbeat if it is up.
func (s *Service) listStoreRecords(server *serverEntry) (records []*placementpb.StoreRecord) {
	row := server.row
	if !s.detector.isUp(server, s.options.Scheduler.Now()) || !proto.Equal(server.contact.registration, row.Registration) {
		return row.StoreRecords
	}
	addRecord := func(id uint64, directory string) *placementpb.StoreRecord {
		old := findStoreRecord(row, id)
		records = append(records, &placementpb.StoreRecord{
			Id: id, Directory: directory,
			State: old.GetState(), ListedBootId: old.GetListedBootId(), LostPartitions: old.GetLostPartitions(),
		})
		return records[len(records)-1]
	}
	for _, store := range server.stores {
		record, bootID := addRecord(store.id, store.usage.GetDirectory()), store.getBootID()
		if !hasListedCopies(record, bootID) && !s.clusterMap.mayHaveUnlistedCopies(store) {
			record.ListedBootId = bootID
		}
	}
	for _, directory := range server.contact.failedDirectories {
		addRecord(s.chooseFailedStoreID(row, directory), directory)
	}
	return records
}

// chooseFailedStoreID returns the ID that the store in directory had. It derives one from the path if that is unknown
// or belongs to a working store, as after a disk has moved.
func (s *Service) chooseFailedStoreID(server *placementpb.Server, directory string) uint64 {
	for _, record := range server.StoreRecords {
		if record.Directory == directory && !s.clusterMap.isRegistered(record.Id) {
			return record.Id
		}
	}
	hash := fnv.New64a()
	hash.Write([]byte(server.Registration.Name + "\x00" + directory))
	return hash.Sum64()
}

// planStoreRecords brings the rows up to date, so that the stores of a server that is down can be named.
func (s *Service) planStoreRecords(reader state.Reader) (proposals []proposal) {
	if state.GetLevel(reader) < feature.Level3 {
		return nil
	}
	isEqual := func(a, b *placementpb.StoreRecord) bool {
		return a.Id == b.Id && a.Directory == b.Directory && a.ListedBootId == b.ListedBootId
	}
	var updates []*placementpb.RecordStores_Server
	for _, server := range s.clusterMap.servers {
		if records := s.listStoreRecords(server); !slices.EqualFunc(records, server.row.StoreRecords, isEqual) {
			updates = append(updates, &placementpb.RecordStores_Server{Name: server.row.Registration.Name, Records: records})
		}
	}
	for batch := range slices.Chunk(updates, maxBatchSize) {
		proposals = append(proposals, newProposal(recordStoresCommand, &placementpb.RecordStores{Servers: batch}))
	}
	return proposals
}
