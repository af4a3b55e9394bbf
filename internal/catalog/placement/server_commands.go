package placement

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxMoveCount bounds placementpb.Store.Moves.
const maxMoveCount = 8

var (
	registerServerCommand = state.NewCommand[placementpb.RegisterServer, protocol.Empty](96, "RegisterServer")
	setServerStateCommand = state.NewIdempotentCommand[protocol.SetServerStateRequest, protocol.Empty](
		97, "SetServerState")
	recordDowntimeCommand = state.NewCommand[placementpb.RecordDowntime, protocol.Empty](98, "RecordDowntime")
)

func applyRegisterServer(tx *state.Tx, command *placementpb.RegisterServer) (*protocol.Empty, error) {
	registration := command.Registration
	old := getServer(tx, registration.Name)
	if old.GetVersion() != command.ExpectedVersion {
		return nil, errcode.Unavailable.Errorf("block server %q has version=%d, expected %d",
			registration.Name, old.GetVersion(), command.ExpectedVersion)
	}
	for _, store := range old.GetRegistration().GetStores() {
		if !slices.ContainsFunc(registration.Stores, matchStore(store.Id)) {
			declareStoreLost(tx, old, store)
		}
	}
	hasNewAddress := old.GetRegistration().GetAddress() != registration.Address
	for _, store := range registration.Stores {
		row := storeTable.Get(tx, state.NewKey(store.Id))
		if row != nil && row.Server != registration.Name {
			detachStore(tx, row.Server, store.Id)
		}
		if hasNewAddress || row.GetBootId() != store.BootId || row.GetServer() != registration.Name {
			recordStoreBoot(tx, row, registration.Name, store)
		}
	}
	putServer(tx, &placementpb.Server{
		Version: old.GetVersion(), Registration: registration, State: old.GetState(), StoreRecords: old.GetStoreRecords(),
	})
	return &protocol.Empty{}, nil
}

func matchStore(id uint64) func(*protocol.ServerRegistration_Store) bool {
	return func(store *protocol.ServerRegistration_Store) bool { return store.Id == id }
}

// detachStore takes a store that was moved to another server off its old one. The store keeps its partitions.
func detachStore(tx *state.Tx, serverName string, store uint64) {
	server := getServer(tx, serverName)
	server.Registration.Stores = slices.DeleteFunc(server.Registration.Stores, matchStore(store))
	putServer(tx, server)
}

// recordStoreBoot voids every listing and release of the store's earlier boots, because it may have an old disk (R13).
// old is nil for a store that is new or was lost.
func recordStoreBoot(
	tx *state.Tx, old *placementpb.Store, serverName string, store *protocol.ServerRegistration_Store,
) {
	moves := old.GetMoves()
	if old != nil && old.Server != serverName && state.GetLevel(tx) >= feature.Level3 {
		moves = append(moves[max(len(moves)+1-maxMoveCount, 0):],
			&placementpb.Store_Move{OldBootId: old.BootId, NewBootId: store.BootId})
	}
	storeTable.Put(tx, state.NewKey(store.Id), &placementpb.Store{Server: serverName, BootId: store.BootId, Moves: moves})
	updateStorePartitions(tx, store.Id, func(partition *placementpb.Partition) {
		if former := findFormerMember(partition, store.Id); former != nil {
			former.ReleasedBootId = nil
		}
		startSyncRound(partition)
	})
}

// declareStoreLost takes the store off every list, and notes those in its record. The caller writes server. If the
// store returns, its copies register as former members.
func declareStoreLost(tx *state.Tx, server *placementpb.Server, registered *protocol.ServerRegistration_Store) {
	store, record := registered.Id, findStoreRecord(server, registered.Id)
	if record != nil && !hasListedCopies(record, registered.BootId) {
		record.ListedBootId, record.LostPartitions = 0, nil
	}
	storeTable.Delete(tx, state.NewKey(store))
	updateStorePartitions(tx, store, func(partition *placementpb.Partition) {
		if record.GetListedBootId() != 0 {
			record.LostPartitions = append(record.LostPartitions, partition.Id)
		}
		if slices.Contains(partition.Members, store) {
			partition.Generation++
		}
		removeStore(partition, store)
		startSyncRound(partition)
	})
}

func applySetServerState(tx *state.Tx, command *protocol.SetServerStateRequest) (*protocol.Empty, error) {
	if err := validateServerState(command.State); err != nil {
		return nil, err
	}
	server := getServer(tx, command.Name)
	if server == nil {
		return nil, newUnknownServerError(command.Name)
	}
	if isActive(server) && command.State != protocol.ServerState_SERVER_STATE_ACTIVE {
		if err := checkRemainingMachines(tx, command.Name); err != nil {
			return nil, err
		}
	}
	server.State = command.State
	putServer(tx, server)
	return &protocol.Empty{}, nil
}

func isActive(server *placementpb.Server) bool {
	return server.State == protocol.ServerState_SERVER_STATE_ACTIVE
}

func validateServerState(serverState protocol.ServerState) error {
	if _, isKnown := protocol.ServerState_name[int32(serverState)]; !isKnown {
		return errcode.InvalidArgument.Errorf("server state %d is unknown", serverState)
	}
	return nil
}

func newUnknownServerError(name string) error {
	return errcode.NotFound.Errorf("no block server is named %q: `cowstore server ls` lists them", name)
}

// checkRemainingMachines requires three machines with an active store on another server than excludedServer.
func checkRemainingMachines(reader state.Reader, excludedServer string) error {
	machines := map[string]bool{}
	for _, server := range serverTable.Scan(reader, nil, nil) {
		if server.Registration.Name != excludedServer && countActiveStores(server) > 0 {
			machines[server.Registration.Machine] = true
		}
	}
	if len(machines) < block.ReplicaCount {
		return errcode.Conflict.Errorf("without %q, %d machines would remain for %d copies: add a block server first",
			excludedServer, len(machines), block.ReplicaCount)
	}
	return nil
}

func applyRecordDowntime(tx *state.Tx, command *placementpb.RecordDowntime) (*protocol.Empty, error) {
	server := getServer(tx, command.Server)
	if server == nil {
		return nil, errcode.NotFound.Errorf("no block server is named %q", command.Server)
	}
	server.Downtime = command.Downtime
	putServer(tx, server)
	return &protocol.Empty{}, nil
}
