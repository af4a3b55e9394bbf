// Package index keeps a store's block rows and its bookkeeping in Pebble. docs/internals/formats/store.md gives the
// layout.
//
// Pebble's write-ahead log is off, because the segments are the log. After a crash the index therefore holds a prefix
// of the committed batches that includes every batch committed before the last Flush.
package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/pebblelog"
)

// EstimatedRowSize is the disk space to allow for each row, obsolete versions included.
const EstimatedRowSize = 96

const (
	// corruptionMarker is the file that makes Open refuse an index in which an earlier process found damage.
	corruptionMarker = "CORRUPT"
	memTableSize     = 4 << 20
	// tableSize keeps the loading of a table as short as the read of one block.
	tableSize = 4 << 20
	// Every flush spans all partitions, so its compaction rewrites the whole base level. With Pebble's defaults, that took
	// 1.3 s of a hard disk for each flush of a full store.
	baseLevelSize, flushesPerCompaction = 1 << 20, 4
	// The row cache gets 1/rowCacheDivisor of the cache size, and Pebble the rest.
	rowCacheDivisor = 4
	// compactionSlack is the size below which the index is never compacted only to save space.
	compactionSlack = 2 << 20
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// CacheSize is the memory for caching the index.
	CacheSize int64
	// ResidentSize is the memory for whole table files.
	ResidentSize int64
	// ReleaseSpace is called when the file system is full. It reports whether to retry the write.
	ReleaseSpace func() bool
}

// Index is an open index. It is safe for concurrent use.
type Index struct {
	db    *pebble.DB
	guard *guardedFS
	cache *rowCache
}

// Open opens or creates an index. It returns errcode.Corrupt if the index must be deleted and rebuilt.
func Open(options Options) (*Index, error) {
	if _, err := options.FS.Stat(options.FS.PathJoin(options.Directory, corruptionMarker)); err == nil {
		return nil, errcode.Corrupt.Errorf("index %s was found damaged while in use", options.Directory)
	}
	options.FS = newResidentFS(options.FS, options.ResidentSize)
	rowCacheSize := options.CacheSize / rowCacheDivisor
	x := &Index{guard: newGuardedFS(options), cache: newRowCache(rowCacheSize)}
	err := verifyManifest(options.FS, options.Directory)
	if err == nil {
		x.db, err = pebble.Open(options.Directory, x.buildPebbleOptions(options.CacheSize-rowCacheSize))
	}
	if failure := x.Err(); failure != nil {
		if err == nil {
			x.db.Close()
		}
		err = failure
	}
	if err == nil {
		return x, nil
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return nil, fmt.Errorf("open index %s: %w", options.Directory, err)
	}
	return nil, errcode.Corrupt.Errorf("open index %s: %w", options.Directory, err)
}

func (x *Index) buildPebbleOptions(cacheSize int64) *pebble.Options {
	options := &pebble.Options{
		FS:                    x.guard,
		Logger:                pebblelog.New(x.guard.options.Logger),
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		DisableWAL:            true,
		CacheSize:             cacheSize,
		MemTableSize:          memTableSize,
		MaxManifestFileSize:   256 << 10,
		LBaseMaxBytes:         baseLevelSize,
		L0CompactionThreshold: 2 * flushesPerCompaction,
		// A write stall would never end on a failed or full disk. The store's periodic flushes are the backpressure.
		MemTableStopWritesThreshold: math.MaxInt16,
		L0StopWritesThreshold:       math.MaxInt16,
		EventListener: &pebble.EventListener{
			// Pebble repeats a background error at every retry, and a flush returns the same error to its caller.
			BackgroundError: func(err error) { x.guard.options.Logger.Debug("index background error", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = x.reportCorruption(info.Details) },
		},
	}
	// The default read-ahead opens a table a second time, which would load a second copy.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = tableSize
	}
	options.Experimental.FileCacheShards = 1
	// The default scheduler wakes ten times a second to notice a higher limit on concurrent compactions. With a fixed
	// limit, each compaction that ends starts the next.
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Rows consist mostly of checksums, which do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

// Err returns the first failure. After it, the index changes nothing on disk.
func (x *Index) Err() error { return x.guard.getFailure() }

// Fail records err as a failure, and returns the first one.
func (x *Index) Fail(err error) error { return x.guard.fail(err) }

func (x *Index) reportCorruption(cause error) error {
	fileSystem := x.guard.FS
	// If the marker is lost, the next process finds the damage again.
	path := fileSystem.PathJoin(x.guard.options.Directory, corruptionMarker)
	if marker, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		marker.Close()
	}
	return x.Fail(errcode.Corrupt.Errorf("the index is damaged, and a restart will rebuild it: %w", cause))
}

// StartFlush starts to make the committed batches durable, and returns a function that waits for the outcome.
// A lack of space or descriptors is not a failure of the index.
func (x *Index) StartFlush() (wait func() error) {
	writeErrors := x.guard.watchWriteErrors()
	flushed, err := x.db.AsyncFlush()
	return func() error {
		if err != nil {
			return x.Fail(err)
		}
		select {
		case <-flushed:
			if err := x.guard.applyDeferredChanges(); err != nil {
				return classifyShortage(err)
			}
			return x.Err()
		case <-writeErrors.Done():
			return context.Cause(writeErrors)
		}
	}
}

// Shrink compacts the index if it is much larger than rowCount rows need. The caller has flushed its deletions.
func (x *Index) Shrink(rowCount int64) error {
	if int64(x.db.Metrics().Table.Local.LiveSize) <= 2*rowCount*EstimatedRowSize+compactionSlack {
		return nil
	}
	return x.db.Compact(x.guard.watchWriteErrors(), []byte{0}, []byte{math.MaxUint8}, false)
}

// Close closes the index without flushing it.
func (x *Index) Close() error {
	x.guard.isClosing.Store(true)
	if err := x.guard.applyDeferredChanges(); err != nil {
		_ = x.Fail(err) // This discards them.
	}
	return x.db.Close()
}

// HasWaitedForDescriptor reports whether a read has waited for a file descriptor since the previous call.
func (x *Index) HasWaitedForDescriptor() bool { return x.guard.hasWaitedForDescriptor.Swap(false) }
