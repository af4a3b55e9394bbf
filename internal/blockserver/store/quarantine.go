package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// quarantineCycleCount is the number of cycles after the first one that is swept. That cycle and the next may have
// begun before the store's last put was committed.
const quarantineCycleCount = 2

// salvager reads the quarantined extents again: those in which recovery found no record to index. Most are torn writes
// or unused space, but a transient fault makes an acknowledged record look the same. So they stay allocated until
// sweeps have shown that the store lacks no live block.
type salvager struct {
	disk   *disk
	tables *tables
	log    *writeLog

	// releaseCycle is 0 until every replica has been swept since Open.
	releaseCycle uint64
	// nextScanCycle limits the scans to one for each cycle.
	nextScanCycle uint64
}

// runStep appends the quarantined records that have become readable to the log, and ends the quarantine once it is due.
func (v *salvager) runStep() error {
	v.tables.mutex.Lock()
	quarantined := maps.Clone(v.tables.quarantined)
	v.tables.mutex.Unlock()
	if len(quarantined) == 0 {
		return nil
	}
	sweptCycle, isComplete := v.inspectReplicas()
	if sweptCycle < v.nextScanCycle {
		return nil
	}
	v.nextScanCycle = sweptCycle + 1
	haveTransactionsClosed := isComplete && v.haveEarlierTransactionsClosed()
	for _, id := range slices.Sorted(maps.Keys(quarantined)) {
		isNeeded, hasUnknownBytes := v.salvageSegment(id, quarantined[id])
		if isNeeded || !isComplete || hasUnknownBytes && !haveTransactionsClosed {
			continue
		}
		if err := v.tables.applyEdit(func(e *edit) { e.releaseQuarantine(id) }); err != nil {
			return err
		}
	}
	return nil
}

// inspectReplicas returns the lowest swept cycle, and whether every committed block is known to have a record.
func (v *salvager) inspectReplicas() (lowestCycle uint64, isComplete bool) {
	v.tables.mutex.Lock()
	defer v.tables.mutex.Unlock()
	lowestCycle, isComplete = math.MaxUint64-1, true
	highestCycle, areAllSwept := uint64(0), len(v.tables.replicas) > 0
	for _, r := range v.tables.replicas {
		lowestCycle, highestCycle = min(lowestCycle, r.state.Cycle), max(highestCycle, r.state.Cycle)
		areAllSwept = areAllSwept && r.recentFamilies != nil
		isComplete = isComplete && r.MissingCount == 0 && len(r.state.Skipped) == 0
	}
	if areAllSwept && v.releaseCycle == 0 {
		v.releaseCycle = highestCycle + quarantineCycleCount
	}
	return min(lowestCycle, highestCycle), isComplete && areAllSwept && lowestCycle >= v.releaseCycle
}

// HasQuarantine reports whether the store keeps extents in which recovery found no record.
func (t *tables) HasQuarantine() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.quarantined) > 0
}

// RecordUnusedTransactions takes the catalog's answer to a request that was sent after Open: no ID in unused was
// allocated before reportEpoch began. Without it, a quarantine waits for the end of every lease from before Open.
func (t *tables) RecordUnusedTransactions(currentEpoch, reportEpoch uint64, unused frontier.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.openEpoch = cmp.Or(t.openEpoch, currentEpoch); reportEpoch > t.openEpoch {
		t.laterTransactions = frontier.NewSet(slices.Concat(t.laterTransactions.Ranges(), unused.Ranges())...)
	}
}

// haveEarlierTransactionsClosed reports whether every replica has swept a cycle in which all transactions from before
// Open were closed. Until then, a record without a readable header may belong to a commit that is pending.
func (v *salvager) haveEarlierTransactionsClosed() bool {
	v.tables.mutex.Lock()
	defer v.tables.mutex.Unlock()
	first, _ := block.LeaseID(1).Transactions()
	_, end := v.tables.lastEarlierLease.Transactions()
	coversLeases := func(closed frontier.Range) bool { return closed.First <= first && closed.End >= end }
	for _, r := range v.tables.replicas {
		excluded := frontier.NewSet(slices.Concat(r.state.Closed.Ranges(), v.tables.laterTransactions.Ranges())...)
		if first < end && !slices.ContainsFunc(excluded.Ranges(), coversLeases) {
			return false
		}
	}
	return true
}

// salvageSegment reports whether extents may still hold a block that the store needs, and whether they have bytes
// outside of the records with an intact header. Zeros count too, because a faulty controller returns them for a record.
func (v *salvager) salvageSegment(id segment.ID, extents []segment.Extent) (isNeeded, hasUnknownBytes bool) {
	err := v.disk.files.Read(id, func(file io.ReaderAt) error {
		reader := &extentReader{ctx: context.Background(), disk: v.disk, file: &pageSubstituter{file: file}, extents: extents}
		for _, extent := range extents {
			v.disk.files.EvictCached(id, extent)
			var records []record.Record
			for found, err := range record.ScanWithDamaged(reader, v.disk.getPosition(id, extent.Start), extent.End) {
				if err != nil {
					return err
				}
				b := Block{Family: found.Family, Pointer: found.Pointer, Data: found.Data}
				if v.needsBlock(b) && (found.IsDamaged || v.appendBlock(b) != nil) {
					isNeeded = true
				}
				records = append(records, found)
			}
			hasUnknownBytes = hasUnknownBytes || len(listGaps(extent, records)) > 0
		}
		return nil
	})
	return isNeeded || err != nil && !errors.Is(err, fs.ErrNotExist), hasUnknownBytes
}

func (v *salvager) needsBlock(b Block) bool {
	row, err := v.disk.index.GetRow(b.Key())
	v.tables.mutex.Lock()
	defer v.tables.mutex.Unlock()
	isAdmitted, _ := v.tables.admitBlock(&writeRequest{kind: writeReplay}, b, row)
	return err != nil || isAdmitted && (row.Status == index.Absent || v.tables.needsFill(b.Key(), row))
}

func (v *salvager) appendBlock(b Block) (err error) {
	if b.trailers, err = record.ComputeTrailers(b.Pointer, b.Data); err != nil {
		return err
	}
	if err = v.log.submitWrite(context.Background(), &writeRequest{kind: writeReplay, blocks: []Block{b}}); err == nil {
		v.disk.counters.recoveredBlocks.Add(1)
	}
	return err
}

// quarantineExtents replaces the quarantined extents after a segment's Length, which an interrupted replay may have
// left, with extents.
func (e *edit) quarantineExtents(state *segmentState, extents []segment.Extent) {
	isReplaced := func(extent segment.Extent) bool { return extent.Start >= state.Length }
	e.setQuarantine(state.id, append(slices.DeleteFunc(e.tables.quarantined[state.id], isReplaced), extents...))
}

func (e *edit) releaseQuarantine(id segment.ID) {
	for _, extent := range e.tables.quarantined[id] {
		e.markDead(e.tables.segments[id], extent)
	}
	e.setQuarantine(id, nil)
}

func (e *edit) setQuarantine(id segment.ID, extents []segment.Extent) {
	e.batch.SetQuarantine(id, extents)
	if e.tables.quarantined[id] = extents; len(extents) == 0 {
		delete(e.tables.quarantined, id)
	}
}

func (c recovery) loadQuarantine() (err error) {
	s := c.store
	if s.quarantined, err = s.index.LoadQuarantine(); err != nil {
		return err
	}
	return s.applyEdit(func(e *edit) {
		for id := range s.quarantined {
			if s.segments[id] == nil {
				e.setQuarantine(id, nil)
			}
		}
	})
}
