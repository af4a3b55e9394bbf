package store_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// step is an operation that is durable once it has succeeded.
type step struct {
	run func(*store.Store) error
	// before and after are the store's state around the step.
	before, after model
	// isAtomic is false if an interrupted step may have stored only some of its blocks.
	isAtomic bool
}

// workload is a fixed sequence of steps. The first stands for Open.
type workload []step

func (w *workload) addStep(isAtomic bool, update func(model), run func(*store.Store) error) {
	before := newModel()
	if len(*w) > 0 {
		before = (*w)[len(*w)-1].after
	}
	after := before.clone()
	update(after)
	*w = append(*w, step{run: run, before: before, after: after, isAtomic: isAtomic})
}

func (w *workload) addPuts(keys []block.Key) {
	for batch := range slices.Chunk(keys, 4) {
		w.addStep(false, func(m model) { m.putBlocks(batch) }, func(s *store.Store) error {
			s.SetRole(batch[0].Partition, generation, true)
			return s.Put(batch[0].Partition, generation, newModelBlocks(batch))
		})
	}
}

// addSweep adds a sweep that only Reclaim makes durable, as it must before it deallocates anything.
func (w *workload) addSweep(plan store.SweepPlan, live []block.Key) {
	w.addStep(true, func(m model) { m.sweepPartition(1, plan, live) }, func(s *store.Store) error {
		if _, err := s.Sweep(1, plan, iterateKeys(live)); err != nil {
			return err
		}
		return reclaimAll(s)
	})
}

func newKeys(partition block.PartitionID, transaction block.TransactionID, sequences ...uint32) (keys []block.Key) {
	for _, sequence := range sequences {
		keys = append(keys, newKey(partition, 1, transaction, sequence))
	}
	return keys
}

// newWorkload returns steps that put, join, fill, sweep, punch, compact, unlink and drop.
func newWorkload() (w workload) {
	w.addStep(true, func(model) {}, func(*store.Store) error { return nil })
	w.addStep(true, func(m model) { m.States[1] = frontier.SweepState{} }, func(s *store.Store) error {
		return s.CreateReplicas(map[block.PartitionID]frontier.SweepState{1: {}})
	})
	w.addPuts(newKeys(1, 3, 0, 1, 2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 16, 17, 18, 19, 20))
	w.addSweep(newFullPass(1, 4), newKeys(1, 3, 0, 1, 2, 3, 8, 9, 10, 12, 14, 18, 19, 20, 99))
	joined, joinState := newKeys(2, 3, 0, 1, 2), frontier.SweepState{Cycle: 1, Closed: newFrontier(4)}
	w.addStep(true, func(m model) { m.addMissing(2, joined, joinState) }, func(s *store.Store) error {
		s.SetRole(2, generation, true)
		_, err := s.AddMissing(2, joined, &joinState)
		return err
	})
	w.addStep(false, func(m model) { m.fillBlocks(joined[:2]) }, func(s *store.Store) error {
		_, err := s.Fill(newModelBlocks(joined[:2]))
		return err
	})
	w.addSweep(newFullPass(2, 4), newKeys(1, 3, 0, 3, 19))
	w.addPuts(newKeys(1, 6, 0, 1, 2))
	w.addStep(true, func(m model) { m.dropReplica(2) }, func(s *store.Store) error { return releaseReplica(s, 2) })
	w.addSweep(newFullPass(3, 7), newKeys(1, 6, 0))
	w.addSweep(newFullPass(4, 7), nil)
	return w
}

// runSteps opens a store and runs the workload until a step fails. It calls beforeStep with the index of each step.
func (w workload) runSteps(disk *storetest.Disk, beforeStep func(int)) (*store.Store, error) {
	s, err := store.Open(newOptions(disk))
	for position := 0; position < len(w) && err == nil; position++ {
		beforeStep(position)
		err = w[position].run(s)
	}
	return s, err
}

// requireRecovery checks the store on a disk that was last used during the step.
func (s step) requireRecovery(t *testing.T, disk vfs.FS) {
	f := openFixture(t, newOptions(disk))
	defer f.Close()
	observed := f.readModel()
	if s.isAtomic && !reflect.DeepEqual(observed, s.before) {
		require.Equal(t, s.after, observed)
	} else if !s.isAtomic {
		expected := s.before.clone()
		expected.putBlocks(slices.DeleteFunc(s.after.listKeys(), func(key block.Key) bool {
			return !s.after.Rows[key] || !observed.Rows[key]
		}))
		require.Equal(t, expected, observed)
	}
	f.requireNoLeak()
}

// copyCrashedDisks returns the disk as four kinds of crash leave it: with only synced data, with torn sectors and the
// unsynced unlinks of segments, with some of the unsynced new directory entries and pages, and with all of those.
func copyCrashedDisks(disk *storetest.Disk, random *rand.Rand) []vfs.FS {
	const directory = "/data/store/segments/"
	remaining, _ := disk.List(directory)
	torn := disk.Crash(random)
	names, _ := torn.List(directory)
	for _, name := range names {
		// The first listing excludes an unlink after the copy, and Stat a creation just before it.
		if _, err := disk.Stat(directory + name); err != nil && !slices.Contains(remaining, name) {
			_ = torn.Remove(directory + name)
		}
	}
	return []vfs.FS{
		disk.Crash(nil), torn,
		disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}),
		disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}),
	}
}

// TestCrashAtEveryOperation copies the disk before each create, write, sync, rename, punch and unlink of the workload.
// Every copy must recover to the state before or after the step in progress. The copies with only synced data make this
// test fail if a necessary fsync or flush is removed.
func TestCrashAtEveryOperation(t *testing.T) { crashAtEveryOperation(t, newWorkload()) }

func crashAtEveryOperation(t *testing.T, steps workload) {
	disk, random := storetest.NewDisk(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	images, current := make([][]vfs.FS, len(steps)), 0
	disk.SetFault(func(storetest.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		images[current] = append(images[current], copyCrashedDisks(disk, random)...)
		return nil
	})
	s, err := steps.runSteps(disk, func(position int) {
		mutex.Lock()
		defer mutex.Unlock()
		current = position
	})
	require.NoError(t, err)
	require.NoError(t, s.Close())
	require.Positive(t, s.Statistics().PunchedBytes)
	require.Positive(t, s.Statistics().CompactedBytes)
	require.Positive(t, s.Statistics().RemovedSegments)
	for position, step := range steps {
		t.Run(fmt.Sprintf("step=%d", position), func(t *testing.T) {
			for _, image := range images[position] {
				step.requireRecovery(t, image)
			}
		})
	}
}

// TestErrorAtEveryOperation fails each operation of the workload in turn, once or from then on. The process must
// survive, and the disk must recover to the state before or after the failed step, with and without a power loss.
func TestErrorAtEveryOperation(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		for _, isPersistent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/persistent=%t", errno.Error(), isPersistent), func(t *testing.T) {
				t.Parallel()
				number := int64(1)
				for failOperation(t, number, errno, isPersistent) {
					number++
				}
				require.Greater(t, number, int64(50))
			})
		}
	}
}

// failOperation runs the workload with an error at the given operation, and reports whether it had that many.
func failOperation(t *testing.T, number int64, errno syscall.Errno, isPersistent bool) bool {
	steps, disk := newWorkload(), storetest.NewDisk()
	var operationCount atomic.Int64
	disk.SetFault(func(operation storetest.Operation) error {
		if count := operationCount.Add(1); count < number || count > number && !isPersistent {
			return nil
		}
		return errno
	})
	current := 0
	s, err := steps.runSteps(disk, func(position int) { current = position })
	if s != nil {
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.Unavailable, errcode.NoSpace}, errcode.Classify(err), "%v", err)
		}
		// The error may arrive during Close.
		_ = s.Close()
	}
	disk.SetFault(nil)
	steps[current].requireRecovery(t, disk.Crash(rand.New(rand.NewPCG(uint64(number), 0))))
	steps[current].requireRecovery(t, disk)
	return operationCount.Load() >= number
}

// TestCrashDuringRecovery crashes at each operation of a replay of the tail, and of a rebuild of the index.
func TestCrashDuringRecovery(t *testing.T) {
	for _, isRebuild := range []bool{false, true} {
		f := newFixture(t)
		f.putBlocks(newModelBlocks(getKeys(newBlocks(1, 20, 1))), 3)
		expected := f.readModel()
		f.cutPower()
		disk, random := f.getDisk(), rand.New(rand.NewPCG(1, 1))
		if isRebuild {
			require.NoError(t, disk.RemoveAll("/data/store/index"))
		}
		var mutex sync.Mutex
		var images []vfs.FS
		disk.SetFault(func(storetest.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, copyCrashedDisks(disk, random)...)
			return nil
		})
		f.restart()
		require.NoError(t, f.Close())
		for _, image := range images {
			step{before: expected, after: expected, isAtomic: true}.requireRecovery(t, image)
		}
	}
}
