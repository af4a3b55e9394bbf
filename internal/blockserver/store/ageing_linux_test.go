package store_test

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const fullBlockSize = 4 << 20

var hasSinglePuts = flag.Bool("single-puts", false, "BenchmarkAgeing puts and frees each block by itself")

// unsizedFS hides the size of a small file system, so that the store has the segments of a large one and no reserve.
type unsizedFS struct{ vfs.FS }

func (unsizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, vfs.ErrUnsupported
}

// ageingStore receives the puts of the studio workload, and frees random ones.
type ageingStore struct {
	*fixture
	random      *rand.Rand
	content     []byte
	transaction block.TransactionID
	livePuts    [][]store.Block
}

// BenchmarkAgeing writes the file system of TMPDIR five times over at a fill of 93%, and reports the seeks that a read
// of a full block from the last turnover takes. TMPDIR must be an empty file system of a few GiB.
func BenchmarkAgeing(b *testing.B) {
	options := newOptions(unsizedFS{vfs.Default})
	options.Directory, options.Capacity = b.TempDir(), 1<<40
	measureFreeBytes := func() int {
		usage, err := vfs.Default.GetDiskUsage(options.Directory)
		require.NoError(b, err)
		if usage.TotalBytes > 16<<30 {
			b.Skip("TMPDIR is not a small file system")
		}
		return int(usage.AvailBytes)
	}
	capacity := measureFreeBytes()
	a := &ageingStore{
		fixture: newMemberFixture(b, options), random: rand.New(rand.NewPCG(1, 1)), content: make([]byte, fullBlockSize),
	}
	a.SeparateSmallBlocks(store.SmallBlockLength)
	var blockCount, seekCount int
	for writtenBytes := 0; writtenBytes < 5*capacity; writtenBytes = int(a.Statistics().PutBytes) {
		for measureFreeBytes() < capacity*7/100 {
			a.freeRandomPuts()
		}
		for _, lengths := range a.drawPublish() {
			for _, count := range a.putAndCountSeeks(lengths) {
				if writtenBytes > 4*capacity {
					blockCount, seekCount = blockCount+1, seekCount+count
				}
			}
		}
	}
	b.ReportMetric(float64(seekCount)/float64(blockCount), "seeks/block")
	b.ReportMetric(float64(capacity-measureFreeBytes())/float64(a.Usage().LiveBytes), "allocated/live")
	b.ReportMetric(float64(a.Statistics().CompactedBytes)/float64(a.Statistics().PutBytes), "moved/put")
}

// drawPublish returns the block lengths of each put of a patch or, one time in ten, of an append or a new file.
func (a *ageingStore) drawPublish() [][]int {
	const nodeLength, maxPutLength = 10 << 10, 7
	var lengths []int
	if a.random.IntN(10) == 0 {
		lengths = append(slices.Repeat([]int{fullBlockSize}, a.random.IntN(7)), 1+a.random.IntN(fullBlockSize-1))
	} else {
		for range 1 + a.random.IntN(6) {
			lengths = append(lengths, 1+a.random.IntN(2*fullBlockSize/7))
		}
	}
	putLength := maxPutLength
	if *hasSinglePuts {
		putLength = 1
	} else if lengths[0] == fullBlockSize {
		putLength = 4
	}
	return slices.Collect(slices.Chunk(append(lengths, nodeLength), putLength))
}

func (a *ageingStore) freeRandomPuts() {
	a.livePuts = slices.DeleteFunc(a.livePuts, func([]store.Block) bool { return a.random.IntN(50) == 0 })
	a.sweepPartition(newFullPass(a.getSweptCycle()+1, a.transaction+1), slices.Concat(a.livePuts...))
	require.NoError(a.t, reclaimAll(a.Store))
}

// putAndCountSeeks returns a count for each full block.
func (a *ageingStore) putAndCountSeeks(lengths []int) (seekCounts []int) {
	a.transaction++
	var blocks []store.Block
	for sequence, length := range lengths {
		id, content := newKey(1, 1, a.transaction, uint32(sequence)).ID, a.content[:length]
		blocks = append(blocks, store.Block{Family: 1, Pointer: block.NewPointer(id, content), Data: content})
	}
	a.putBlocks(blocks, len(blocks))
	if a.livePuts = append(a.livePuts, blocks); lengths[0] < fullBlockSize {
		return nil
	}
	for _, b := range blocks {
		if len(b.Data) == fullBlockSize {
			path, offset := a.LocateRecord(b.Key())
			seekCounts = append(seekCounts, a.countReadSeeks(path, offset))
		}
	}
	return seekCounts
}

// countReadSeeks counts the extents of a full block that start at least a track from the end of the previous one.
func (a *ageingStore) countReadSeeks(path string, offset int64) (seekCount int) {
	const trackSize, fiemapCommand, maxExtentCount = 1 << 20, 0xc020660b, fullBlockSize/4096 + 1
	type extent struct {
		logicalStart, physicalStart, length int64
		_                                   [32]byte
	}
	fiemap := struct {
		start, length                 int64
		_, foundCount, extentCount, _ uint32
		extents                       [maxExtentCount]extent
	}{start: offset, length: fullBlockSize, extentCount: maxExtentCount}
	file, err := os.Open(path)
	require.NoError(a.t, err)
	defer file.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapCommand, uintptr(unsafe.Pointer(&fiemap)))
	require.Zero(a.t, errno)
	headOffset := int64(-trackSize)
	for _, found := range fiemap.extents[:fiemap.foundCount] {
		if distance := found.physicalStart - headOffset; max(distance, -distance) >= trackSize {
			seekCount++
		}
		headOffset = found.physicalStart + found.length
	}
	return seekCount
}
