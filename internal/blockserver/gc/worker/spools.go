package worker

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/spool"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const spoolDirectoryName = "spool"

// spoolSet has a spool in the directory of each store, so that no single disk can stop the server's sweeps. One spool
// at a time receives results. A cycle whose results are split between two is not swept, and the next cycle covers it.
type spoolSet struct {
	options Options
	// spools is parallel to options.Stores.
	spools      []*spool.Spool
	activeIndex atomic.Int64
}

func newSpoolSet(options Options) *spoolSet {
	set := &spoolSet{options: options}
	for _, localStore := range options.Stores {
		fileSystem, directory := localStore.GetDirectory()
		set.spools = append(set.spools, spool.New(fileSystem, fileSystem.PathJoin(directory, spoolDirectoryName)))
	}
	return set
}

// appendChunk activates the next spool if the active one's store is offline or its write fails.
func (s *spoolSet) appendChunk(chunk []byte) (err error) {
	for range s.spools {
		index := s.activeIndex.Load()
		if err = s.options.Stores[index].Err(); err == nil {
			if err = s.appendToSpool(int(index), chunk); !errors.Is(err, spool.ErrWrite) {
				return err
			}
		}
		s.activeIndex.CompareAndSwap(index, (index+1)%int64(len(s.spools)))
	}
	return err
}

// appendToSpool uses the store's ballast on a full file system, because no space is freed without a result.
func (s *spoolSet) appendToSpool(index int, chunk []byte) error {
	if err := s.spools[index].AppendChunk(chunk); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	s.options.Stores[index].ReleaseBallast()
	return s.spools[index].AppendChunk(chunk)
}

// openLiveSet returns the results of plan's cycle and the store that has them, or else the active spool's error. It
// searches every spool, because a failure or a restart may have changed the active one since marking.
func (s *spoolSet) openLiveSet(
	plan *protocol.SweepPlan, skipped []block.FamilyID,
) (*spool.LiveSet, *store.Store, error) {
	var firstError error
	activeIndex := int(s.activeIndex.Load())
	for offset := range s.spools {
		index := (activeIndex + offset) % len(s.spools)
		live, err := runUnlessOffline(s.options.Scheduler, func() (*spool.LiveSet, error) {
			return s.spools[index].OpenLiveSet(plan.Cycle, plan.ShardCount, skipped)
		}, s.options.Stores[index])
		if err == nil {
			return live, s.options.Stores[index], nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, nil, firstError
}

// listCycles returns the cycles that have a result in any readable spool, ascending.
func (s *spoolSet) listCycles() []uint64 {
	cycles := slices.Concat(visitSpools(s, (*spool.Spool).ListCycles)...)
	slices.Sort(cycles)
	return slices.Compact(cycles)
}

// removeCycle deletes the results of a cycle. A file that it cannot delete is listed again after the next release.
func (s *spoolSet) removeCycle(cycle uint64) {
	visitSpools(s, func(target *spool.Spool) (struct{}, error) { return struct{}{}, target.RemoveCycle(cycle) })
}

// visitSpools returns the results of visit for the spools of online stores. It logs an error and continues.
func visitSpools[T any](s *spoolSet, visit func(*spool.Spool) (T, error)) (results []T) {
	for index, localStore := range s.options.Stores {
		result, err := runUnlessOffline(s.options.Scheduler, func() (T, error) { return visit(s.spools[index]) }, localStore)
		if err == nil {
			results = append(results, result)
		} else if localStore.Err() == nil {
			s.options.Logger.Warn("spool cleanup failed", "store", localStore.ID(), "error", err)
		}
	}
	return results
}
