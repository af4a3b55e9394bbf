package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

const (
	// usageTimeout shields the catalog leader from file managers, which poll statfs.
	usageTimeout   = 5 * time.Second
	usageBlockSize = 4096
)

type usageCache struct {
	mutex     sync.Mutex
	value     cowstore.Usage
	fetchedAt time.Time
}

// StatFs implements fuse.RawFileSystem. It reports no inode counts, because there is no limit on files.
func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	cache := &fs.usage
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.fetchedAt) > usageTimeout {
		usage, err := fs.client.GetUsage(fs.ctx)
		if err != nil {
			return fs.convertError(err)
		}
		cache.value, cache.fetchedAt = usage, time.Now()
	}
	freeCount := uint64(max(0, cache.value.CapacityBytes-cache.value.UsedBytes)) / usageBlockSize
	*out = fuse.StatfsOut{
		Blocks: uint64(cache.value.CapacityBytes) / usageBlockSize, Bfree: freeCount, Bavail: freeCount,
		Bsize: usageBlockSize, Frsize: usageBlockSize, NameLen: limits.MaxNameLength,
	}
	return fuse.OK
}
