package mount

import (
	"time"

	"github.com/timbrel-animation/cowstore"
)

const (
	// maxSparseBlockCount bounds the data blocks of a file whose st_blocks shows its holes. cp reads such a file instead
	// of cloning it. The count needs only the first leaf of a file without holes.
	maxSparseBlockCount = 255
	// minSparseSize spares the opens of smaller files a request.
	minSparseSize = 64 << 20
	// holeCountTimeout lets an open succeed while the block servers are unreachable.
	holeCountTimeout = 2 * time.Second
)

// inspectForReading records that n has been opened for reading, and makes fstat show the holes of a sparse file.
func (v *volume) inspectForReading(n *kernelInode) {
	n.mutex.RLock()
	info, reader := n.info, n.reader
	n.mutex.RUnlock()
	if n.kind == kindEntry {
		info.Path = v.inodes.getChildPath(v.inodes.getLocation(n))
		v.recentReads.addFile(info)
	}
	if reader == nil || reader.Size() < minSparseSize || n.holeSize.Load() > 0 {
		return
	}
	if holeSize := measureHoles(reader); holeSize > 0 {
		n.mutex.RLock()
		if n.reader == reader {
			n.holeSize.Store(holeSize)
		}
		n.mutex.RUnlock()
		v.server.InodeNotify(n.id, -1, 0)
	}
}

// measureHoles returns the length of the holes if they are at least half of the file, and otherwise 0.
func measureHoles(reader *cowstore.Reader) int64 {
	size, blockSize := reader.Size(), int64(reader.Info().BlockSize)
	maxCount, result := int(min(maxSparseBlockCount, size/blockSize/2)), make(chan int64, 1)
	go func() {
		defer close(result)
		// The reads will report an error.
		if count, err := reader.CountDataBlocks(maxCount + 1); err == nil && count <= maxCount {
			result <- size - int64(count)*blockSize
		}
	}()
	select {
	case holeSize := <-result:
		return holeSize
	case <-time.After(holeCountTimeout):
		return 0
	}
}

// getAllocatedSize requires the mutex, at least for reading.
func (n *kernelInode) getAllocatedSize(size uint64) uint64 {
	if n.draft != nil {
		return size
	}
	return size - min(size, uint64(n.holeSize.Load()))
}
