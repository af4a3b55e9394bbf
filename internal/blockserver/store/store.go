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
	"log/slog"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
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

// IsOwnFile reports whether name is one that only a store's directory has, from the first step of its creation on.
func IsOwnFile(name string) bool { return name == identityFileName || name == segmentDirectoryName }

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
	// OnClaim, if not nil, is called once the directory is locked, before the recovery of the index, which can take hours.
	OnClaim func(id block.StoreID, bootID uint64)
}

func (o Options) getPath(name string) string { return o.FS.PathJoin(o.Directory, name) }

// Store is an open block store. It is safe for concurrent use. Each part uses only the parts above it.
//
// The order of locks is disk.lifetime, reclaimer.mutex, replicaMaintainer.maintenanceLock, tables.mutex.
type Store struct {
	*disk
	*tables
	*revisionTracker
	*blockReader
	*writeLog
	*replicaMaintainer
	*reclaimer
}

func newStore(d *disk) *Store {
	t := newTables(d)
	revision, reader := &revisionTracker{tables: t}, newBlockReader(d, t)
	log := &writeLog{disk: d, tables: t, revision: revision, reader: reader}
	return &Store{
		disk: d, tables: t, revisionTracker: revision, blockReader: reader, writeLog: log,
		replicaMaintainer: &replicaMaintainer{
			disk: d, tables: t, revision: revision, maintenanceLock: sched.NewSemaphore(d.options.Scheduler, 1),
		},
		reclaimer: &reclaimer{
			disk: d, tables: t, reader: reader, log: log, salvager: salvager{disk: d, tables: t, log: log},
		},
	}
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
	s := newStore(newDisk(options))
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
	if s.options.OnClaim != nil {
		s.options.OnClaim(s.ID(), s.BootID())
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
		err = errors.Join(s.sealSegments(), s.storeRevision())
	}
	if errors.Is(err, errcode.NoSpace) {
		// The next Open replays what the flush would have stored.
		err = nil
	}
	return errors.Join(err, s.releaseResources())
}

func (s *Store) releaseResources() error {
	var errs []error
	s.files.Close()
	errs = append(errs, s.closeSegments())
	if s.index != nil {
		errs = append(errs, s.index.Close())
	}
	if s.directoryLock != nil {
		errs = append(errs, s.directoryLock.Close())
	}
	return errors.Join(errs...)
}
