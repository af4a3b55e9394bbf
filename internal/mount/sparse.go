package mount

// maxSparseBlockCount bounds the data blocks of a file whose st_blocks shows its holes. cp reads such a file instead of
// cloning it. The count needs only the first leaf of a file without holes.
const maxSparseBlockCount = 255

// minSparseSize spares the opens of smaller files a request.
const minSparseSize = 64 << 20

// inspectForReading records that n has been opened for reading, and makes fstat show the holes of a sparse file.
func (v *volume) inspectForReading(n *kernelInode) {
	n.mutex.RLock()
	info, hasNewHoles := n.info, n.draft == nil && n.reader != nil && n.holeSize.Load() == 0 && n.measureHoles()
	n.mutex.RUnlock()
	if n.kind == kindEntry {
		info.Path = v.inodes.getChildPath(v.inodes.getLocation(n))
		v.recentReads.addFile(info)
	}
	if hasNewHoles {
		v.server.InodeNotify(n.id, -1, 0)
	}
}

// measureHoles sets holeSize, if at least half of the file is holes. It requires the mutex, at least for reading.
func (n *kernelInode) measureHoles() bool {
	size, blockSize := n.reader.Size(), int64(n.reader.Info().BlockSize)
	maxCount := int(min(maxSparseBlockCount, size/blockSize/2))
	if size < minSparseSize {
		return false
	}
	// The reads will report an error.
	count, err := n.reader.CountDataBlocks(maxCount + 1)
	if err != nil || count > maxCount {
		return false
	}
	n.holeSize.Store(size - int64(count)*blockSize)
	return true
}

// getAllocatedSize requires the mutex, at least for reading.
func (n *kernelInode) getAllocatedSize(size uint64) uint64 {
	if n.draft != nil {
		return size
	}
	return size - min(size, uint64(n.holeSize.Load()))
}
