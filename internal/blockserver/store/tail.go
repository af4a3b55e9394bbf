package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

var zeroPage [segment.PageSize]byte

// segmentTail is the part of a segment after its Length.
type segmentTail struct {
	// records have no content. The damaged ones are known to have been durable.
	records []record.Record
	// gaps are the extents between the records, other than holes.
	gaps []segment.Extent
	// hasLostRecord means that a later record was written when a gap or a damaged record was already durable.
	hasLostRecord bool
}

// scanTail reads a segment's tail. Holes are punched only below the durable Length, so only a rebuild finds any.
func (c recovery) scanTail(state *segmentState, fileLength int64) (tail segmentTail, err error) {
	extent := segment.Extent{Start: state.Length, End: fileLength}
	if tail.records, err = c.scanWithRetry(state.id, extent); err != nil {
		return tail, err
	}
	var durableLength int64
	if len(tail.records) > 0 {
		durableLength = tail.records[len(tail.records)-1].DurableLength
	}
	tail.records = slices.DeleteFunc(tail.records, func(found record.Record) bool {
		return found.IsDamaged && !c.store.isRebuilding && found.Offset >= durableLength
	})
	tail.gaps = listGaps(extent, tail.records)
	if c.store.isRebuilding {
		tail.gaps = slices.DeleteFunc(tail.gaps, func(gap segment.Extent) bool { return c.isHole(state.id, gap) })
		return tail, nil
	}
	tail.hasLostRecord = slices.ContainsFunc(tail.records, isDamaged) ||
		len(tail.gaps) > 0 && tail.gaps[0].Start < durableLength
	return tail, nil
}

func isDamaged(found record.Record) bool { return found.IsDamaged }

// listGaps returns the parts of extent outside of the sorted records.
func listGaps(extent segment.Extent, records []record.Record) (gaps []segment.Extent) {
	for _, found := range records {
		gaps = append(gaps, segment.Extent{Start: extent.Start, End: found.Offset})
		extent.Start = found.Offset + found.Size()
	}
	return slices.DeleteFunc(append(gaps, extent), func(gap segment.Extent) bool { return gap.Length() <= 0 })
}

// isHole reports whether gap has whole pages, and all of them are deallocated and read as zeros. A faulty controller
// can return zeros for a record too.
func (c recovery) isHole(id segment.ID, gap segment.Extent) bool {
	pages := gap.TrimToPages()
	if pages.Length() <= 0 || c.store.files.IsAllocated(id, pages) {
		return false
	}
	return c.store.files.Read(id, func(file io.ReaderAt) error {
		if !hasOnlyZeros(file, pages) {
			return errors.New("not a hole")
		}
		return nil
	}) == nil
}

func hasOnlyZeros(file io.ReaderAt, extent segment.Extent) bool {
	window := make([]byte, min(extent.Length(), scanWindowSize))
	for ; extent.Length() > 0; extent.Start += int64(len(window)) {
		window = window[:min(extent.Length(), scanWindowSize)]
		if _, err := file.ReadAt(window, extent.Start); err != nil || bytes.Count(window, zeroPage[:1]) < len(window) {
			return false
		}
	}
	return true
}

// scanWithRetry reads the gaps between the intact records a second time, because a mismatch may be transient.
func (c recovery) scanWithRetry(id segment.ID, extent segment.Extent) ([]record.Record, error) {
	records, err := c.scanExtent(id, extent)
	if err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, isDamaged)
	for _, gap := range listGaps(extent, records) {
		secondPass, err := c.scanExtent(id, gap)
		if err != nil {
			return nil, err
		}
		records = append(records, secondPass...)
	}
	slices.SortFunc(records, func(a, b record.Record) int { return cmp.Compare(a.Offset, b.Offset) })
	return records, nil
}

// scanExtent returns the records with an intact header, other than those that a rebuild finds partly deallocated.
func (c recovery) scanExtent(id segment.ID, extent segment.Extent) (records []record.Record, err error) {
	s := c.store
	err = s.files.Read(id, func(file io.ReaderAt) error {
		// The page cache may have a damaged copy or, after a failed fsync, pages that were never written.
		s.files.EvictCached(id, extent)
		reader := &pageSubstituter{file: file}
		for found, err := range record.ScanWithDamaged(reader, s.getPosition(id, extent.Start), extent.End) {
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
