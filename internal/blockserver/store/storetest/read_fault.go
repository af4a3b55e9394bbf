package storetest

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFault is called with the result of each read of a segment. It may change data, block, or fail the read.
type ReadFault func(data []byte) error

// SetReadFault installs fault, also for the files that are open. nil removes it.
func (d *Disk) SetReadFault(fault ReadFault) { d.readFault.Store(&fault) }

// Open implements vfs.FS.
func (d *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.MemFS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".segment") {
		return opened, err
	}
	return &segmentReader{File: opened, disk: d}, nil
}

type segmentReader struct {
	vfs.File
	disk *Disk
}

func (r *segmentReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.File.ReadAt(data, offset)
	if fault := r.disk.readFault.Load(); fault != nil && *fault != nil && count > 0 {
		if err := (*fault)(data[:count]); err != nil {
			return 0, err
		}
	}
	return count, err
}
