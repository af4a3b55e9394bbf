package scale_test

import (
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

var versionsPerFile = flag.Uint64("versions-per-file", 10, "versions of each generated file, at least 2")

// The prefixes are those of the catalog's stored format.
var (
	entries        = state.NewTable[protocol.FileInfo](1)
	locations      = state.NewTable[catalogpb.Location](3)
	versions       = state.NewTable[catalogpb.Version](4)
	versionRoots   = state.NewTable[catalogpb.VersionRoot](5)
	directoryUsage = state.NewTable[catalogpb.Usage](14)
	purgeQueue     = state.NewTable[catalogpb.Task](20)
	lastID         = state.NewCounter(41)
)

const (
	directoryCount = 10
	fileSize       = 2 << 30
	modifiedTime   = 1_800_000_000e9
	author         = "artist"
	// supersededEpoch is never reached, so the generated versions stay retained under any retention setting.
	supersededEpoch = 1 << 30

	rootInode           = 1
	firstDirectoryInode = 2
	firstFileInode      = firstDirectoryInode + directoryCount
)

// namespace describes generated files of one family each, in directoryCount directories. Their blocks do not exist.
type namespace struct{ filesPerDirectory uint64 }

func (n namespace) countFiles() uint64 { return directoryCount * n.filesPerDirectory }

func formatDirectoryName(directory uint64) string { return fmt.Sprint("show-", directory) }

func formatFileName(file uint64) string { return fmt.Sprintf("frame-%09d.exr", file) }

func (n namespace) formatPath(file uint64) string {
	return "/" + formatDirectoryName(file/n.filesPerDirectory) + "/" + formatFileName(file)
}

func getInode(file uint64) uint64 { return firstFileInode + file**versionsPerFile }

func getFamily(file uint64) uint64 { return file + 1 }

func newRoot(family, version uint64) *protocol.Root {
	root := tree.NewRoot(block.FamilyID(family), blockSize)
	id := block.ID{Transaction: block.TransactionID(version), Sequence: 6, Partition: scatterPartition(version)}
	root.Size, root.Pointer = fileSize, block.NewPointer(id, state.NewKey(version))
	return root.Encode()
}

// newEntry returns the entry at index in key order: the directories, then the files.
func (n namespace) newEntry(index uint64) (*catalogpb.Location, *protocol.FileInfo) {
	if index < directoryCount {
		inode := firstDirectoryInode + index
		return &catalogpb.Location{Parent: rootInode, Name: formatDirectoryName(index)},
			&protocol.FileInfo{Type: protocol.FileType_FILE_TYPE_DIRECTORY, Inode: inode, Version: inode, Mode: 0o755}
	}
	file := index - directoryCount
	version := getInode(file) + *versionsPerFile - 1
	return &catalogpb.Location{Parent: firstDirectoryInode + file/n.filesPerDirectory, Name: formatFileName(
			file)}, &protocol.FileInfo{
			Inode: getInode(file), Version: version, Root: newRoot(getFamily(file), version),
			Mode: 0o644, Owner: author, Author: author, ModifiedTime: modifiedTime + int64(version),
		}
}

func newVersionRow(index uint64) (state.Key, *catalogpb.Version) {
	file, version := index/(*versionsPerFile), firstFileInode+index
	row := &catalogpb.Version{Family: getFamily(file), Inode: getInode(file)}
	if version != row.Inode {
		row.Previous = version - 1
	}
	if index%*versionsPerFile < *versionsPerFile-1 {
		row.SupersededEpoch, row.Author, row.ModifiedTime = supersededEpoch, author, modifiedTime+int64(version)
	}
	return state.NewKey(version), row
}

// importFiles adds the files to the state of a new catalog.
func (n namespace) importFiles(b *testing.B, machine *state.Machine) {
	entryCount, versionCount := directoryCount+n.countFiles(), *versionsPerFile*n.countFiles()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	importRows(&group, machine, entries, entryCount, func(index uint64) (state.Key, *protocol.FileInfo) {
		location, file := n.newEntry(index)
		return state.NewKey(location.Parent).AppendText(location.Name), file
	})
	importRows(&group, machine, locations, entryCount, func(index uint64) (state.Key, *catalogpb.Location) {
		location, file := n.newEntry(index)
		return state.NewKey(file.Inode), location
	})
	importRows(&group, machine, versions, versionCount, newVersionRow)
	importRows(&group, machine, versionRoots, versionCount, func(index uint64) (state.Key, *catalogpb.VersionRoot) {
		version := firstFileInode + index
		return state.NewKey(getFamily(index/(*versionsPerFile)), version), &catalogpb.VersionRoot{
			Root: newRoot(0, version), CreatedRevision: 1,
		}
	})
	importRows(&group, machine, directoryUsage, directoryCount, func(index uint64) (state.Key, *catalogpb.Usage) {
		return state.NewKey(firstDirectoryInode + index), &catalogpb.Usage{LogicalBytes: n.filesPerDirectory * fileSize}
	})
	supersededPerFile := *versionsPerFile - 1
	importRows(&group, machine, purgeQueue, supersededPerFile*n.countFiles(),
		func(index uint64) (state.Key, *catalogpb.Task) {
			return state.NewKey(supersededEpoch, getInode(index/supersededPerFile)+index%supersededPerFile), &catalogpb.Task{
				Kind: catalogpb.Task_PURGE_VERSION,
			}
		})
	require.NoError(b, group.Wait())
	appliedIndex, _ := machine.GetApplied()
	machine.Rewrite(appliedIndex, func(tx *state.Tx) { lastID.Set(tx, firstFileInode+versionCount) })
	require.NoError(b, machine.Sync())
}

// importRows generates a table in shards, which use all cores.
func importRows[Row any](
	group *errgroup.Group,
	machine *state.Machine,
	table state.Table[Row],
	rowCount uint64,
	newRow func(index uint64) (state.Key, *Row),
) {
	const shardRowCount = 2_000_000
	for first := uint64(0); first < rowCount; first += shardRowCount {
		group.Go(func() error {
			return table.Import(machine, func(yield func(state.Key, *Row) bool) {
				for offset := range min(shardRowCount, rowCount-first) {
					if !yield(newRow(first + offset)) {
						return
					}
				}
			})
		})
	}
}
