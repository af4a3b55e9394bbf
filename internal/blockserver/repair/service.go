// Package repair is the block server's side of placement and repair. It sends heartbeats, applies the cluster map to
// the stores, and runs sync, repair, scrub and the dropping of released copies (R11 to R13).
//
// One goroutine owns each partition replica and does everything to it in order. The heartbeat loop hands it assignments
// and reads its progress, and never waits for a disk.
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/keepalive"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	defaultBytesPerSecond = 128 << 20
	// maxConcurrentListings bounds the syncs that hold their peers' listings in memory.
	maxConcurrentListings = 4
	// peerTimeout bounds one request to a peer. A change of the peer's liveness cancels the request sooner.
	peerTimeout = 30 * time.Second
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Caller    rpc.Caller
	Catalog   *catalogclient.Client
	Stores    *storeset.Set
	// Name and Address identify the server. Machine, which defaults to Name, and Rack are its failure domains.
	Name, Address, Machine, Rack string
	// BytesPerSecond limits the repair traffic into each store. 0 selects 128 MiB/s.
	BytesPerSecond int64
	// ObserveStoreFailure, if not nil, is called in each heartbeat interval while a store that has failed is open.
	ObserveStoreFailure func()
	// ReplaceStoreID, if not nil, closes a store of Stores and opens it again with a new ID.
	ReplaceStoreID func(block.StoreID)
	// ObserveCollectorAnswer, if not nil, receives each KeepaliveAnswer.IsCollectorCurrent and the time when it expires.
	ObserveCollectorAnswer func(isCurrent bool, deadline time.Duration)
}

// Statistics counts the work of this process.
type Statistics struct {
	// Syncs counts the syncs that added their missing rows, and ListedRows the rows that peers sent for them.
	Syncs, ListedRows int64
	// CopiedBlocks and CopiedBytes count what was received from peers.
	CopiedBlocks, CopiedBytes int64
	// CorruptBlocks counts the damaged blocks that scrubbing found.
	ScrubbedBytes, CorruptBlocks int64
	DroppedReplicas              int64
}

// Service maintains the partition replicas of one block server.
type Service struct {
	options Options
	// stores is replaced by the heartbeat loop, and never modified.
	stores atomic.Pointer[[]*managedStore]
	// heartbeatRequested makes the next heartbeat early.
	heartbeatRequested sched.Signal
	// upDeadline is the time until which the leader counts the server as up. It is nil before the first heartbeat.
	upDeadline     atomic.Pointer[time.Duration]
	listingPermits *sched.Semaphore
	keepalives     *keepalive.Sender
	// keepaliveAnswerTime is when the latest keepalive that the leader has answered was sent, or nil.
	keepaliveAnswerTime atomic.Pointer[time.Duration]
	copyLimit           atomic.Pointer[copyLimit]

	// mutex also guards the shared fields of each store and replica.
	mutex             sync.Mutex
	settings          settings.Settings
	heartbeatInterval time.Duration
	statistics        Statistics
	// contactDeadline is when the leader's last answer stops counting for CheckReadiness.
	contactDeadline time.Duration
	// heartbeatAnswerTime is when the latest response to a heartbeat arrived.
	heartbeatAnswerTime time.Duration
	// lossQueries has the time of the latest IsLossConfirmed of each partition, and lostBlockPartitions the answer.
	lossQueries         map[uint32]time.Duration
	lostBlockPartitions []uint32
	// peerAddresses is replaced and never modified.
	peerAddresses  []string
	relayAddresses []string
}

// managedStore is a store and the state of its maintenance.
type managedStore struct {
	*store.Store
	// startTask runs a goroutine until cancelTasks.
	startTask       func(run func(context.Context))
	cancelTasks     context.CancelFunc
	throttle        *throttle
	fillPermits     *sched.Semaphore
	settingsChanged sched.Signal
	// Only the holder of an unshared turn uses the size and the start of the latest step that copyLimit covers.
	lastCopyBytes int64
	lastCopyTime  time.Duration
	// replicas is written only by the heartbeat loop, under Service.mutex.
	replicas map[block.PartitionID]*replica
	// filledBlockCount is the part of the store's PutBlocks counter that is due to repair.
	filledBlockCount atomic.Int64
	putLatency       latencyAverage
	// isUpdating is true during syncEraAndLevel.
	isUpdating atomic.Bool
	// hasMap is true once the replicas have the targets of a whole cluster map.
	hasMap atomic.Bool
}

func newManagedStore(blockStore *store.Store, options Options) *managedStore {
	d := &managedStore{Store: blockStore, settingsChanged: sched.NewSignal(), replicas: map[block.PartitionID]*replica{}}
	d.fillPermits, d.lastCopyTime = sched.NewSemaphore(options.Scheduler, maxConcurrentFills), options.Scheduler.Now()
	d.throttle = &throttle{
		scheduler: options.Scheduler, bytesPerSecond: cmp.Or(options.BytesPerSecond, defaultBytesPerSecond),
		nextStart: options.Scheduler.Now(), lastEnd: options.Scheduler.Now(),
		countPutBlocks: func() int64 { return d.Statistics().PutBlocks - d.filledBlockCount.Load() },
	}
	return d
}

// NewService returns a Service. Its stores refuse puts until Run has read the cluster map.
func NewService(options Options) *Service {
	options.Machine = cmp.Or(options.Machine, options.Name)
	s := &Service{
		options: options, heartbeatRequested: sched.NewSignal(), lossQueries: map[uint32]time.Duration{},
		listingPermits: sched.NewSemaphore(options.Scheduler, maxConcurrentListings),
		settings:       settings.Default(), heartbeatInterval: initialHeartbeatInterval,
	}
	s.keepalives = keepalive.NewSender(keepalive.Options{
		Scheduler: options.Scheduler, Caller: options.Caller, Directory: options.Catalog,
		Name: options.Name, Rack: options.Rack, ObserveAnswer: s.observeKeepaliveAnswer,
	})
	s.stores.Store(new([]*managedStore))
	s.copyLimit.Store(&copyLimit{replaced: make(chan struct{})})
	return s
}

// RegisterHandlers adds the methods that peers and the leader call to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	rpc.Handle(mux, protocol.ListPartition, s.handleListPartition)
	rpc.HandleWithPayload(mux, protocol.CopyBlocks, s.handleCopyBlocks)
	s.keepalives.RegisterHandlers(mux)
}

// Run returns once ctx has ended and none of the service's goroutines uses a store any more.
func (s *Service) Run(ctx context.Context) {
	tasks := sched.NewGroup(s.options.Scheduler, 0)
	tasks.Go(func() error {
		for sched.Sleep(ctx, s.options.Scheduler, store.StallCheckInterval) == nil {
			for _, localStore := range s.listStores() {
				localStore.CheckForStall()
			}
		}
		return nil
	})
	tasks.Go(func() error {
		s.keepalives.Run(ctx)
		return nil
	})
	newHeartbeatLoop(s, tasks).run(ctx)
	_ = tasks.Wait() // No task returns an error.
}

// RequestMapUpdate makes the server read the cluster map soon. It does not block.
func (s *Service) RequestMapUpdate() { s.heartbeatRequested.Notify() }

// RequestRepair starts the repair of a replica in which a read has found a damaged block. It does not block.
func (s *Service) RequestRepair(storeID block.StoreID, partition block.PartitionID) {
	localStore, err := s.findStore(uint64(storeID))
	if err != nil {
		return
	}
	if replica := s.findReplica(localStore, partition); replica != nil {
		replica.wakeup.Notify()
	}
}

// Statistics returns the service's counters.
func (s *Service) Statistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics
}

func (s *Service) updateStatistics(update func(*Statistics)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.statistics)
}

func (s *Service) getSettings() (current settings.Settings, heartbeatInterval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.settings, s.heartbeatInterval
}

func (s *Service) listStores() []*managedStore { return *s.stores.Load() }

func (s *Service) findStore(storeID uint64) (*managedStore, error) {
	for _, localStore := range s.listStores() {
		if localStore.ID() == block.StoreID(storeID) {
			return localStore, nil
		}
	}
	return nil, errcode.StaleRoute.Errorf("block server %q has no store %016x", s.options.Name, storeID)
}

// findReplica returns nil if the store has had neither a copy nor an assignment of the partition.
func (s *Service) findReplica(localStore *managedStore, partition block.PartitionID) *replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return localStore.replicas[partition]
}
