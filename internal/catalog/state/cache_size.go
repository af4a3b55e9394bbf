package state

import "github.com/KimMachineGun/automemlimit/memlimit"

const (
	baseCacheSize = 256 << 20
	maxCacheSize  = 4 << 30
	// baseMemoryBudget is for the log, the connections and the requests.
	baseMemoryBudget = 2 << 30
	// maxBufferSize holds about as many writes as the log between two checkpoints causes.
	maxBufferSize = 128 << 20
	// The caches are on Go's heap, where they take twice their size, and the kernel caches the compressed files.
	memoryPerCacheByte = 16
)

// ComputeCacheSize returns the Options.CacheSize for the memory of this machine, or of the process's control group.
// A state takes only as much of the cache as it has read.
func ComputeCacheSize() int64 {
	memorySize, _ := memlimit.FromSystem() // An unknown size is 0.
	if limit, err := memlimit.FromCgroup(); err == nil {
		memorySize = min(memorySize, limit)
	}
	return int64(min(max(memorySize/memoryPerCacheByte, baseCacheSize), maxCacheSize))
}

// ComputeMemoryBudget returns the heap within which a replica should stay. By default, Go would let garbage double
// the caches.
func ComputeMemoryBudget() int64 { return 3*ComputeCacheSize() + baseMemoryBudget }
