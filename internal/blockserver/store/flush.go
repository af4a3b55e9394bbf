package store

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

// flushCost covers a table and the manifest, each with a write of the file system's journal, and the directory.
var flushCost = diskqueue.Cost{Seeks: 5}

// Flush makes all earlier sweeps durable.
func (t *tables) Flush() error { return t.disk.runOperation(t.flushIndex) }

func (t *tables) flushIndex() error {
	t.mutex.Lock()
	editCount, durableEditCount := t.editCount, t.durableEditCount
	t.mutex.Unlock()
	if editCount == durableEditCount {
		return nil
	}
	t.disk.flushes.recordStart()
	defer t.disk.flushes.recordFinish()
	waitForFlush := t.disk.index.StartFlush()
	err := waitForFlush()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.maintenanceEdit = t.editCount
		return err
	}
	t.durableEditCount = max(t.durableEditCount, editCount)
	return nil
}

// flushForRepair is flushIndex within the disk's share for repair. After a failure, every partition needs one at once.
func (t *tables) flushForRepair() error {
	ticket, err := t.disk.queue.Acquire(context.Background(), diskqueue.Request{Class: diskqueue.Repair, Cost: flushCost})
	if err != nil {
		return err
	}
	defer ticket.Release()
	return t.flushIndex()
}
