package store_test

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

const (
	// smallCapacity gives segments of 64 KiB.
	smallCapacity = 16 << 20
	generation    = 1
)

// fixture is a store that can be restarted.
type fixture struct {
	*store.Store
	t       require.TestingT
	options store.Options
}

func newOptions(fileSystem vfs.FS) store.Options {
	return store.Options{
		FS: fileSystem, Directory: "/data/store", ClusterID: "test", Capacity: smallCapacity, Random: rand.NewPCG(1, 2),
	}
}

// openFixture opens a store, which the caller closes.
func openFixture(t require.TestingT, options store.Options) *fixture {
	opened, err := store.Open(options)
	require.NoError(t, err)
	return &fixture{Store: opened, t: t, options: options}
}

// newFixture returns a store on a new in-memory disk that is a member of partition 1.
func newFixture(t testing.TB) *fixture { return newMemberFixture(t, newOptions(storetest.NewDisk())) }

// newDiskFixture is newFixture on the real file system.
func newDiskFixture(t testing.TB, capacity int64) *fixture {
	options := newOptions(vfs.Default)
	options.Directory, options.Capacity = t.TempDir(), capacity
	return newMemberFixture(t, options)
}

func newMemberFixture(t testing.TB, options store.Options) *fixture {
	f := openFixture(t, options)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	f.createReplica(1)
	return f
}

func (f *fixture) createReplica(partition block.PartitionID) {
	require.NoError(f.t, f.CreateReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}))
	f.SetRole(partition, generation, true)
}

func (f *fixture) getDisk() *storetest.Disk { return f.options.FS.(*storetest.Disk) }

// restart closes the store, opens it again and makes it a member of all its partitions.
func (f *fixture) restart() {
	require.NoError(f.t, f.Close())
	f.Store = openFixture(f.t, f.options).Store
	for _, replica := range f.ListReplicas() {
		f.SetRole(replica.Partition, generation, true)
	}
}

// cutPower switches the next restart to the disk's synced state.
func (f *fixture) cutPower() { f.options.FS = f.getDisk().Crash(nil) }

func (f *fixture) crashAndRestart() {
	f.cutPower()
	f.restart()
}

func newKey(
	partition block.PartitionID, family block.FamilyID, transaction block.TransactionID, sequence uint32,
) block.Key {
	return block.Key{Family: family, ID: block.ID{Transaction: transaction, Sequence: sequence, Partition: partition}}
}

// newBlock returns a block whose pseudorandom content is a function of its key and length.
func newBlock(key block.Key, length int) store.Block {
	var seed [32]byte
	for position, field := range []uint64{
		uint64(key.Partition), uint64(key.Family), uint64(key.Transaction), uint64(key.Sequence),
	} {
		binary.LittleEndian.PutUint64(seed[8*position:], field)
	}
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return store.Block{Family: key.Family, Pointer: block.NewPointer(key.ID, data), Data: data}
}

// newBlocks returns count blocks of one transaction in partition 1 and family 1.
func newBlocks(transaction block.TransactionID, count, length int) []store.Block {
	blocks := make([]store.Block, count)
	for sequence := range blocks {
		blocks[sequence] = newBlock(newKey(1, 1, transaction, uint32(sequence)), length)
	}
	return blocks
}

// selectBlocks returns the blocks whose index is a multiple of stride.
func selectBlocks(blocks []store.Block, stride int) (selected []store.Block) {
	for position := 0; position < len(blocks); position += stride {
		selected = append(selected, blocks[position])
	}
	return selected
}

func getKeys(blocks []store.Block) (keys []block.Key) {
	for _, b := range blocks {
		keys = append(keys, b.Key())
	}
	return keys
}

func iterateKeys(keys []block.Key) iter.Seq2[block.Key, error] {
	return func(yield func(block.Key, error) bool) {
		for _, key := range slices.SortedFunc(slices.Values(keys), block.Key.Compare) {
			if !yield(key, nil) {
				return
			}
		}
	}
}

func newFrontier(end block.TransactionID) frontier.Set {
	return frontier.NewSet(frontier.Range{First: 1, End: end})
}

// newFullPass returns the plan of a full pass in which the transactions below closedEnd are closed.
func newFullPass(cycle uint64, closedEnd block.TransactionID) store.SweepPlan {
	return store.SweepPlan{Cycle: cycle, Closed: newFrontier(closedEnd)}
}

// putBlocks puts blocks in requests of batchLength.
func (f *fixture) putBlocks(blocks []store.Block, batchLength int) {
	for batch := range slices.Chunk(blocks, batchLength) {
		require.NoError(f.t, f.Put(batch[0].Key().Partition, generation, batch))
	}
}

func (f *fixture) sweepPartition(plan store.SweepPlan, live []store.Block) store.SweepResult {
	result, err := f.Sweep(1, plan, iterateKeys(getKeys(live)))
	require.NoError(f.t, err)
	return result
}

// releaseReplica drops a replica as a former member does.
func releaseReplica(s *store.Store, partition block.PartitionID) error {
	replica, _ := s.GetReplica(partition)
	s.SetRole(partition, replica.Generation, false)
	return s.DropReplica(partition)
}

func reclaimAll(s *store.Store) error {
	for {
		if hasMore, err := s.Reclaim(); !hasMore {
			return err
		}
	}
}

func (f *fixture) requireReadable(blocks ...store.Block) {
	for _, b := range blocks {
		content, err := f.Get(b.Family, b.Pointer)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(b.Data, content.Bytes), "content of block %s", b.Key())
		content.Release()
	}
}

// listRows reads a whole listing in small pages.
func (f *fixture) listRows(partition block.PartitionID, filter store.RowFilter) (rows []store.Row) {
	for after := (block.Key{}); ; after = rows[len(rows)-1].Key {
		page, err := f.ListRows(partition, filter, after, 7)
		require.NoError(f.t, err)
		if rows = append(rows, page.Rows...); !page.HasMore {
			return rows
		}
	}
}

func (f *fixture) getSweptCycle() uint64 {
	replica, exists := f.GetReplica(1)
	require.True(f.t, exists)
	return replica.SweepState.Cycle
}

// listFiles returns the sorted paths in a subdirectory of the store.
func (f *fixture) listFiles(subdirectory string) (paths []string) {
	directory := f.options.FS.PathJoin(f.options.Directory, subdirectory)
	names, err := f.options.FS.List(directory)
	require.NoError(f.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, f.options.FS.PathJoin(directory, name))
	}
	return paths
}

// corruptBlock inverts the byte at offset from the start of the content in every record of b.
func (f *fixture) corruptBlock(b store.Block, offset int) {
	recordCount, firstChunk := 0, b.Data[:min(len(b.Data), record.ChunkSize)]
	for _, path := range f.listFiles("segments") {
		content, err := storetest.ReadFile(f.options.FS, path)
		require.NoError(f.t, err)
		for start := bytes.LastIndex(content, firstChunk); start >= 0; start = bytes.LastIndex(content[:start], firstChunk) {
			require.NoError(f.t,
				storetest.OverwriteFile(f.options.FS, path, int64(start+offset), []byte{^content[start+offset]}))
			recordCount++
		}
	}
	require.Positive(f.t, recordCount, "records of block %s", b.Key())
}
