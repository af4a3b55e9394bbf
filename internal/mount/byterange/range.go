// Package byterange edits lists of ranges of a file.
package byterange

import "github.com/timbrel-animation/cowstore"

// Append extends the last of ranges if added continues it.
func Append(ranges []cowstore.Range, added cowstore.Range) []cowstore.Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Length == added.Offset {
		ranges[last].Length += added.Length
		return ranges
	}
	return append(ranges, added)
}

// Clip returns the parts of ranges from start up to end.
func Clip(ranges []cowstore.Range, start, end int64) (clipped []cowstore.Range) {
	for _, r := range ranges {
		if offset := max(r.Offset, start); offset < min(r.Offset+r.Length, end) {
			clipped = append(clipped, cowstore.Range{Offset: offset, Length: min(r.Offset+r.Length, end) - offset})
		}
	}
	return clipped
}
