package mount

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// pageCache tracks the kernel's pages of an inode.
type pageCache struct {
	// generation counts the changes that the kernel has not seen. Its pages are current if the two are equal.
	generation, invalidatedGeneration atomic.Uint64
	reads                             pageReads
	// storeMutex is held for reading while read-ahead stores pages.
	storeMutex sync.RWMutex
	// updates are the changes that await an invalidation. The inode's mutex guards them.
	updates []*cacheUpdate
}

func (c *pageCache) isCurrent() bool { return c.invalidatedGeneration.Load() == c.generation.Load() }

// cacheUpdate is a change of an inode's content that the kernel's pages do not show until they have been invalidated.
// Meanwhile the kernel must not learn of a larger size, for which it would serve the zeros of its last page, and a
// writeback must not restore the earlier bytes.
type cacheUpdate struct {
	oldSize int64
	// written is the range that has been replaced regardless of its content.
	written cowstore.Range
	// mayBeOvertaken marks a write through the page cache that needs an invalidation too.
	mayBeOvertaken bool
	// generation is the pageCache.generation at which the inode moved from oldReader to newReader, or 0 for a write.
	generation           uint64
	oldReader, newReader *cowstore.Reader
}

// getReportedSize returns the size for the kernel. It requires the mutex, at least for reading.
func (n *kernelInode) getReportedSize() int64 {
	size := n.info.Size
	for _, update := range n.cache.updates {
		size = min(size, update.oldSize)
	}
	return size
}

// removeCacheUpdates follows an invalidation. It reports whether that has raised getReportedSize.
func (n *kernelInode) removeCacheUpdates(isApplied func(*cacheUpdate) bool) (hasGrown bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	updates, oldSize := n.cache.updates, n.getReportedSize()
	n.cache.updates = slices.DeleteFunc(slices.Clone(updates), isApplied)
	for _, update := range updates {
		n.closeUnusedReader(update.oldReader)
		n.closeUnusedReader(update.newReader)
	}
	return n.getReportedSize() > oldSize
}

// closeUnusedReader accepts nil. It requires the mutex.
func (n *kernelInode) closeUnusedReader(reader *cowstore.Reader) {
	usesReader := func(update *cacheUpdate) bool { return update.oldReader == reader || update.newReader == reader }
	if reader != nil && reader != n.reader && !slices.ContainsFunc(n.cache.updates, usesReader) {
		reader.Close()
	}
}

// invalidateCache drops the kernel's pages and attributes of n if they are outdated. The kernel first waits for the
// reads in progress and writes back dirty pages, so the caller must not hold n's mutex, nor serve a truncation.
func (v *volume) invalidateCache(n *kernelInode) {
	if n.cache.isCurrent() {
		return
	}
	// Read-ahead may be storing pages of an earlier generation.
	n.cache.storeMutex.Lock()
	defer n.cache.storeMutex.Unlock()
	generation := n.cache.generation.Load()
	if n.cache.invalidatedGeneration.Load() == generation {
		return
	}
	v.dropPages(n)
	if n.removeCacheUpdates(func(u *cacheUpdate) bool { return u.generation != 0 && u.generation <= generation }) {
		v.extendCachedSize(n)
	}
	n.cache.invalidatedGeneration.Store(generation)
}

// extendCachedSize stores the last byte of n in the page cache, and drops it again. The kernel takes the offset of an
// append and the end of a copy from its cached size, even an invalid one.
func (v *volume) extendCachedSize(n *kernelInode) {
	var lastByte [1]byte
	n.mutex.RLock()
	offset := n.getReportedSize() - 1
	if offset >= 0 && n.reader != nil {
		// After an error, the reads of that page fail too.
		_, _ = n.getContent().ReadAt(lastByte[:], offset)
	}
	n.mutex.RUnlock()
	if offset >= 0 {
		v.server.InodeNotifyStoreCache(n.id, offset, lastByte[:])
	}
	v.server.InodeNotify(n.id, offset, 1)
}

// writeBackMappings adds the dirty pages of n's mappings to its draft: the kernel writes a page back before it drops
// it. It has the requirements of invalidateCache.
func (v *volume) writeBackMappings(n *kernelInode) {
	n.mutex.RLock()
	mayBeMapped := n.save.MayBeMapped()
	n.mutex.RUnlock()
	if mayBeMapped {
		v.dropPages(n)
	}
}

// writePages adds a writeback to the draft. A page does not show which of its bytes were stored, so in a file that uses
// locks only those that differ, or that this mount has locked exclusively, count as changes for a merge. It returns the
// holders that may have stored them.
func (d *draft) writePages(pages []byte, offset int64) (writers []*lockHolder, err error) {
	n, holders := d.inode, d.volume.locks.listHolders(d.inode)
	if pages = pages[:max(0, min(int64(len(pages)), d.size-offset))]; len(pages) == 0 {
		return holders, nil
	}
	if !n.locking.usesLocks && len(n.cache.updates) == 0 {
		return holders, d.writeAt(pages, offset)
	}
	current, err := readPadded(d, offset, len(pages))
	for _, update := range n.cache.updates {
		if err == nil {
			err = update.replaceStaleBytes(pages, current, offset)
		}
	}
	if err != nil {
		return holders, err
	}
	if !n.locking.usesLocks {
		return holders, d.writeAt(pages, offset)
	}
	return d.recordChangedBytes(pages, current, offset, holders), d.storeBytes(pages, offset)
}

// recordChangedBytes returns the holders that have locked the differing bytes, or all holders if some are not locked.
func (d *draft) recordChangedBytes(pages, current []byte, offset int64, holders []*lockHolder) (writers []*lockHolder) {
	isLocked := make([]bool, len(pages))
	for _, holder := range holders {
		for _, held := range holder.listExclusiveRanges() {
			start, end := max(held.Offset-offset, 0), min(getLockEnd(held.Range)-offset, int64(len(pages)))
			for index := start; index < end; index++ {
				isLocked[index] = true
			}
			if start < end && !bytes.Equal(pages[start:end], current[start:end]) {
				writers = append(writers, holder)
			}
		}
	}
	var changed []cowstore.Range
	for index := range pages {
		if isLocked[index] || pages[index] != current[index] {
			changed = byterange.Append(changed, cowstore.Range{Offset: offset + int64(index), Length: 1})
			if !isLocked[index] {
				writers = nil
			}
		}
	}
	for _, written := range changed {
		d.recordWrite(written.Offset, written.Length)
	}
	if writers == nil {
		return holders
	}
	return writers
}

// replaceStaleBytes copies from current those bytes of pages that may have been cached before the update.
func (u *cacheUpdate) replaceStaleBytes(pages, current []byte, offset int64) error {
	start, end := max(0, u.written.Offset-offset), min(int64(len(pages)), u.written.Offset+u.written.Length-offset)
	if start < end {
		copy(pages[start:end], current[start:end])
	}
	if u.oldReader == nil {
		return nil
	}
	oldBytes, err := readPadded(u.oldReader, offset, len(pages))
	if err != nil {
		return err
	}
	newBytes, err := readPadded(u.newReader, offset, len(pages))
	for index, oldByte := range oldBytes {
		if pages[index] == oldByte && newBytes[index] != oldByte {
			pages[index] = current[index]
		}
	}
	return err
}

// readPadded returns length bytes, of which those beyond the end of content are zeros.
func readPadded(content io.ReaderAt, offset int64, length int) ([]byte, error) {
	buffer := make([]byte, length)
	if _, err := content.ReadAt(buffer, offset); !errors.Is(err, io.EOF) {
		return buffer, err
	}
	return buffer, nil
}
