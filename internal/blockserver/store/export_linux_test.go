package store

import (
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// LocateRecord returns the segment file and the offset of a present block.
func (s *Store) LocateRecord(key block.Key) (path string, offset int64) {
	row, _ := s.index.GetRow(key)
	return fmt.Sprintf("%s/%016x.segment", s.options.getPath(segmentDirectoryName), row.Segment), row.Offset
}
