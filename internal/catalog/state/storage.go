package state

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// storage publishes views of the state, and moves full write buffers to Pebble in the background. A row that is written
// many times in one buffer reaches Pebble once.
type storage struct {
	db                    *pebble.DB
	dbOptions             *pebble.Options
	directory             string
	bufferSize, cacheSize int
	// closing is closed by close.
	closing    chan struct{}
	goroutines sync.WaitGroup

	// storeMutex is held while Pebble has rows that latest.base lacks, and while that is replaced.
	storeMutex sync.Mutex

	// writerMutex is held while a batch is applied, or the active buffer is replaced. It guards the next three fields.
	writerMutex sync.Mutex
	// written is closed once every frozen buffer is durable.
	written chan struct{}
	// getNextBuffer returns the successor of the active buffer, which has room for expectedKeyCount.
	getNextBuffer    func() *writeBuffer
	expectedKeyCount int

	mutex  sync.Mutex // guards latest
	latest view
}

// baseSnapshot is the state before a view's write buffers. Views share it until Pebble receives the next buffer.
type baseSnapshot struct {
	// snapshot serves scans, and files the same rows one at a time.
	snapshot       *pebble.Snapshot
	files          *sstableSet
	cache          *rowCache
	referenceCount atomic.Int64
}

func (b *baseSnapshot) release() {
	if b.referenceCount.Add(-1) == 0 {
		b.files.close()
		checkStorage(b.snapshot.Close())
	}
}

// start requires the fields that are never changed. compacted is notified after each of Pebble's compactions.
func (s *storage) start(compacted <-chan struct{}) {
	s.written, s.closing = make(chan struct{}), make(chan struct{})
	close(s.written)
	s.getNextBuffer = func() *writeBuffer { return newWriteBuffer(1, 0) }
	s.latest = view{active: newWriteBuffer(0, 0), base: s.newBase(newRowCache(s.cacheSize), nil)}
	s.goroutines.Go(func() { s.followCompactions(compacted) })
}

// followCompactions makes new views read the results of compactions, which also lets Pebble delete their inputs.
func (s *storage) followCompactions(compacted <-chan struct{}) {
	for {
		select {
		case <-s.closing:
			return
		case <-compacted:
		}
		s.storeMutex.Lock()
		if !s.isClosing() {
			s.replaceBase(s.latest.base.cache, 0)
		}
		s.storeMutex.Unlock()
	}
}

func (s *storage) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// newBase requires that Pebble's memtables are empty. previous may be nil.
func (s *storage) newBase(cache *rowCache, previous *sstableSet) *baseSnapshot {
	// NewSnapshot waits until Pebble has installed the files of a compaction whose end it has reported.
	base := &baseSnapshot{snapshot: s.db.NewSnapshot(), cache: cache}
	base.files = newSSTableSet(s.db, s.dbOptions, s.directory, previous)
	base.referenceCount.Store(1)
	return base
}

// acquireView returns the state at the end of the last batch. The caller releases it.
func (s *storage) acquireView() *view {
	s.mutex.Lock()
	acquired := s.latest
	acquired.base.referenceCount.Add(1)
	s.mutex.Unlock()
	return new(acquired)
}

// publishWrites shows the active buffer's writes to new views. It requires writerMutex.
func (s *storage) publishWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.activeEnd = s.latest.active.takeSnapshot()
}

// freezeBuffer starts to move the active buffer to Pebble, if it has at least minimumSize bytes. The first channel is
// closed once Pebble has the buffers that were frozen before, and the second one once it has all frozen buffers.
func (s *storage) freezeBuffer(minimumSize int) (earlierWritten, allWritten <-chan struct{}) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer, cache, earlierWritten := s.latest.active, s.latest.base.cache, s.written
	if buffer.size < minimumSize {
		return earlierWritten, earlierWritten
	}
	written := make(chan struct{})
	s.written = written
	s.latest.frozen = slices.Concat([]*writeBuffer{buffer}, s.latest.frozen)
	s.latest.active, s.latest.activeEnd = s.getNextBuffer(), 0
	// A Sync freezes a buffer that is not full, which must not make the next full one grow its slots.
	keyCount := max(buffer.usedSlotCount, s.expectedKeyCount*3/4)
	s.expectedKeyCount = keyCount
	s.getNextBuffer = startAllocation(func() *writeBuffer { return newWriteBuffer(buffer.generation+2, keyCount) })
	go func(predecessor <-chan struct{}) {
		<-predecessor
		s.storeBuffer(buffer, cache)
		close(written)
	}(earlierWritten)
	return earlierWritten, written
}

// limitBuffers freezes the active buffer if it is full, and then waits until it is the only frozen one.
func (s *storage) limitBuffers() {
	if earlierWritten, allWritten := s.freezeBuffer(s.bufferSize); earlierWritten != allWritten {
		<-earlierWritten
	}
}

// getWritten returns a channel that is closed once every frozen buffer is durable.
func (s *storage) getWritten() <-chan struct{} {
	_, allWritten := s.freezeBuffer(math.MaxInt)
	return allWritten
}

// drainBuffers returns a channel that is closed once every batch that was applied before the call is durable.
func (s *storage) drainBuffers() <-chan struct{} {
	_, allWritten := s.freezeBuffer(1)
	return allWritten
}

// storeBuffer writes the oldest frozen buffer as one atomic batch.
func (s *storage) storeBuffer(buffer *writeBuffer, cache *rowCache) {
	// Pebble's own sort would take several times as long.
	addresses, size := buffer.listFinalWrites()
	batch := s.db.NewBatchWithSize(size)
	for _, address := range addresses {
		if key, content, _ := buffer.readRecord(address); content.exists {
			checkStorage(batch.Set(key, content.value, nil))
		} else {
			checkStorage(batch.Delete(key, nil))
		}
	}
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	if s.isClosing() {
		return
	}
	checkStorage(batch.Commit(pebble.NoSync))
	checkStorage(batch.Close())
	flushed, err := s.db.AsyncFlush()
	checkStorage(err)
	cache.addWrites(buffer, addresses)
	select {
	case <-flushed:
		s.replaceBase(cache, 1)
	case <-s.closing: // Pebble repeats a failed flush without end.
	}
}

// replaceBase makes new views read Pebble's current rows in place of the storedCount oldest buffers. It requires
// storeMutex.
func (s *storage) replaceBase(cache *rowCache, storedCount int) {
	base := s.newBase(cache, s.latest.base.files)
	s.mutex.Lock()
	base, s.latest.base = s.latest.base, base
	s.latest.frozen = slices.Clone(s.latest.frozen[:len(s.latest.frozen)-storedCount])
	s.mutex.Unlock()
	base.release()
}

// changeDirectly runs change, which ingests files, after every applied batch. No Apply may be concurrent.
func (s *storage) changeDirectly(change func() error) error {
	<-s.drainBuffers()
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	err := change()
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.replaceBase(newRowCache(s.cacheSize), 0)
	return err
}

// close discards the buffers that are not durable.
func (s *storage) close() error {
	close(s.closing)
	<-s.written
	s.goroutines.Wait()
	s.latest.base.release()
	return s.db.Close()
}
