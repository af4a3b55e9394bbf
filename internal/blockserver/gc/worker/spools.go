package worker

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/spool"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	spoolDirectoryName = "spool"
	// memorySpoolSize bounds the results that are kept in memory because no disk accepts them.
	memorySpoolSize = 256 << 20
)

// spoolSet has a spool in the directory of each store, so that no single disk can stop the server's sweeps. One spool
// at a time receives chunks, and a sweep reads all of them.
type spoolSet struct {
	options  Options
	receiver *spool.Receiver
	// spools is parallel to options.Stores, and ends with one more that is in memory.
	spools      []*spool.Spool
	activeIndex atomic.Int64
}

func newSpoolSet(options Options) *spoolSet {
	set := &spoolSet{options: options, receiver: spool.NewReceiver()}
	for _, localStore := range options.Stores {
		fileSystem, directory := localStore.GetDirectory()
		set.spools = append(set.spools, spool.New(fileSystem, fileSystem.PathJoin(directory, spoolDirectoryName)))
	}
	set.spools = append(set.spools, spool.NewInMemory(memorySpoolSize))
	return set
}

func (s *spoolSet) appendChunk(chunk []byte) error {
	return s.receiver.ReceiveChunk(chunk, s.appendRecord)
}

// appendRecord activates the next spool if the active one's store is offline or its write fails.
func (s *spoolSet) appendRecord(record spool.Record) error {
	storeCount := int64(len(s.options.Stores))
	first := s.activeIndex.Load()
	for offset := range storeCount {
		if index := (first + offset) % storeCount; s.appendToDisk(index, record) == nil {
			s.activeIndex.CompareAndSwap(first, index)
			return nil
		}
	}
	return s.spools[storeCount].AppendRecord(record)
}

// appendToDisk uses the store's ballast on a full file system, because no space is freed without a result.
func (s *spoolSet) appendToDisk(index int64, record spool.Record) error {
	if err := s.options.Stores[index].Err(); err != nil {
		return err
	}
	if err := s.spools[index].AppendRecord(record); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	s.options.Stores[index].ReleaseBallast()
	return s.spools[index].AppendRecord(record)
}

// openLiveSet returns the results of plan's cycle, and the stores whose disks have them.
func (s *spoolSet) openLiveSet(
	plan *protocol.SweepPlan, skipped []block.FamilyID,
) (live *spool.LiveSet, stores []*store.Store, err error) {
	var sources []*spool.Spool
	for index, cycles := range visitSpools(s, (*spool.Spool).ListCycles) {
		if slices.Contains(cycles, plan.Cycle.GetNumber()) {
			sources, stores = append(sources, s.spools[index]), append(stores, s.listStores(index)...)
		}
	}
	live, err = runUnlessOffline(s.options.Scheduler, func() (*spool.LiveSet, error) {
		return spool.OpenLiveSet(sources, plan.Cycle, plan.ShardCount, skipped)
	}, stores...)
	return live, stores, err
}

// listStores returns the store of the spool at index, if it has one.
func (s *spoolSet) listStores(index int) []*store.Store {
	return s.options.Stores[index:min(index+1, len(s.options.Stores))]
}

// listCycles returns the cycles that have a result in any readable spool, ascending.
func (s *spoolSet) listCycles() []uint64 {
	cycles := slices.Concat(visitSpools(s, (*spool.Spool).ListCycles)...)
	slices.Sort(cycles)
	return slices.Compact(cycles)
}

// removeCycle deletes the results of a cycle. A file that it cannot delete is listed again after the next release.
func (s *spoolSet) removeCycle(cycle uint64) {
	s.receiver.RemoveCycle(cycle)
	visitSpools(s, func(target *spool.Spool) (struct{}, error) { return struct{}{}, target.RemoveCycle(cycle) })
}

// visitSpools returns the result of visit for each spool, or the zero value if its store is offline. It logs an error
// and continues.
func visitSpools[T any](s *spoolSet, visit func(*spool.Spool) (T, error)) (results []T) {
	for index, target := range s.spools {
		stores := s.listStores(index)
		result, err := runUnlessOffline(s.options.Scheduler, func() (T, error) { return visit(target) }, stores...)
		if results = append(results, result); err != nil && checkOnline(stores) == nil {
			s.options.Logger.Warn("spool access failed", "store_index", index, "error", err)
		}
	}
	return results
}
