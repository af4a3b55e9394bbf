// Package store keeps the block replicas of one disk.
//
// Blocks are records in append-only segment files, and an index maps each key to its record. The segments are the
// write-ahead log: a put is durable once its record is, and recovery replays the records that the index had not
// flushed. Two orderings keep that safe:
//
//   - A record is durable before a row references it.
//   - A row's removal is durable before its record is deallocated.
//
// The store has no timers and makes no network calls. Its caller drives sweeps, reclamation and scrubbing.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// The entries of a store's directory.
const (
	identityFileName     = "STORE"
	lockFileName         = "LOCK"
	ballastFileName      = "BALLAST"
	indexDirectoryName   = "index"
	segmentDirectoryName = "segments"
)

const (
	// defaultCacheSize holds the index of a full 16 TiB disk of 4 MiB blocks. A smaller index takes only its own size.
	defaultCacheSize  = 312 << 20
	baseHeapCacheSize = 32 << 20
)

// GetHeapCacheSize returns the part of Options.CacheSize that caches rows, index blocks and tree nodes. The rest holds
// the index's files, outside the Go heap.
func GetHeapCacheSize(cacheSize int64) int64 {
	cacheSize = cmp.Or(cacheSize, defaultCacheSize)
	return max(min(cacheSize, baseHeapCacheSize), cacheSize/10)
}

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	ClusterID string
	// Capacity limits the allocated bytes. 0 means the size of the file system.
	Capacity int64
	// CacheSize is the memory for the index and tree nodes. 0 selects a default. The kernel caches data blocks.
	CacheSize int64
	// Random draws the store ID and the boot ID.
	Random rand.Source
	// Scheduler and Logger may be nil.
	Scheduler sched.Scheduler
	Logger    *slog.Logger
}

func (o Options) getPath(name string) string { return o.FS.PathJoin(o.Directory, name) }

// Store is an open block store. It is safe for concurrent use. Its locks are declared in the order of acquisition.
type Store struct {
	options       Options
	identity      identity
	raisedLevel   atomic.Uint32
	bootID        uint64
	limits        limits
	directoryLock io.Closer
	index         *index.Index
	files         *segment.Directory
	queue         *diskqueue.Queue
	nodes         nodeCache
	ballast       ballast
	counters      counters

	smallBlockLength atomic.Int64
	// durableEra is the era of the highest revision that is known to be durable.
	durableEra atomic.Uint64

	lookups, reads, writes, flushes stallDetector

	// lifetime is held for reading by every operation, so that Close waits for them.
	lifetime sync.RWMutex
	isClosed bool

	reclaimer reclaimer
	// maintenanceLock serializes the operations that create, sweep, extend or drop a whole replica.
	maintenanceLock *sched.Semaphore

	log writeLog

	// mutex guards the fields below and orders all writes to the index. It is never held during a write to the disk.
	mutex       sync.Mutex
	header      index.Header
	roles       map[block.PartitionID]role
	replicas    map[block.PartitionID]*replica
	sweepStates map[block.Digest]*sharedSweepState
	segments    map[segment.ID]*segmentState
	// quarantined holds sorted extents that are neither used nor dead. See salvager.
	quarantined map[segment.ID][]segment.Extent
	// isRebuilding keeps the header out of an index that is still incomplete.
	isRebuilding    bool
	lastIncarnation uint64
	totals          totals
	rowCaches       map[*rowCache]struct{}
	// scan is the maintenance scan in progress, if any.
	scan *partitionScan
	// reclaimQueue holds the segments that have new dead extents.
	reclaimQueue []*segmentState
	// maintenanceEdit numbers the edit that maintainIndex must make durable: the latest that deleted a row or whose flush
	// failed. It is 0 if there was none since the last maintainIndex.
	maintenanceEdit uint64
	// editCount numbers the committed edits, and those up to durableEditCount are durable.
	editCount, durableEditCount uint64
	// lastSuspectEdit numbers the latest edit in which a read marked or unmarked a suspect.
	lastSuspectEdit uint64
	// suspectCount is also read without the mutex.
	suspectCount atomic.Int64
}

// Open opens the store in options.Directory and recovers it from any crash. It formats a directory that holds no store.
// It changes nothing in a store that is in use, belongs to another cluster or has an unknown format version.
func Open(options Options) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.Logger = options.Logger.With("directory", options.Directory)
	options.Scheduler = cmp.Or(options.Scheduler, sched.System)
	options.CacheSize = cmp.Or(options.CacheSize, defaultCacheSize)
	nodeCacheSize := GetHeapCacheSize(options.CacheSize) / nodeCacheDivisor
	s := &Store{
		options:         options,
		bootID:          drawNonZero(options.Random),
		files:           segment.NewDirectory(options.FS, options.getPath(segmentDirectoryName)),
		nodes:           nodeCache{entries: lru.New[index.Row, []byte](nodeCacheSize, nil)},
		queue:           diskqueue.New(options.Scheduler),
		maintenanceLock: sched.NewSemaphore(options.Scheduler, 1),
		rowCaches:       map[*rowCache]struct{}{},
		roles:           map[block.PartitionID]role{},
		replicas:        map[block.PartitionID]*replica{},
		sweepStates:     map[block.Digest]*sharedSweepState{},
		segments:        map[segment.ID]*segmentState{},
	}
	s.lastIncarnation, s.log.store, s.reclaimer.store, s.reclaimer.salvager.store = s.bootID, s, s, s
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, errors.Join(err, s.releaseResources()))
	}
	return s, nil
}

func (s *Store) open() (err error) {
	if s.options.Capacity < 0 {
		return errcode.InvalidArgument.Errorf("capacity=%d is negative", s.options.Capacity)
	}
	if err := s.claimDirectory(); err != nil {
		return err
	}
	if s.limits, err = computeLimits(s.options); err != nil {
		return err
	}
	s.ballast = ballast{fs: s.options.FS, path: s.options.getPath(ballastFileName), size: s.limits.slack}
	if err := (recovery{s}).recoverIndex(); err != nil {
		return err
	}
	s.restoreBallast()
	return nil
}

func drawNonZero(random rand.Source) uint64 { return max(random.Uint64(), 1) }

// GetDirectory returns Options.FS and Options.Directory. The store ignores entries there that are not its own.
func (s *Store) GetDirectory() (vfs.FS, string) { return s.options.FS, s.options.Directory }

// GetQueue returns the scheduler of the store's disk.
func (s *Store) GetQueue() *diskqueue.Queue { return s.queue }

// Close waits for the operations in progress, flushes the index unless the store is offline,
// and releases the directory.
func (s *Store) Close() error {
	s.lifetime.Lock()
	defer s.lifetime.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	var err error
	if s.index.Err() == nil {
		err = errors.Join(s.log.sealSegments(), s.storeRevision())
	}
	return errors.Join(err, s.releaseResources())
}

func (s *Store) releaseResources() error {
	var errs []error
	s.files.Close()
	errs = append(errs, s.log.close())
	if s.index != nil {
		errs = append(errs, s.index.Close())
	}
	if s.directoryLock != nil {
		errs = append(errs, s.directoryLock.Close())
	}
	return errors.Join(errs...)
}

// ID returns the random ID that the store got when it was formatted.
func (s *Store) ID() block.StoreID { return s.identity.store }

// BootID returns a random number that differs for each Open.
func (s *Store) BootID() uint64 { return s.bootID }

// Err returns an errcode.Unavailable error if the store is closed, or offline after a failure of its disk.
func (s *Store) Err() error {
	return s.runOperation(func() error { return nil })
}

// runOperation runs the body of an exported method, unless the store is closed or offline. Calls must not be nested.
func (s *Store) runOperation(operation func() error) error {
	s.lifetime.RLock()
	defer s.lifetime.RUnlock()
	if s.isClosed {
		return errcode.Unavailable.Errorf("store %s is closed", s.options.Directory)
	}
	if s.index.Err() == nil {
		if err := operation(); err == nil || s.index.Err() == nil {
			return err
		}
	}
	return errcode.Unavailable.Errorf("store %s is offline: %s", s.options.Directory, s.index.Err().Error())
}
