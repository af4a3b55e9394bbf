package transfer

import (
	"io"

	"github.com/timbrel-animation/cowstore"
)

// IntersectRanges returns the parts of ranges that are in selection.
func IntersectRanges(ranges []cowstore.Range, selection cowstore.Range) (parts []cowstore.Range) {
	for _, current := range ranges {
		start := max(current.Offset, selection.Offset)
		if length := min(current.Offset+current.Length-start, selection.Length-(start-selection.Offset)); length > 0 {
			parts = append(parts, cowstore.Range{Offset: start, Length: length})
		}
	}
	return parts
}

// downloadRange writes zeros in place of c.LostRanges.
func (c *Copier) downloadRange(reader *cowstore.Reader, source cowstore.Range, destination io.Writer) error {
	destination = io.MultiWriter(destination, progressWriter{c.progress})
	offset := source.Offset
	for _, lost := range IntersectRanges(c.LostRanges, source) {
		if _, err := reader.WriteRangeTo(destination, offset, lost.Offset-offset); err != nil {
			return err
		}
		if _, err := io.CopyN(destination, zeroReader{}, lost.Length); err != nil {
			return err
		}
		offset = lost.Offset + lost.Length
	}
	_, err := reader.WriteRangeTo(destination, offset, source.Offset+source.Length-offset)
	return err
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
