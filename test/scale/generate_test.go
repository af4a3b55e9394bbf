package scale_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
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

var (
	versionsPerFile = flag.Uint64("versions-per-file", 10, "versions of each generated file, at least 2")
	cacheDirectory  = flag.String("cache-directory", "", "keeps the generated tables for later runs")
)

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

// namespace describes generated files in directoryCount directories. Those of the first one share a family, and each
// other file has its own. Their blocks do not exist.
type namespace struct{ filesPerDirectory uint64 }

func (n namespace) countFiles() uint64 { return directoryCount * n.filesPerDirectory }

func formatDirectoryName(directory uint64) string { return fmt.Sprint("show-", directory) }

func formatFileName(file uint64) string { return fmt.Sprintf("frame-%09d.exr", file) }

func (n namespace) formatPath(file uint64) string {
	return "/" + formatDirectoryName(file/n.filesPerDirectory) + "/" + formatFileName(file)
}

func getInode(file uint64) uint64 { return firstFileInode + file**versionsPerFile }

func (n namespace) getFamily(file uint64) uint64 { return max(file+1, n.filesPerDirectory) }

// computeTime returns times whose low bytes do not compress, like those of a clock.
func computeTime(version uint64) int64 { return modifiedTime + int64(version*2654435761%(1<<40)) }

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
			Inode: getInode(file), Version: version, Root: newRoot(n.getFamily(file), version),
			Mode: 0o644, Owner: author, Author: author, ModifiedTime: computeTime(version),
			ChangedTime: computeTime(version), CommitTime: computeTime(version), StartRevision: 1,
		}
}

func (n namespace) newVersionRow(index uint64) (state.Key, *catalogpb.Version) {
	file, version := index/(*versionsPerFile), firstFileInode+index
	row := &catalogpb.Version{Family: n.getFamily(file), Inode: getInode(file)}
	if version != row.Inode {
		row.Previous = version - 1
	}
	if index%*versionsPerFile < *versionsPerFile-1 {
		row.SupersededEpoch, row.Author, row.ModifiedTime = supersededEpoch, author, computeTime(version)
		row.CommitTime, row.Path = row.ModifiedTime, n.formatPath(file)
	}
	return state.NewKey(version), row
}

// importFiles adds the files to the state of a new catalog. It generates them in a subdirectory of directory, unless an
// earlier call has.
func (n namespace) importFiles(b *testing.B, machine *state.Machine, directory string) {
	directory = filepath.Join(directory, fmt.Sprintf("%d-files-%d-versions", n.countFiles(), *versionsPerFile))
	if _, err := os.Stat(directory); err != nil {
		writer := &tableWriter{machine: machine, directory: directory + ".partial"}
		require.NoError(b, os.RemoveAll(writer.directory))
		require.NoError(b, n.writeTables(writer))
		require.NoError(b, os.Rename(writer.directory, directory))
	}
	shards, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(b, err)
	require.NoError(b, machine.ImportFiles(shards...))
	appliedIndex, _ := machine.GetApplied()
	machine.Rewrite(appliedIndex, func(tx *state.Tx) { lastID.Set(tx, getInode(n.countFiles())) })
	require.NoError(b, machine.Sync())
}

// tableWriter gives each shard of a table a subdirectory.
type tableWriter struct {
	machine    *state.Machine
	directory  string
	group      errgroup.Group
	shardCount int
}

func (n namespace) writeTables(writer *tableWriter) error {
	entryCount, versionCount := directoryCount+n.countFiles(), *versionsPerFile*n.countFiles()
	writer.group.SetLimit(runtime.GOMAXPROCS(0))
	writeRows(writer, entries, entryCount, func(index uint64) (state.Key, *protocol.FileInfo) {
		location, file := n.newEntry(index)
		return state.NewKey(location.Parent).AppendText(location.Name), file
	})
	writeRows(writer, locations, entryCount, func(index uint64) (state.Key, *catalogpb.Location) {
		location, file := n.newEntry(index)
		return state.NewKey(file.Inode), location
	})
	writeRows(writer, versions, versionCount, n.newVersionRow)
	writeRows(writer, versionRoots, versionCount, func(index uint64) (state.Key, *catalogpb.VersionRoot) {
		version := firstFileInode + index
		return state.NewKey(n.getFamily(index/(*versionsPerFile)), version), &catalogpb.VersionRoot{
			Root: newRoot(0, version), CreatedRevision: 1,
		}
	})
	writeRows(writer, directoryUsage, directoryCount, func(index uint64) (state.Key, *catalogpb.Usage) {
		return state.NewKey(firstDirectoryInode + index), &catalogpb.Usage{LogicalBytes: n.filesPerDirectory * fileSize}
	})
	supersededPerFile := *versionsPerFile - 1
	writeRows(writer, purgeQueue, supersededPerFile*n.countFiles(),
		func(index uint64) (state.Key, *catalogpb.Task) {
			return state.NewKey(supersededEpoch, getInode(index/supersededPerFile)+index%supersededPerFile), &catalogpb.Task{
				Kind: catalogpb.Task_PURGE_VERSION,
			}
		})
	return writer.group.Wait()
}

// writeRows generates a table in shards, which use all cores.
func writeRows[Row any](
	writer *tableWriter, table state.Table[Row], rowCount uint64, newRow func(index uint64) (state.Key, *Row),
) {
	const shardRowCount = 2_000_000
	for first := uint64(0); first < rowCount; first += shardRowCount {
		writer.shardCount++
		directory := filepath.Join(writer.directory, fmt.Sprint(writer.shardCount))
		writer.group.Go(func() error {
			return table.WriteFiles(writer.machine, directory, func(yield func(state.Key, *Row) bool) {
				for offset := range min(shardRowCount, rowCount-first) {
					if !yield(newRow(first + offset)) {
						return
					}
				}
			})
		})
	}
}
