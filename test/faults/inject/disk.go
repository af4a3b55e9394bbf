package inject

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

// disk is a file system on which one directory can be slow, stalled or full.
type disk struct {
	vfs.FS
	injector  *injector
	directory string
}

func newDisk(i *injector, inner vfs.FS, directory string) *disk {
	d := &disk{injector: i, directory: directory}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(d.interceptOperation))
	return d
}

func (d *disk) getFaults() Process { return d.injector.getProcess(d.injector.name) }

func (d *disk) interceptOperation(operation errorfs.Op) error {
	if !strings.HasPrefix(operation.Path, d.directory) {
		return nil
	}
	for d.getFaults().IsDiskStalled {
		time.Sleep(pollInterval)
	}
	faults := d.getFaults()
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(faults.SyncDelay)
	}
	if faults.DiskSize > 0 && needsSpace(operation) && d.measureAvailableBytes(faults.DiskSize) == 0 {
		return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
	}
	return nil
}

// needsSpace reports whether operation starts past the space that its file has. The length of a write is not known
// here, so the last one that succeeds may exceed the disk's size.
func needsSpace(operation errorfs.Op) bool {
	var status syscall.Stat_t
	if syscall.Stat(operation.Path, &status) != nil {
		return false
	}
	switch allocatedBytes := status.Blocks * 512; operation.Kind {
	case errorfs.OpFileWrite:
		return status.Size >= allocatedBytes
	case errorfs.OpFileWriteAt:
		return operation.Offset >= allocatedBytes
	default:
		return operation.Kind == errorfs.OpFilePreallocate
	}
}

func (d *disk) measureAvailableBytes(diskSize int64) uint64 {
	// A directory that cannot be measured fails the operation itself.
	allocatedBytes, _ := devcluster.MeasureDirectory(d.directory)
	return uint64(max(diskSize-allocatedBytes, 0))
}

// GetDiskUsage implements vfs.FS.
func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if diskSize := d.getFaults().DiskSize; diskSize > 0 {
		usage.AvailBytes = d.measureAvailableBytes(diskSize)
	}
	return usage, err
}
