package store

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
)

const (
	// unsizedCapacity is the default capacity on a file system that has no size, such as one in memory.
	unsizedCapacity = 1 << 30
	// baseReserve is enough for the compaction of a segment and of the index.
	baseReserve = 512 << 20
)

// limits are the sizes that derive from a store's capacity.
type limits struct {
	capacity int64
	device   string
	// reserve is the part of the capacity that puts leave to fills, compaction, the index and the ballast.
	reserve int64
	// segmentSize is the length at which a segment is sealed.
	segmentSize int64
	// slack is the size of the ballast, and the waste that is never worth a compaction.
	slack int64
}

func computeLimits(options Options) (limits, error) {
	capacity, device := options.Capacity, ""
	if capacity == 0 {
		switch usage, err := options.FS.GetDiskUsage(options.Directory); {
		case errors.Is(err, vfs.ErrUnsupported):
			capacity = unsizedCapacity
		case err != nil:
			return limits{}, err
		default:
			info, err := options.FS.Stat(options.Directory)
			if err != nil {
				return limits{}, err
			}
			capacity, device = int64(usage.TotalBytes), info.DeviceID().String()
		}
	}
	return limits{
		capacity: capacity,
		device:   device,
		reserve:  min(capacity/16, baseReserve+capacity/256),
		// Segments are 64 MiB, except that many must fit in a small reserve, and a large disk must not need too many.
		segmentSize: max(min(capacity/256, 64<<20), capacity>>16, 64<<10),
		slack:       min(capacity/64, 4<<20),
	}, nil
}

// totals are sums over all segments and replicas.
type totals struct {
	segmentBytes, usedBytes, rowCount int64
}

// countAllocatedBytes returns the space of the segments and the index. The index is estimated from its row count,
// because its actual size depends on the timing of background compactions.
func (t totals) countAllocatedBytes() int64 {
	return t.segmentBytes + t.rowCount*index.EstimatedRowSize
}

// Usage describes how full a store is.
type Usage struct {
	CapacityBytes, AllocatedBytes int64
	// Device is the file system's device number if CapacityBytes is its whole size, which other stores may share.
	Device string
	// FreeBytes is what puts may still use, given the capacity, the reserve and the file system's free space.
	FreeBytes int64
	// IsFull means that the latest put that was refused for lack of space would be refused again.
	IsFull bool
	// LiveBytes is the total length of the BlockCount blocks that the store holds.
	LiveBytes, BlockCount, MissingCount int64
}

// Usage returns the store's current Usage.
func (t *tables) Usage() Usage {
	availableBytes := t.disk.measureAvailableBytes()
	if t.disk.isRefusingWrites() {
		availableBytes = 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usage := Usage{
		CapacityBytes:  t.disk.limits.capacity,
		Device:         t.disk.limits.device,
		AllocatedBytes: t.totals.countAllocatedBytes(),
		FreeBytes:      t.countFreeBytes(writePut, availableBytes),
	}
	if usage.IsFull = usage.FreeBytes < t.refusedPutSize; !usage.IsFull {
		t.refusedPutSize = 0
	}
	for _, r := range t.replicas {
		replica := t.describeReplica(r)
		usage.LiveBytes += replica.LiveBytes
		usage.BlockCount += replica.BlockCount
		usage.MissingCount += replica.MissingCount
	}
	return usage
}

// CheckPutSpace returns errcode.NoSpace if size exceeds the free space of puts. It allocates nothing.
func (l *writeLog) CheckPutSpace(size int64) error {
	availableBytes := l.disk.measureAvailableBytes()
	l.tables.mutex.Lock()
	defer l.tables.mutex.Unlock()
	if freeBytes := l.tables.countFreeBytes(writePut, availableBytes); size > freeBytes {
		return l.tables.refuseWrite(writePut, size, freeBytes)
	}
	return nil
}

// refuseWrite returns the error of a write that does not fit. The caller holds tables.mutex.
func (t *tables) refuseWrite(kind writeKind, size, freeBytes int64) error {
	if kind == writePut {
		// The bound keeps a store that is smaller than a few puts from staying full when it is empty.
		t.refusedPutSize = min(size, t.disk.limits.capacity/4)
	}
	return errcode.NoSpace.Errorf("store %016x is full: the write needs %d bytes, free_bytes=%d capacity=%d",
		uint64(t.disk.ID()), size, freeBytes, t.disk.limits.capacity)
}

// measureAvailableBytes returns the file system's free space. If that is unknown, a write finds the limit.
func (d *disk) measureAvailableBytes() int64 {
	usage, err := d.options.FS.GetDiskUsage(d.options.Directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}

// isRefusingWrites detects a lack of inodes or of quota, which the free space does not show. After a refused write, it
// probes the directory of the segments, which may have its own quota, until that accepts a new file.
func (d *disk) isRefusingWrites() bool {
	const probeInterval = time.Second
	due := d.nextProbeTime.Load()
	if due == nil {
		return false
	}
	now := d.options.Scheduler.Now()
	if now < *due || !d.nextProbeTime.CompareAndSwap(due, new(now+probeInterval)) ||
		fulldisk.IsFull(d.options.FS, d.options.getPath(segmentDirectoryName)) {
		return true
	}
	d.nextProbeTime.Store(nil)
	return false
}

// countFreeBytes returns the space that writes of one kind may use. The caller holds tables.mutex.
func (t *tables) countFreeBytes(kind writeKind, availableBytes int64) int64 {
	reserve, fileSystemReserve := t.disk.limits.reserve, min(t.disk.limits.reserve, baseReserve)
	switch kind {
	case writeFill, writeReplay:
		// With the same limit as puts, repair would starve while clients keep the store full.
		reserve, fileSystemReserve = reserve/2, fileSystemReserve/2
	case writeMove:
		reserve, fileSystemReserve = t.disk.limits.slack, t.disk.limits.slack
	}
	return max(0, min(t.disk.limits.capacity-reserve-t.totals.countAllocatedBytes(), availableBytes-fileSystemReserve))
}
