package store

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// replicaMaintainer performs the operations on whole replicas.
type replicaMaintainer struct {
	disk     *disk
	tables   *tables
	revision *revisionTracker
	// maintenanceLock serializes the operations that create, sweep, extend or drop a replica.
	maintenanceLock *sched.Semaphore
}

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
func (m *replicaMaintainer) runMaintenance(operation func() error) error {
	return m.disk.runOperation(func() error {
		_ = m.maintenanceLock.Acquire(context.Background()) // It fails only if the context ends.
		defer m.maintenanceLock.Release()
		return operation()
	})
}

// scanThenEdit makes a change that depends on a whole partition atomic, without blocking puts while the partition is
// read. It calls read with a snapshot and no lock. If that succeeds it calls change, which must correct the findings of
// read for the rows that were written in between. The caller is in runMaintenance.
func (m *replicaMaintainer) scanThenEdit(
	partition block.PartitionID, read func(*index.Cursor) error, change func(*edit, *partitionScan),
) error {
	scan := &partitionScan{partition: partition, changedRows: map[block.Key]index.Row{}}
	m.tables.mutex.Lock()
	m.tables.scan = scan
	cursor, err := m.disk.index.NewCursor(partition)
	m.tables.mutex.Unlock()
	if err == nil {
		err = errors.Join(read(cursor), cursor.Close())
	}
	if err != nil {
		m.tables.mutex.Lock()
		defer m.tables.mutex.Unlock()
		m.tables.scan = nil
		return err
	}
	return m.tables.applyEdit(func(e *edit) {
		m.tables.scan = nil
		change(e, scan)
	})
}

// SyncRevision makes the recorded revision durable.
func (m *replicaMaintainer) SyncRevision() error { return m.runMaintenance(m.revision.storeRevision) }
