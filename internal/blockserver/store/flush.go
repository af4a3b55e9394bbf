package store

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
)

// flushCost covers a table and the manifest, each with a write of the file system's journal, and the directory.
var flushCost = diskqueue.Cost{Seeks: 5}

// Flush makes all earlier sweeps durable.
func (s *Store) Flush() error { return s.runOperation(s.flushIndex) }

func (s *Store) flushIndex() error {
	s.mutex.Lock()
	editCount, durableEditCount := s.editCount, s.durableEditCount
	s.mutex.Unlock()
	if editCount == durableEditCount {
		return nil
	}
	s.flushes.recordStart()
	defer s.flushes.recordFinish()
	waitForFlush := s.index.StartFlush()
	err := waitForFlush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.maintenanceEdit = s.editCount
		return err
	}
	s.durableEditCount = max(s.durableEditCount, editCount)
	return nil
}

// flushForRepair is flushIndex within the disk's share for repair. After a failure, every partition needs one at once.
func (s *Store) flushForRepair() error {
	ticket, err := s.queue.Acquire(context.Background(), diskqueue.Request{Class: diskqueue.Repair, Cost: flushCost})
	if err != nil {
		return err
	}
	defer ticket.Release()
	return s.flushIndex()
}
