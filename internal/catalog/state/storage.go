package state

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// storage publishes views of the state, and moves full write buffers to Pebble in the background. A row that is written
// many times in one buffer reaches Pebble once.
type storage struct {
	db                    *pebble.DB
	bufferSize, cacheSize int

	// writerMutex is held while a batch is applied, or the active buffer is replaced. It guards the next three fields.
	writerMutex sync.Mutex
	// written is closed once Pebble has every frozen buffer.
	written chan struct{}
	// getNextBuffer returns the successor of the active buffer, which has room for expectedKeyCount.
	getNextBuffer    func() *writeBuffer
	expectedKeyCount int

	mutex  sync.Mutex // guards latest
	latest view
}

// baseSnapshot is the state before a view's write buffers. Views share it until Pebble receives the next buffer.
type baseSnapshot struct {
	snapshot       *pebble.Snapshot
	cache          *rowCache
	referenceCount atomic.Int64
}

func (b *baseSnapshot) release() {
	if b.referenceCount.Add(-1) == 0 {
		checkStorage(b.snapshot.Close())
	}
}

func newStorage(db *pebble.DB, bufferSize, cacheSize int) *storage {
	s := &storage{db: db, bufferSize: bufferSize, cacheSize: cacheSize, written: make(chan struct{})}
	close(s.written)
	s.getNextBuffer = func() *writeBuffer { return newWriteBuffer(1, 0) }
	s.latest = view{active: newWriteBuffer(0, 0), base: s.newBase(newRowCache(cacheSize))}
	return s
}

func (s *storage) newBase(cache *rowCache) *baseSnapshot {
	base := &baseSnapshot{snapshot: s.db.NewSnapshot(), cache: cache}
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

// drainBuffers returns a channel that is closed once Pebble has every batch that was applied before the call.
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
	checkStorage(batch.Commit(pebble.NoSync))
	checkStorage(batch.Close())
	cache.addWrites(buffer, addresses)
	s.replaceBase(cache, 1)
}

// replaceBase makes new views read Pebble's current rows in place of the storedCount oldest buffers.
func (s *storage) replaceBase(cache *rowCache, storedCount int) {
	base := s.newBase(cache)
	s.mutex.Lock()
	base, s.latest.base = s.latest.base, base
	s.latest.frozen = slices.Clone(s.latest.frozen[:len(s.latest.frozen)-storedCount])
	s.mutex.Unlock()
	base.release()
}

// changeDirectly runs change, which writes to Pebble itself, after every applied batch. No Apply may be concurrent.
func (s *storage) changeDirectly(change func() error) error {
	<-s.drainBuffers()
	err := change()
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.replaceBase(newRowCache(s.cacheSize), 0)
	return err
}

// close discards the active buffer.
func (s *storage) close() error {
	<-s.written
	s.latest.base.release()
	return s.db.Close()
}
