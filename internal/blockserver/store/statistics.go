package store

import "sync/atomic"

// Statistics counts a store's work since Open.
type Statistics struct {
	// PutBlocks and PutBytes count puts and fills.
	PutBlocks, PutBytes int64
	// GroupSyncs counts the groups of writes, each of which takes one fdatasync.
	GroupSyncs            int64
	ReadBlocks, ReadBytes int64
	// CorruptBlocks counts the records that failed a read, and RecoveredBlocks those that then passed one.
	CorruptBlocks, RecoveredBlocks int64
	SweptBlocks, SweptBytes        int64
	PunchedBytes                   int64
	// CompactedBytes counts the live bytes that compaction copied.
	CompactedBytes  int64
	RemovedSegments int64
}

type counters struct {
	putBlocks, putBytes, groupSyncs, readBlocks, readBytes, corruptBlocks  atomic.Int64
	sweptBlocks, sweptBytes, punchedBytes, compactedBytes, removedSegments atomic.Int64
	recoveredBlocks                                                        atomic.Int64
}

// Statistics returns the current counters.
func (d *disk) Statistics() Statistics {
	c := &d.counters
	return Statistics{
		PutBlocks:       c.putBlocks.Load(),
		PutBytes:        c.putBytes.Load(),
		GroupSyncs:      c.groupSyncs.Load(),
		ReadBlocks:      c.readBlocks.Load(),
		ReadBytes:       c.readBytes.Load(),
		CorruptBlocks:   c.corruptBlocks.Load(),
		RecoveredBlocks: c.recoveredBlocks.Load(),
		SweptBlocks:     c.sweptBlocks.Load(),
		SweptBytes:      c.sweptBytes.Load(),
		PunchedBytes:    c.punchedBytes.Load(),
		CompactedBytes:  c.compactedBytes.Load(),
		RemovedSegments: c.removedSegments.Load(),
	}
}

func (c *counters) countWrite(kind writeKind, length int64) {
	if kind == writeMove {
		c.compactedBytes.Add(length)
		return
	}
	c.putBlocks.Add(1)
	c.putBytes.Add(length)
}
