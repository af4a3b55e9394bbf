package store

import (
	"bytes"
	"errors"
	"io"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// maxUnreadablePageCount is the number of unreadable pages in one scan above which the disk has failed as a whole.
const maxUnreadablePageCount = 2048

// unreadablePage differs from a hole, and has no record.
var unreadablePage = bytes.Repeat([]byte{0xff}, segment.PageSize)

// pageSubstituter reads a segment, and returns unreadablePage in place of each page whose read fails.
type pageSubstituter struct {
	file            io.ReaderAt
	unreadableCount int
}

func (r *pageSubstituter) ReadAt(destination []byte, offset int64) (count int, err error) {
	if count, err = r.file.ReadAt(destination, offset); err == nil || errors.Is(err, io.EOF) {
		return count, err
	}
	for count < len(destination) {
		position := offset + int64(count)
		page := destination[count:min(len(destination), count+int(segment.PageSize-position%segment.PageSize))]
		switch length, err := r.file.ReadAt(page, position); {
		case errors.Is(err, io.EOF), err != nil && r.unreadableCount == maxUnreadablePageCount:
			return count + length, err
		case err != nil:
			r.unreadableCount++
			copy(page, unreadablePage)
		}
		count += len(page)
	}
	return count, nil
}
