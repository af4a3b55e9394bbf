package scale_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/spool"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	targetRowCount = 100_000_000
	storeCount     = 12
	replicaCount   = 32 * storeCount
	// A family has blocksPerFamily blocks in each partition, of which the last is dead. The others form one run of the
	// mark's result, whose runs have about 7 keys in a cluster of the target size.
	blocksPerFamily = 8
	familiesPerPut  = 1024
	generation      = 1
)

var fillDirectory = flag.String("fill-directory", "",
	"set by BenchmarkBlockServer for the child process that fills the stores")

// BenchmarkBlockServer fills 12 stores with 1-byte blocks in a child process that ends by SIGKILL. It then opens the
// stores, and sweeps a full pass from a spooled result.
func BenchmarkBlockServer(b *testing.B) {
	familyCount := scaleCount(targetRowCount/(replicaCount*blocksPerFamily)) + 1
	if *fillDirectory != "" {
		measureStep(b, "fill", func() { fillStores(b, openStores(b, *fillDirectory), familyCount) })
		reportPeakMemory(b, "fill", os.Getpid())
		require.NoError(b, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	directory := b.TempDir()
	child := exec.Command(os.Args[0], "-test.v", "-test.bench="+b.Name(), fmt.Sprint("-scale=", *scale),
		"-fill-directory="+directory)
	child.Env = append(os.Environ(), "TMPDIR="+directory)
	output, err := child.CombinedOutput()
	b.Logf("output of the child process:\n%s", output)
	require.EqualError(b, err, "signal: killed")

	var stores []*store.Store
	measureStep(b, "restart", func() {
		stores = openStores(b, directory)
		for partition := block.PartitionID(1); partition <= replicaCount; partition++ {
			last := newBlock(partition, familyCount, 0)
			require.NoError(b, stores[partition%storeCount].CheckBlock(last.Family, last.Pointer))
		}
	})
	results, cycle := spool.New(vfs.Default, filepath.Join(directory, "spool")), &protocol.CycleID{Number: 1}
	spoolLiveKeys(b, results, cycle, familyCount)
	measureStep(b, "sweep", func() {
		live, err := spool.OpenLiveSet([]*spool.Spool{results}, cycle, 1, nil)
		require.NoError(b, err)
		sweepStores(b, stores, live, familyCount)
	})
	reportPeakMemory(b, "sweep", os.Getpid())
}

func openStores(b *testing.B, directory string) []*store.Store {
	stores := make([]*store.Store, storeCount)
	for index := range stores {
		opened, err := store.Open(store.Options{
			FS: vfs.Default, Directory: filepath.Join(directory, fmt.Sprint("store-", index)), ClusterID: "scale",
			Random: rand.NewPCG(rand.Uint64(), 0),
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, opened.Close()) })
		stores[index] = opened
	}
	return stores
}

func newKey(partition block.PartitionID, familyNumber int, sequence uint32) block.Key {
	transaction, _ := block.LeaseID(familyNumber).Transactions()
	return block.Key{
		Family: block.FamilyID(transaction), ID: block.ID{Transaction: transaction, Sequence: sequence, Partition: partition},
	}
}

func newBlock(partition block.PartitionID, familyNumber int, sequence uint32) store.Block {
	key, content := newKey(partition, familyNumber, sequence), []byte{byte(familyNumber)}
	return store.Block{Family: key.Family, Pointer: block.NewPointer(key.ID, content), Data: content}
}

func fillStores(b *testing.B, stores []*store.Store, familyCount int) {
	var group errgroup.Group
	group.SetLimit(storeCount)
	for partition := block.PartitionID(1); partition <= replicaCount; partition++ {
		group.Go(func() error { return fillReplica(stores[partition%storeCount], partition, familyCount) })
	}
	require.NoError(b, group.Wait())
}

func fillReplica(disk *store.Store, partition block.PartitionID, familyCount int) error {
	if err := disk.CreateReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}); err != nil {
		return err
	}
	disk.SetRole(partition, generation, true)
	var blocks []store.Block
	for familyNumber := 1; familyNumber <= familyCount; familyNumber++ {
		for sequence := range uint32(blocksPerFamily) {
			blocks = append(blocks, newBlock(partition, familyNumber, sequence))
		}
		if familyNumber%familiesPerPut == 0 || familyNumber == familyCount {
			if err := disk.Put(partition, generation, blocks); err != nil {
				return err
			}
			blocks = blocks[:0]
		}
	}
	return nil
}

func spoolLiveKeys(b *testing.B, results *spool.Spool, cycle *protocol.CycleID, familyCount int) {
	receiver := spool.NewReceiver()
	encoder := shardresult.Encoder{
		Shard: &protocol.ShardID{Cycle: cycle}, MaxChunkSize: 1 << 20,
		Send: func(_ context.Context, chunk []byte) error { return receiver.ReceiveChunk(chunk, results.AppendRecord) },
	}
	coverage := &shardresult.Coverage{}
	for partition := block.PartitionID(1); partition <= replicaCount; partition++ {
		coverage.Partitions = append(coverage.Partitions, partition)
	}
	for familyNumber := 1; familyNumber <= familyCount; familyNumber++ {
		var keys []block.Key
		for _, partition := range coverage.Partitions {
			for sequence := range uint32(blocksPerFamily - 1) {
				keys = append(keys, newKey(partition, familyNumber, sequence))
			}
		}
		require.NoError(b, encoder.WriteKeys(b.Context(), keys, nil))
	}
	require.NoError(b, encoder.WriteKeys(b.Context(), nil, coverage))
}

// sweepStores sweeps one replica at a time, in the order of a block server's sweeper.
func sweepStores(b *testing.B, stores []*store.Store, live *spool.LiveSet, familyCount int) {
	_, end := block.LeaseID(familyCount).Transactions()
	plan := store.SweepPlan{Cycle: 1, Closed: frontier.NewSet(frontier.Range{First: 1, End: end})}
	for _, partition := range live.Partitions {
		keys, err := live.ReadKeys(partition)
		require.NoError(b, err)
		result, err := stores[partition%storeCount].Sweep(partition, plan, keys)
		require.NoError(b, err)
		require.Equal(b, store.SweepResult{FreedCount: int64(familyCount), FreedBytes: int64(familyCount)}, result)
	}
	for _, disk := range stores {
		require.NoError(b, disk.Flush())
	}
}
