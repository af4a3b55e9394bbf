// Package state is the replicated key-value state machine under the catalog: typed tables in Pebble, changed only by
// deterministic commands from the log.
//
// Commands write to a buffer in memory, which goes to Pebble in the background once it is full.
// Pebble runs without its write-ahead log, because the consensus log is one. Each buffer stores the applied index with
// the rows that it changed, so after a crash the state is that of some earlier index. A storage failure panics: a
// replica that cannot apply an entry must stop rather than diverge.
package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/pebblelog"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// headerKey holds the format version, the applied index and the consensus metadata. No table has prefix 0.
// The format version is the feature level. It covers the tables, the commands and the snapshot stream.
const headerKey = "\x00"

const (
	lastLevel = len(pebble.Options{}.Levels) - 1
	// A file's size doubles with each level, from minFileSize to maxFileSize. Each takes a descriptor for point reads.
	minFileSize = 8 << 20
	maxFileSize = 32 << 20
)

// Options configure a Machine.
type Options struct {
	FS        vfs.FS
	Directory string
	// Logger may be nil.
	Logger *slog.Logger
	// CacheSize determines the sizes of the caches and the write buffers. 0 selects baseCacheSize.
	CacheSize int64
}

func (o Options) computeBufferSize() int {
	return int(min(max(min(o.CacheSize, baseCacheSize)/8, o.CacheSize/16), maxBufferSize))
}

// Machine is one replica's copy of the state.
type Machine struct {
	db         *pebble.DB
	storage    *storage
	dbOptions  *pebble.Options
	directory  string
	handlers   map[uint8]func(*Tx, []byte) result
	prefetcher *prefetcher
	// flushErrors receives the error of a failed flush, which Pebble itself only retries.
	flushErrors chan error
	// tx is reused by every Apply.
	tx          Tx
	singletons  singletonCache
	staging     staging
	stagedFiles []string
	checkpoint  atomic.Pointer[Checkpoint]
	damage      sched.Signal
	isSuspended atomic.Bool
	storedSize  atomic.Int64
	// isAppliedElsewhere is nil until SetPanicCheck is called.
	isAppliedElsewhere func(index uint64) bool
	// guard is nil until SetGuard is called.
	guard func(tx *Tx, request, response any) error

	// copyMutex orders the changes of copyIndex and of its file.
	copyMutex sync.Mutex
	copyIndex atomic.Uint64
	// installationCount counts the calls of InstallSnapshot that may have changed the state.
	installationCount atomic.Uint64
}

// Open opens or creates the state in options.Directory.
func Open(options Options) (*Machine, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.CacheSize == 0 {
		options.CacheSize = baseCacheSize
	}
	dbOptions := newPebbleOptions(options)
	fileNames, err := options.FS.List(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open catalog state: %w", err)
	}
	// A new database would delete the tables as obsolete.
	dbOptions.ErrorIfNotExists = slices.ContainsFunc(fileNames, isTableFile)
	flushErrors := make(chan error, 1)
	dbOptions.AddEventListener(pebble.EventListener{FlushEnd: func(info pebble.FlushInfo) {
		// A flush without output also has an error, which is not an errno.
		if _, isIOError := errors.AsType[syscall.Errno](info.Err); isIOError {
			select {
			case flushErrors <- info.Err:
			default:
			}
		}
	}})
	compacted := sched.NewSignal()
	dbOptions.AddEventListener(pebble.EventListener{CompactionEnd: func(pebble.CompactionInfo) { compacted.Notify() }})
	db, err := pebble.Open(options.Directory, dbOptions)
	if errors.Is(err, syscall.EAGAIN) {
		err = errcode.Conflict.Errorf("the directory is in use by another process")
	}
	if err != nil {
		return nil, fmt.Errorf("open catalog state in %s: %w", options.Directory, err)
	}
	if version := readFormatVersion(db); !feature.Level(version).IsSupported() {
		return nil, errors.Join(newVersionError("catalog state in "+options.Directory, version), db.Close())
	}
	machine := &Machine{
		db:          db,
		dbOptions:   dbOptions,
		directory:   options.Directory,
		handlers:    map[uint8]func(*Tx, []byte) result{},
		tx:          Tx{references: map[byte]referenceCounts{}},
		flushErrors: flushErrors,
		damage:      sched.NewSignal(),
		prefetcher:  startPrefetcher(),
	}
	machine.storage = &storage{
		db: db, dbOptions: dbOptions, directory: options.Directory, bufferSize: options.computeBufferSize(),
		cacheSize: int(options.CacheSize / 2),
	}
	machine.storage.start(compacted)
	if slices.Contains(fileNames, copyFileName) {
		machine.updateCopyIndex()
	}
	machine.discardEvents()
	raiseLevelCommand.Register(machine, applyRaiseLevel)
	resolveAssignmentCommand.Register(machine, applyResolveAssignment)
	machine.registerBatchCommand()
	machine.adjustPrefetch()
	return machine, nil
}

func readFormatVersion(db *pebble.DB) byte {
	for _, header := range scanValues(db, []byte(headerKey), []byte{1}) {
		return header[0]
	}
	return byte(feature.Level1)
}

func newPebbleOptions(options Options) *pebble.Options {
	dbOptions := &pebble.Options{
		FS:                 tableCheckingFS{options.FS},
		Logger:             pebblelog.New(options.Logger),
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		DisableWAL:         true,
		// Only scans use the block cache.
		CacheSize: min(options.CacheSize, baseCacheSize),
		// A full write buffer exceeds the memtable, so Pebble flushes it as it is, without building a skip list.
		MemTableSize:                uint64(min(options.CacheSize, baseCacheSize) / 64),
		MemTableStopWritesThreshold: 32,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(3, runtime.GOMAXPROCS(0)/4) },
		// The base level holds several write buffers, which saves a large state one level.
		LBaseMaxBytes: 4 * int64(options.computeBufferSize()),
	}
	dbOptions.Levels[0].FilterPolicy = filterPolicy
	// Most reads that reach the last level find their row, and its filters would take the most memory.
	dbOptions.Levels[lastLevel].FilterPolicy = pebble.NoFilterPolicy
	for level := range dbOptions.TargetFileSizes {
		dbOptions.TargetFileSizes[level] = min(int64(minFileSize)<<level, maxFileSize)
	}
	// A flushable ingestion is recorded only in the write-ahead log, so it would not be durable.
	dbOptions.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A file has the rows of one table, so that compactions do not rewrite a table that only grows at its end.
	dbOptions.Experimental.SpanPolicyFunc = func(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
		if len(startKey) > 0 {
			endKey = Key(startKey[:1]).findPrefixEnd()
		}
		return policy, endKey, nil
	}
	dbOptions.EnsureDefaults()
	return dbOptions
}

func newVersionError(subject string, version byte) error {
	return errcode.UnsupportedVersion.Errorf(
		"%s has format version %d, and this release supports versions 1 to %d: upgrade cowstore",
		subject, version, feature.SupportedLevel)
}

// Close releases the machine without syncing it. No read or snapshot may be open.
func (m *Machine) Close() error {
	m.prefetcher.stopWorkers()
	m.staging.workers.Wait()
	m.checkpoint.Swap(nil).Close()
	return m.storage.close()
}

// Apply executes the consecutive log entries that start at firstIndex, in one atomic batch, and returns a result for
// each. An empty command does nothing. A nil metadata keeps the stored one.
func (m *Machine) Apply(firstIndex uint64, commands [][]byte, metadata []byte) []any {
	defer m.prefetcher.recordBatch(time.Now())
	m.prefetchBacklog(commands)
	var results []any
	lastIndex := firstIndex + uint64(len(commands)) - 1
	m.applyBatch(lastIndex, metadata, func() { results = m.executeCommands(firstIndex, commands) })
	return results
}

func (m *Machine) executeCommands(firstIndex uint64, commands [][]byte) []any {
	results := make([]any, len(commands))
	for offset, command := range commands {
		if len(command) > 0 {
			results[offset] = m.executeCommand(firstIndex+uint64(offset), command)
		}
	}
	return results
}

func (m *Machine) executeCommand(index uint64, command []byte) result {
	m.tx.beginCommand(index)
	handler, ok := m.handlers[command[0]]
	if !ok {
		panic(fmt.Sprintf("log entry index=%d has unknown command id=%d: upgrade this replica", index, command[0]))
	}
	return handler(&m.tx, command[1:])
}

// Rewrite applies change as if it were the log entry at index. It prepares the state of a replica that has no log yet.
func (m *Machine) Rewrite(index uint64, change func(*Tx)) { m.ApplyAndRewrite(nil, index, nil, change) }

// ApplyAndRewrite is Apply for the entries after the applied one, and then Rewrite, in one atomic batch.
func (m *Machine) ApplyAndRewrite(commands [][]byte, index uint64, metadata []byte, change func(*Tx)) {
	appliedIndex, _ := m.GetApplied()
	m.applyBatch(index, metadata, func() {
		m.executeCommands(appliedIndex+1, commands)
		m.tx.beginCommand(index)
		change(&m.tx)
	})
}

func (m *Machine) applyBatch(lastIndex uint64, metadata []byte, execute func()) {
	if hasNewVersion := m.writeBatch(lastIndex, metadata, execute); hasNewVersion {
		// An earlier release must refuse the directory from now on. If this fails, it stops at the unknown log entry.
		_ = m.Sync()
	}
	m.startPreparation()
	m.storage.limitBuffers()
}

// writeBatch publishes the writes that execute makes to m.tx, together with a new header.
func (m *Machine) writeBatch(lastIndex uint64, metadata []byte, execute func()) (hasNewVersion bool) {
	m.storage.writerMutex.Lock()
	defer m.storage.writerMutex.Unlock()
	tx := m.beginBatch()
	defer tx.release()
	execute()
	previous, exists := tx.get([]byte(headerKey))
	if metadata == nil {
		_, metadata = tx.getApplied()
	}
	header := binary.BigEndian.AppendUint64([]byte{byte(readLevel(tx))}, lastIndex)
	tx.output.addWrite([]byte(headerKey), row{append(header, metadata...), true})
	m.storage.publishWrites()
	return exists && previous[0] != header[0]
}

// beginBatch requires writerMutex. The caller releases the view of the result.
func (m *Machine) beginBatch() *Tx {
	tx := &m.tx
	tx.view = m.storage.acquireView()
	tx.output, tx.activeEnd = tx.active, allWrites
	m.singletons.attachView(tx.view)
	return tx
}

// GetApplied returns the index of the last applied entry and the metadata stored with it.
func (m *Machine) GetApplied() (index uint64, metadata []byte) {
	snapshot := m.storage.acquireView()
	defer snapshot.release()
	return snapshot.getApplied()
}

// GetStoredSize returns the bytes on disk at the last Sync, or at the later Open or InstallSnapshot.
func (m *Machine) GetStoredSize() int64 { return m.storedSize.Load() }

// Sync makes every applied entry durable. Unlike Pebble's Flush, it returns if the disk is full or has failed.
func (m *Machine) Sync() error {
	select {
	case <-m.flushErrors: //nolint:errcheck // The cause of an earlier error may have passed.
	default:
	}
	// Each repetition of a failed Sync would otherwise add a frozen buffer, which every read searches.
	if err := m.waitForFlush(m.storage.getWritten()); err != nil {
		return err
	}
	defer m.adjustPrefetch()
	return m.waitForFlush(m.storage.drainBuffers())
}

func (m *Machine) waitForFlush(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case err := <-m.flushErrors:
		return fmt.Errorf("flush catalog state in %s: %w", m.directory, err)
	}
}

func checkStorage(err error) {
	if err != nil {
		panic(fmt.Errorf("catalog state storage failed: %w", err))
	}
}
