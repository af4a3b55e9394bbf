package store

import (
	"bytes"
	"io"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

var zeroPage [segment.PageSize]byte

// scanTail returns the records after a segment's Length, without their content.
//
// Holes are punched only below the durable Length, so except in a rebuild, a gap between these records is not a hole.
// A gap or a damaged record is a torn write, unless a later record was written when it was already durable.
func (c recovery) scanTail(
	state *segmentState, fileLength int64,
) (records []record.Record, hasLostRecord bool, err error) {
	records, err = c.scanWithRetry(state.id, segment.Extent{Start: state.Length, End: fileLength})
	if err != nil || len(records) == 0 {
		return nil, false, err
	}
	firstGap, durableLength := state.Length, records[len(records)-1].DurableLength
	records = slices.DeleteFunc(records, func(found record.Record) bool {
		return found.IsDamaged && !c.store.isRebuilding && found.Offset >= durableLength
	})
	for _, found := range records {
		if found.Offset == firstGap && !found.IsDamaged {
			firstGap += found.Size()
		}
	}
	return records, firstGap < durableLength, nil
}

// scanWithRetry reads the gaps between the intact records a second time, because a mismatch may be transient.
func (c recovery) scanWithRetry(id segment.ID, extent segment.Extent) (records []record.Record, err error) {
	firstPass, err := c.scanExtent(id, extent)
	if err != nil {
		return nil, err
	}
	gapStart := extent.Start
	// The appended sentinel ends the last gap.
	for _, found := range append(firstPass, record.Record{Offset: extent.End}) {
		if found.IsDamaged {
			continue
		}
		if gap := (segment.Extent{Start: gapStart, End: found.Offset}); gap.Length() > 0 {
			c.store.files.EvictCached(id, gap)
			secondPass, err := c.scanExtent(id, gap)
			if err != nil {
				return nil, err
			}
			records = append(records, secondPass...)
		}
		records, gapStart = append(records, found), found.Offset+found.Size()
	}
	return records[:len(records)-1], nil
}

// scanExtent returns the records with an intact header, other than those that a rebuild finds partly deallocated.
func (c recovery) scanExtent(id segment.ID, extent segment.Extent) (records []record.Record, err error) {
	s := c.store
	err = s.files.Read(id, func(file io.ReaderAt) error {
		for found, err := range record.ScanWithDamaged(file, s.getPosition(id, extent.Start), extent.End) {
			if err != nil {
				return err
			}
			if isPunched := found.IsDamaged && s.isRebuilding && bytes.Contains(found.Data, zeroPage[:]); !isPunched {
				found.Data = nil
				records = append(records, found)
			}
		}
		return nil
	})
	return records, err
}
