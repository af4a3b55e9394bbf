package store

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// disk holds a store's open files and their scheduler, and decides whether the store is in service.
type disk struct {
	options       Options
	identity      identity
	raisedLevel   atomic.Uint32
	levelLock     *sched.Semaphore
	bootID        uint64
	limits        limits
	directoryLock io.Closer
	index         *index.Index
	files         *segment.Directory
	queue         *diskqueue.Queue
	ballast       ballast
	counters      counters

	// isNew means that Open has formatted the directory.
	isNew            bool
	smallBlockLength atomic.Int64
	// nextProbeTime is a time of the scheduler. It is nil unless the file system has refused a write for lack of space.
	nextProbeTime atomic.Pointer[time.Duration]

	lookups, reads, writes, flushes stallDetector

	// lifetime is held for reading by every operation, so that Close waits for them.
	lifetime sync.RWMutex
	isClosed bool
}

func newDisk(options Options) *disk {
	return &disk{
		options:   options,
		bootID:    drawNonZero(options.Random),
		files:     segment.NewDirectory(options.FS, options.getPath(segmentDirectoryName)),
		levelLock: sched.NewSemaphore(options.Scheduler, 1),
		queue:     diskqueue.New(options.Scheduler),
	}
}

// ID returns the random ID that the store got when it was formatted.
func (d *disk) ID() block.StoreID { return d.identity.store }

// BootID returns a random number that differs for each Open.
func (d *disk) BootID() uint64 { return d.bootID }

// GetDirectory returns Options.FS and Options.Directory. The store ignores entries there that are not its own.
func (d *disk) GetDirectory() (vfs.FS, string) { return d.options.FS, d.options.Directory }

// GetCapacityLimit returns Options.Capacity.
func (d *disk) GetCapacityLimit() int64 { return d.options.Capacity }

// GetQueue returns the scheduler of the store's disk.
func (d *disk) GetQueue() *diskqueue.Queue { return d.queue }

// Err returns an errcode.Unavailable error if the store is closed, or offline after a failure of its disk.
func (d *disk) Err() error {
	return d.runOperation(func() error { return nil })
}

// runOperation runs the body of an exported method, unless the store is closed or offline. Calls must not be nested.
func (d *disk) runOperation(operation func() error) error {
	d.lifetime.RLock()
	defer d.lifetime.RUnlock()
	if d.isClosed {
		return errcode.Unavailable.Errorf("store %s is closed", d.options.Directory)
	}
	if d.index.Err() == nil {
		if err := operation(); err == nil || d.index.Err() == nil {
			return err
		}
	}
	return errcode.Unavailable.Errorf("store %s is offline: %s", d.options.Directory, d.index.Err().Error())
}

func (d *disk) getPosition(id segment.ID, offset int64) record.Position {
	return record.Position{Salt: d.identity.salt, Segment: uint64(id), Offset: offset}
}

// classifyWriteError takes the store offline, unless err only says that space, descriptors or memory are lacking.
func (d *disk) classifyWriteError(err error) error {
	if index.IsKernelShortage(err) {
		return errcode.Unavailable.Errorf("store %016x cannot write: %w", uint64(d.ID()), err)
	}
	if fulldisk.IsNoSpace(err) {
		d.nextProbeTime.CompareAndSwap(nil, new(time.Duration))
		return errcode.NoSpace.Errorf("the file system of store %016x is full: %w", uint64(d.ID()), err)
	}
	return d.index.Fail(err)
}
