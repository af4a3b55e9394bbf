package placement

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// storeCallTimeout bounds a call that opens or closes a store.
const storeCallTimeout = 20 * time.Second

// storeRemoval is the state of the calls of protocol.CloseStore to one server.
type storeRemoval struct {
	isRunning bool
	nextTime  time.Duration
	// err is the result of the latest call, which was for the store with id.
	id  uint64
	err error
}

// readStores is readMap once the level has stores' records and the servers have had time to report.
func (s *Service) readStores(ctx context.Context, visit func() error) error {
	if err := s.options.Database.RequireLevel(ctx, feature.Level3, "`cowstore store`"); err != nil {
		return err
	}
	if err := s.WaitForServers(ctx); err != nil {
		return err
	}
	return s.readMap(ctx, func(state.Reader) error { return visit() })
}

func (s *Service) handleListStores(
	ctx context.Context, request *protocol.ListStoresRequest,
) (*protocol.StoreList, error) {
	list := &protocol.StoreList{}
	return list, s.readStores(ctx, func() error {
		if request.Server != "" && s.clusterMap.serversByName[request.Server] == nil {
			return newUnknownServerError(request.Server)
		}
		for _, store := range s.getSummary().stores {
			if request.Server == "" || store.Server == request.Server {
				list.Stores = append(list.Stores, store)
			}
		}
		slices.SortStableFunc(list.Stores, func(a, b *protocol.StoreInfo) int {
			return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.Directory, b.Directory))
		})
		return nil
	})
}

func (s *Service) handleAddStore(
	ctx context.Context, request *protocol.AddStoreRequest,
) (*protocol.StoreLocation, error) {
	var address string
	err := s.readStores(ctx, func() error {
		switch server := s.clusterMap.serversByName[request.Server]; {
		case server == nil:
			return newUnknownServerError(request.Server)
		case !s.detector.isUp(server, s.options.Scheduler.Now()):
			return errcode.Conflict.Errorf("block server %q is down: start it first", request.Server)
		default:
			address = server.row.Registration.Address
			return nil
		}
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	location, err := protocol.OpenStore.Call(ctx, s.options.Caller, address, request)
	if rpc.IsUnanswered(err) {
		// The caller would take the error for one of its connection to this leader.
		return nil, errcode.OutcomeUnknown.Errorf("block server %q has not answered: %s", request.Server, err.Error())
	}
	return location, err
}

func (s *Service) handleSetStoreState(
	ctx context.Context, request *protocol.SetStoreStateRequest,
) (*protocol.Empty, error) {
	command := &placementpb.SetStoreState{}
	err := s.readStores(ctx, func() error {
		stores := s.getSummary().stores
		index := slices.IndexFunc(stores, func(store *protocol.StoreInfo) bool { return store.Id == request.Id })
		if index < 0 {
			return errcode.NotFound.Errorf("no store has id=%016x", request.Id)
		}
		command.Server = stores[index].Server
		command.Record = &placementpb.StoreRecord{Id: request.Id, Directory: stores[index].Directory, State: request.State}
		return nil
	})
	if err != nil {
		return nil, err
	}
	isStopped, err := s.checkDeparture(ctx,
		departure{server: command.Server, store: request.Id, state: request.State, isForced: request.Force})
	if err != nil {
		return nil, err
	}
	defer s.changed.Notify()
	command.IsLost = isStopped
	return setStoreStateCommand.Propose(ctx, s.options.Database, command)
}

// planStoreRemovals returns a call for each running server that has a removed store without partitions.
func (s *Service) planStoreRemovals(now time.Duration) (tasks []func(context.Context)) {
	for _, server := range s.clusterMap.servers {
		removal, address := &server.storeRemoval, server.row.Registration.Address
		if removal.isRunning || now < removal.nextTime || !s.detector.isUp(server, now) {
			continue
		}
		index := slices.IndexFunc(server.row.StoreRecords, func(record *placementpb.StoreRecord) bool {
			store := s.clusterMap.storesByID[record.Id]
			return !isKept(record) && (store == nil || store.server != server || !s.clusterMap.isListed(store))
		})
		if index >= 0 {
			record := server.row.StoreRecords[index]
			removal.isRunning = true
			tasks = append(tasks, func(ctx context.Context) { s.closeStore(ctx, removal, address, record) })
		}
	}
	return tasks
}

func (s *Service) closeStore(
	ctx context.Context, removal *storeRemoval, address string, record *placementpb.StoreRecord,
) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, storeCallTimeout)
	defer cancel()
	_, err := protocol.CloseStore.Call(ctx, s.options.Caller, address,
		&protocol.StoreLocation{Id: record.Id, Directory: record.Directory})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*removal = storeRemoval{nextTime: s.options.Scheduler.Now() + s.detector.getTimeout(), id: record.Id, err: err}
}

// describeStores returns the server's registered stores, in their order, and then its failed ones. It omits a store
// that was removed while the server was down, or that has moved to another.
func (s *Service) describeStores(server *serverEntry, storeCounts map[fileSystemID]int64) []*protocol.StoreInfo {
	row, isUp := server.row, s.detector.isUp(server, s.options.Scheduler.Now())
	var stores []*protocol.StoreInfo
	addStore := func(id uint64, directory string) *protocol.StoreInfo {
		info := &protocol.StoreInfo{
			Id: id, Server: row.Registration.Name, Directory: directory, State: getStoreState(row, id), Up: isUp,
		}
		if removal := server.storeRemoval; removal.id == id && removal.err != nil {
			info.RemovalError = errcode.Convert(removal.err).Message
		}
		stores = append(stores, info)
		return info
	}
	for _, store := range server.stores {
		info := addStore(store.id, cmp.Or(store.usage.GetDirectory(), findStoreRecord(row, store.id).GetDirectory()))
		info.CapacityBytes = store.usage.GetCapacityBytes() / max(1, storeCounts[newFileSystemID(server, store.usage)])
		info.UsedBytes, info.IsOpening = store.usage.GetUsedBytes(), isUp && store.isOpening()
	}
	for _, record := range s.listStoreRecords(server) {
		if s.clusterMap.isRegistered(record.Id) || !isUp && getStoreState(row, record.Id) == removedState {
			continue
		}
		info := addStore(record.Id, record.Directory)
		if info.IsFailed = true; isUp {
			info.Error = server.contact.getStoreError(record.Directory)
		}
	}
	return stores
}

func (c *contact) getStoreError(directory string) string {
	if index := slices.Index(c.failedDirectories, directory); index >= 0 && index < len(c.storeErrors) {
		return c.storeErrors[index]
	}
	return ""
}
