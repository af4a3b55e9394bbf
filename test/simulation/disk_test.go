package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

const (
	storeDirectory   = "/store"
	indexDirectory   = storeDirectory + "/index"
	segmentDirectory = storeDirectory + "/segments"
	spoolDirectory   = storeDirectory + "/spool"

	// indexFlush is the start of the write that makes sweeps, joins and drops durable.
	indexFlush storetest.OperationKind = "index flush"
)

// disk adds deterministic faults to a storetest.Disk. Pebble compacts in goroutines that the simulation does not
// schedule, so faults apply only to the operations for which a task is blocked: those on segments and on the spool,
// and index flushes.
type disk struct {
	*storetest.Disk
	// trap, if set, is called before each such operation, and may fail any but an indexFlush.
	trap   func(storetest.OperationKind) error
	isFull atomic.Bool
}

func newDisk(content *storetest.Disk) *disk {
	created := &disk{Disk: content}
	content.SetFault(func(operation storetest.Operation) error {
		if strings.HasPrefix(operation.Path, segmentDirectory) || strings.HasPrefix(operation.Path, spoolDirectory) {
			return created.callTrap(operation.Kind)
		}
		return nil
	})
	return created
}

func (d *disk) callTrap(kind storetest.OperationKind) error {
	if d.trap == nil {
		return nil
	}
	return d.trap(kind)
}

func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" && strings.HasPrefix(path, indexDirectory) {
		_ = d.callTrap(indexFlush)
	}
	return d.Disk.Create(path, category)
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{AvailBytes: 0}, nil
	}
	return d.Disk.GetDiskUsage(path)
}

// corruptSegments inverts random bytes of the segment files.
func (d *disk) corruptSegments(random *rand.Rand) {
	for _, name := range slices.Sorted(slices.Values(mustSucceed(d.List(segmentDirectory)))) {
		path := d.PathJoin(segmentDirectory, name)
		data := mustSucceed(storetest.ReadFile(d, path))
		for range min(random.IntN(40), len(data)) {
			data[random.IntN(len(data))] ^= 0xff
		}
		panicOnError(storetest.OverwriteFile(d, path, 0, data))
	}
}
