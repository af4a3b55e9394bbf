package store

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Scrubber verifies a store's segments by sequential reads. One goroutine uses it.
type Scrubber struct {
	store *Store
	// doubtful holds the segments whose rows VerifyDoubtfulSegments must check.
	doubtful map[segment.ID]bool
}

// NewScrubber returns a Scrubber of s.
func NewScrubber(s *Store) *Scrubber { return &Scrubber{store: s, doubtful: map[segment.ID]bool{}} }

// GetPosition returns the number that RecordPosition last received.
func (c *Scrubber) GetPosition() uint64 {
	c.store.tables.mutex.Lock()
	defer c.store.tables.mutex.Unlock()
	return uint64(c.store.header.ScrubPosition.Family)
}

// RecordPosition keeps a number across restarts. It becomes durable with the next sweep, or with Close.
func (c *Scrubber) RecordPosition(position uint64) {
	c.store.tables.mutex.Lock()
	defer c.store.tables.mutex.Unlock()
	c.store.header.ScrubPosition = block.Key{Family: block.FamilyID(position)}
}

// ListSegments returns the IDs of the selected segments in ascending order.
func (c *Scrubber) ListSegments(isSelected func(id uint64) bool) (ids []segment.ID) {
	c.store.tables.mutex.Lock()
	defer c.store.tables.mutex.Unlock()
	for id := range c.store.segments {
		if isSelected(uint64(id)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ScanSegment reads a segment's live records, and returns the total length of the intact blocks.
func (c *Scrubber) ScanSegment(ctx context.Context, id segment.ID) (checkedBytes int64, err error) {
	s := c.store
	s.tables.mutex.Lock()
	state := s.segments[id]
	s.tables.mutex.Unlock()
	if state == nil {
		return 0, nil
	}
	err = s.runOperation(func() error {
		space, _ := s.cloneSpace(state)
		var intactBytes int64
		for found := range s.scanRecords(ctx, id, space.ListLiveExtents()) {
			intactBytes += found.GetUsedSize()
			checkedBytes += int64(found.Pointer.Length)
		}
		s.detectUnlinkedSegment(id)
		if intactBytes != space.UsedBytes || state.suspectCount.Load() > 0 {
			c.doubtful[id] = true
		}
		return ctx.Err()
	})
	return checkedBytes, err
}

// VerifyDoubtfulSegments reads, row by row, the scanned segments that had suspects or lacked a record, which may only
// have been freed during the scan. It turns the unreadable blocks into suspects, and returns their number.
func (c *Scrubber) VerifyDoubtfulSegments() (corruptCount int64, err error) {
	err = c.store.runOperation(func() error {
		corruptCount, err = c.store.verifySegments(c.doubtful)
		clear(c.doubtful)
		c.store.flushSuspects()
		return err
	})
	return corruptCount, err
}
