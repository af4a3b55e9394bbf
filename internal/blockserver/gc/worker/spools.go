package worker

import (
	"slices"
	"sync"
	"sync/atomic"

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
	// memory is the last resort.
	memory      *spool.Spool
	activeIndex atomic.Int64

	mutex sync.Mutex
	// disks is replaced and never modified.
	disks []diskSpool
}

// diskSpool is a spool and the store whose directory has it. store is nil for the spool in memory.
type diskSpool struct {
	*spool.Spool
	store *store.Store
}

func (d diskSpool) listStores() []*store.Store {
	if d.store == nil {
		return nil
	}
	return []*store.Store{d.store}
}

func newSpoolSet(options Options) *spoolSet {
	return &spoolSet{options: options, receiver: spool.NewReceiver(), memory: spool.NewInMemory(memorySpoolSize)}
}

// listDisks returns the spool of each store that is open now.
func (s *spoolSet) listDisks() (disks []diskSpool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, opened := range s.options.Stores.ListOpenStores() {
		if index := slices.IndexFunc(s.disks, func(d diskSpool) bool { return d.store == opened }); index >= 0 {
			disks = append(disks, s.disks[index])
			continue
		}
		fileSystem, directory := opened.GetDirectory()
		disks = append(disks, diskSpool{spool.New(fileSystem, fileSystem.PathJoin(directory, spoolDirectoryName)), opened})
	}
	s.disks = slices.Clip(disks)
	return s.disks
}

func (s *spoolSet) listSpools() []diskSpool { return append(s.listDisks(), diskSpool{Spool: s.memory}) }

func (s *spoolSet) appendChunk(chunk []byte) error {
	return s.receiver.ReceiveChunk(chunk, s.appendRecord)
}

// appendRecord activates the next spool if the active one's store is offline or its write fails.
func (s *spoolSet) appendRecord(record spool.Record) error {
	disks, first := s.listDisks(), s.activeIndex.Load()
	storeCount := int64(len(disks))
	for offset := range storeCount {
		if index := (first + offset) % storeCount; disks[index].appendToDisk(record) == nil {
			s.activeIndex.CompareAndSwap(first, index)
			return nil
		}
	}
	return s.memory.AppendRecord(record)
}

func (d diskSpool) appendToDisk(record spool.Record) error {
	if err := d.store.Err(); err != nil {
		return err
	}
	return d.AppendRecord(record)
}

// openLiveSet returns the results of plan's cycle, and the stores whose disks have them.
func (s *spoolSet) openLiveSet(
	plan *protocol.SweepPlan, skipped []block.FamilyID,
) (live *spool.LiveSet, stores []*store.Store, err error) {
	var sources []*spool.Spool
	spools := s.listSpools()
	for index, cycles := range visitSpools(s, spools, (*spool.Spool).ListCycles) {
		if slices.Contains(cycles, plan.Cycle.GetNumber()) {
			sources, stores = append(sources, spools[index].Spool), append(stores, spools[index].listStores()...)
		}
	}
	live, err = runUnlessOffline(s.options.Scheduler, func() (*spool.LiveSet, error) {
		return spool.OpenLiveSet(sources, plan.Cycle, plan.ShardCount, skipped)
	}, stores...)
	return live, stores, err
}

// listCycles returns the cycles that have a result in any readable spool, ascending.
func (s *spoolSet) listCycles() []uint64 {
	cycles := slices.Concat(visitSpools(s, s.listSpools(), (*spool.Spool).ListCycles)...)
	slices.Sort(cycles)
	return slices.Compact(cycles)
}

// removeCycle deletes the results of a cycle. A file that it cannot delete is listed again after the next release.
func (s *spoolSet) removeCycle(cycle uint64) {
	s.receiver.RemoveCycle(cycle)
	visitSpools(s, s.listSpools(), func(target *spool.Spool) (struct{}, error) {
		return struct{}{}, target.RemoveCycle(cycle)
	})
}

// visitSpools returns the result of visit for each spool, or the zero value if its store is offline. It logs an error
// and continues.
func visitSpools[T any](s *spoolSet, spools []diskSpool, visit func(*spool.Spool) (T, error)) (results []T) {
	for index, target := range spools {
		stores := target.listStores()
		result, err := runUnlessOffline(s.options.Scheduler, func() (T, error) { return visit(target.Spool) }, stores...)
		if results = append(results, result); err != nil && checkOnline(stores) == nil {
			s.options.Logger.Warn("spool access failed", "store_index", index, "error", err)
		}
	}
	return results
}
