package namespace

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A directory's usage is the sum of the logical sizes of its entries. This holds for deleted directories too, so a
// directory of any size is renamed, deleted and restored by updating only its ancestors.

// getLogicalSize returns the bytes of the current versions at and below file, which may be nil.
func getLogicalSize(reader state.Reader, file *protocol.FileInfo) uint64 {
	if file.GetType() == directoryType {
		return directoryUsage.Get(reader, state.NewKey(file.Inode)).GetLogicalBytes()
	}
	return file.GetRoot().GetSize()
}

// updateUsage records that an entry below each of directories has changed from oldSize to newSize.
func updateUsage(tx *state.Tx, directories []uint64, oldSize, newSize uint64) {
	if oldSize == newSize {
		return
	}
	for _, directory := range directories {
		key := state.NewKey(directory)
		directoryUsage.Put(tx, key, &catalogpb.Usage{
			LogicalBytes: directoryUsage.Get(tx, key).GetLogicalBytes() - oldSize + newSize,
		})
	}
}
