package diskcache

import (
	"errors"
	"hash/maphash"
	"sync"
)

// ErrFull means that the cache has no file left that may be evicted.
var ErrFull = errors.New("the blocks do not fit")

// retention has the files that this process must not evict. The zero value records nothing.
type retention struct {
	mutex sync.Mutex
	seed  maphash.Seed
	// pathHashes is nil until Cache.RequireRetention.
	pathHashes map[uint64]struct{}
}

// RequireRetention keeps this process from evicting a block for which it calls Read from now on. Write fails with
// ErrFull instead. That takes about 20 bytes of memory for each block.
func (c *Cache) RequireRetention() {
	r := &c.retention
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.seed, r.pathHashes = maphash.MakeSeed(), map[uint64]struct{}{}
}

func (r *retention) addPath(path string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pathHashes != nil {
		r.pathHashes[maphash.String(r.seed, path)] = struct{}{}
	}
}

func (r *retention) hasPath(path string) (isRetained bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pathHashes != nil {
		_, isRetained = r.pathHashes[maphash.String(r.seed, path)]
	}
	return isRetained
}
