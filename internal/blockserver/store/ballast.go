package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ballastPartCount is how often another program can take the released space before none is left.
const ballastPartCount = 8

// ballast is a set of files that only occupy space. When something else fills the file system, deleting one lets the
// index record the sweep that frees more.
type ballast struct {
	fs   vfs.FS
	path string
	size int64
	// isReleasable holds during an index flush after which space is deallocated.
	isReleasable atomic.Bool

	mutex sync.Mutex
	// allocatedCount parts are known to be allocated. An earlier process may have left others.
	allocatedCount int
}

func (b *ballast) getPartPath(index int) string {
	if index == 0 {
		return b.path
	}
	return fmt.Sprintf("%s.%d", b.path, index)
}

// releasePart reports whether it has deleted a part.
func (b *ballast) releasePart() bool {
	if !b.isReleasable.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := ballastPartCount - 1; index >= 0; index-- {
		if b.fs.Remove(b.getPartPath(index)) == nil {
			b.allocatedCount = min(b.allocatedCount, index)
			return true
		}
	}
	return false
}

// restoreBallast allocates the parts for which the file system has room. The store works without them.
func (d *disk) restoreBallast() {
	b, partSize := &d.ballast, d.ballast.size/ballastPartCount
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for ; b.allocatedCount < ballastPartCount && d.measureAvailableBytes() >= partSize; b.allocatedCount++ {
		file, err := b.fs.OpenReadWrite(b.getPartPath(b.allocatedCount), vfs.WriteCategoryUnspecified)
		if err != nil || errors.Join(file.Preallocate(0, partSize), file.Close()) != nil {
			return
		}
	}
}
