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

// usageHandler serves STATFS from a cache.
type usageHandler struct {
	*volume
	mutex     sync.Mutex
	value     cowstore.Usage
	fetchedAt time.Time
}

// StatFs implements fuse.RawFileSystem. It reports no inode counts, because there is no limit on files.
func (h *usageHandler) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.fetchedAt) > usageTimeout {
		usage, err := h.client.GetUsage(h.ctx)
		if err != nil {
			return h.convertError(err)
		}
		h.value, h.fetchedAt = usage, time.Now()
	}
	freeCount := uint64(max(0, h.value.CapacityBytes-h.value.UsedBytes)) / usageBlockSize
	*out = fuse.StatfsOut{
		Blocks: uint64(h.value.CapacityBytes) / usageBlockSize, Bfree: freeCount, Bavail: freeCount,
		Bsize: usageBlockSize, Frsize: usageBlockSize, NameLen: limits.MaxNameLength,
	}
	return fuse.OK
}
