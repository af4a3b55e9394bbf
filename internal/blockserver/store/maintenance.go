package store

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

type keyedRow struct {
	key block.Key
	row index.Row
}

// partitionScan collects the changes that puts, fills, moves and failed reads make to a partition while a snapshot of
// it is being scanned. None of those deletes a row.
type partitionScan struct {
	partition   block.PartitionID
	changedRows map[block.Key]index.Row
	// insertedRows are the rows that the snapshot lacks.
	insertedRows []keyedRow
}

func (p *partitionScan) recordChange(key block.Key, oldRow, newRow index.Row) {
	p.changedRows[key] = newRow
	if oldRow.Status == index.Absent {
		p.insertedRows = append(p.insertedRows, keyedRow{key, newRow})
	}
}

// getCurrentRow returns what has become of a row that was read at or after the start of the scan.
func (p *partitionScan) getCurrentRow(earlier keyedRow) index.Row {
	if row, isChanged := p.changedRows[earlier.key]; isChanged {
		return row
	}
	return earlier.row
}

// removeInsertedKeys filters keys that the snapshot lacks down to those that still have no row.
func (p *partitionScan) removeInsertedKeys(keys []block.Key) []block.Key {
	return slices.DeleteFunc(keys, func(key block.Key) bool { return p.changedRows[key].Status != index.Absent })
}

// runMaintenance is runOperation for an operation that changes which replicas exist or their sweep states, or that
// relies on neither changing.
func (s *Store) runMaintenance(operation func() error) error {
	return s.runOperation(func() error {
		_ = s.maintenanceLock.Acquire(context.Background()) // It fails only if the context ends.
		defer s.maintenanceLock.Release()
		return operation()
	})
}

// scanThenEdit makes a change that depends on a whole partition atomic, without blocking puts while the partition is
// read. It calls read with a snapshot and no lock. If that succeeds it calls change, which must correct the findings of
// read for the rows that were written in between. The caller is in runMaintenance.
func (s *Store) scanThenEdit(
	partition block.PartitionID, read func(*index.Cursor) error, change func(*edit, *partitionScan),
) error {
	scan := &partitionScan{partition: partition, changedRows: map[block.Key]index.Row{}}
	s.mutex.Lock()
	s.scan = scan
	cursor, err := s.index.NewCursor(partition)
	s.mutex.Unlock()
	if err == nil {
		err = errors.Join(read(cursor), cursor.Close())
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.scan = nil
		return err
	}
	return s.applyEdit(func(e *edit) {
		s.scan = nil
		change(e, scan)
	})
}
