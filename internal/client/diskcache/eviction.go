package diskcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	shardCount = 256
	// An eviction examines shards until it has seen minSampleSize files, and removes the least recently used
	// 1/evictionDivisor of them.
	minSampleSize   = 512
	evictionDivisor = 8
	usageFileName   = "usage"
	// sectorSize is the unit of st_blocks.
	sectorSize = 512
)

// usage is what all processes know of the allocated space. Each scan of a shard corrects its entry.
type usage struct {
	ShardBytes [shardCount]int64
	// NextShard is where the next eviction begins.
	NextShard uint32
}

func (u *usage) sumBytes() (totalBytes int64) {
	for _, shardBytes := range u.ShardBytes {
		totalBytes += shardBytes
	}
	return totalBytes
}

type cachedFile struct {
	path           string
	shard          int
	allocatedBytes int64
	usedAt         time.Time
}

// reserveSpace evicts files until size bytes fit, and charges them to shard.
func (c *Cache) reserveSpace(shard int, size int64) error {
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	file, _, err := openOwnFile(filepath.Join(c.directory, usageFileName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	current := c.loadUsage(file)
	for current.sumBytes()+size > c.capacity {
		if err := c.evictSample(current, size); err != nil {
			return err
		}
	}
	current.ShardBytes[shard] += size
	encoded, err := binary.Append(nil, binary.LittleEndian, current)
	if err == nil {
		_, err = file.WriteAt(binary.LittleEndian.AppendUint32(encoded, block.ComputeCRC(encoded)), 0)
	}
	return err
}

// loadUsage scans all shards if file is new or damaged.
func (c *Cache) loadUsage(file *os.File) *usage {
	loaded := &usage{}
	length := binary.Size(loaded)
	encoded := make([]byte, length+4)
	if _, err := file.ReadAt(encoded, 0); err == nil &&
		block.ComputeCRC(encoded[:length]) == binary.LittleEndian.Uint32(encoded[length:]) {
		if _, err := binary.Decode(encoded, binary.LittleEndian, loaded); err == nil {
			return loaded
		}
	}
	for shard := range shardCount {
		c.scanShard(loaded, shard)
	}
	return loaded
}

// scanShard returns the files of shard, and corrects its usage.
func (c *Cache) scanShard(current *usage, shard int) (files []cachedFile) {
	// A shard that cannot be listed serves and takes no file either.
	entries, _ := os.ReadDir(c.getShardPath(shard))
	current.ShardBytes[shard] = 0
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			allocatedBytes := info.Sys().(*syscall.Stat_t).Blocks * sectorSize
			files = append(files,
				cachedFile{filepath.Join(c.getShardPath(shard), entry.Name()), shard, allocatedBytes, info.ModTime()})
			current.ShardBytes[shard] += allocatedBytes
		}
	}
	return files
}

// evictSample removes nothing if its scans show that size bytes fit.
func (c *Cache) evictSample(current *usage, size int64) error {
	var sample []cachedFile
	for scanCount := 0; scanCount < shardCount && len(sample) < minSampleSize; scanCount++ {
		files := c.scanShard(current, int(current.NextShard%shardCount))
		sample = append(sample, slices.DeleteFunc(files, func(f cachedFile) bool { return c.retention.hasPath(f.path) })...)
		current.NextShard++
	}
	if current.sumBytes()+size <= c.capacity {
		return nil
	}
	if len(sample) == 0 {
		return fmt.Errorf("%w in a cache of %d bytes", ErrFull, c.capacity)
	}
	slices.SortFunc(sample, func(a, b cachedFile) int { return a.usedAt.Compare(b.usedAt) })
	for _, evicted := range sample[:1+len(sample)/evictionDivisor] {
		if err := os.Remove(evicted.path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		current.ShardBytes[evicted.shard] -= evicted.allocatedBytes
	}
	return nil
}
