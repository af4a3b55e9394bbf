package store

import "github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"

// LogPosition is an offset in a store's segments, whose IDs only grow.
type LogPosition struct {
	Segment segment.ID
	Offset  int64
}

// GetLogEnd returns the end of the newest segment's last live record, or nil. A segment's Length may exceed its file's.
func (t *tables) GetLogEnd() *LogPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.segments[t.header.LastSegment]; state != nil {
		if extents := state.ListLiveExtents(); len(extents) > 0 {
			return &LogPosition{state.id, extents[len(extents)-1].End}
		}
	}
	return nil
}

// ReadLogEnd returns the end of the newest segment file in options.Directory. It needs no index and changes nothing.
func ReadLogEnd(options Options) (*LogPosition, error) {
	files := segment.NewDirectory(options.FS, options.getPath(segmentDirectoryName))
	ids, err := files.List()
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return &LogPosition{}, nil
	}
	newest := ids[len(ids)-1]
	length, err := files.GetLength(newest)
	if err != nil {
		return nil, err
	}
	return &LogPosition{newest, segment.RoundUp(length)}, nil
}
