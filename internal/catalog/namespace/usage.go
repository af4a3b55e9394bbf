package namespace

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A directory's usage is the sum of the usages of its entries. This holds for deleted directories too, so a
// directory of any size is renamed, deleted and restored by updating only its ancestors.

// usage is the size of the current versions at and below an entry. Sparse files need more than 64 bits.
type usage struct {
	highBytes, lowBytes uint64
	// metadataBytes estimates the catalog space of the entries.
	metadataBytes uint64
}

// entryOverhead is the metadataBytes of an entry without extended attributes or a symlink target.
const entryOverhead = 256

func decodeUsage(row *catalogpb.Usage) usage {
	return usage{row.GetLogicalBytesHigh(), row.GetLogicalBytes(), row.GetMetadataBytes()}
}

// getUsage returns the usage of file, which may be nil.
func getUsage(reader state.Reader, file *protocol.FileInfo) usage {
	if file == nil {
		return usage{}
	}
	total := usage{lowBytes: file.Root.GetSize()}
	if file.Type == directoryType {
		total = decodeUsage(directoryUsage.Get(reader, state.NewKey(file.Inode)))
	}
	total.metadataBytes += measureMetadata(file)
	return total
}

// measureMetadata returns the metadataBytes of file alone.
func measureMetadata(file *protocol.FileInfo) uint64 {
	total := entryOverhead + uint64(len(file.SymlinkTarget))
	for _, attribute := range file.ExtendedAttributes {
		total += uint64(len(attribute.Name) + len(attribute.Value))
	}
	return total
}

// replacePart returns u + added - removed.
func (u usage) replacePart(removed, added usage) usage {
	low, carry := bits.Add64(u.lowBytes, added.lowBytes, 0)
	low, borrow := bits.Sub64(low, removed.lowBytes, 0)
	high := u.highBytes + added.highBytes + carry
	// A sum that v0.1.0 wrote may lack its high bits, and lacks its metadata.
	metadata := u.metadataBytes - min(u.metadataBytes, removed.metadataBytes) + added.metadataBytes
	return usage{high - min(high, removed.highBytes+borrow), low, metadata}
}

func (u usage) hasMoreBytes(other usage) bool {
	return cmp.Or(cmp.Compare(u.highBytes, other.highBytes), cmp.Compare(u.lowBytes, other.lowBytes)) > 0
}

// getBytes saturates at the highest int64.
func (u usage) getBytes() uint64 {
	if u.highBytes != 0 {
		return math.MaxInt64
	}
	return min(u.lowBytes, math.MaxInt64)
}

func (u usage) formatBytes() string {
	return new(big.Int).SetBytes(state.NewKey(u.highBytes, u.lowBytes)).String()
}

// updateUsage records that an entry below each of directories has changed from removed to added.
func updateUsage(tx *state.Tx, directories []uint64, removed, added usage) {
	if removed != added {
		for _, directory := range directories {
			updateDirectory(tx, directory, removed, added, pathExtent{})
		}
	}
}

// updateDirectory is updateUsage for one directory, which also has a path of the given extent below it.
func updateDirectory(tx *state.Tx, directory uint64, removed, added usage, extent pathExtent) {
	row := directoryUsage.Get(tx, state.NewKey(directory))
	previousTotal, previousExtent := decodeUsage(row), decodeExtent(row)
	total, extent := previousTotal.replacePart(removed, added), previousExtent.union(extent)
	if state.GetLevel(tx) < feature.Level2 {
		total, extent = usage{lowBytes: total.lowBytes}, pathExtent{}
	}
	if total != previousTotal || extent != previousExtent {
		directoryUsage.Put(tx, state.NewKey(directory), &catalogpb.Usage{
			LogicalBytes: total.lowBytes, LogicalBytesHigh: total.highBytes, MetadataBytes: total.metadataBytes,
			MaximumDepth: extent.depth, MaximumLength: extent.length,
		})
	}
}
