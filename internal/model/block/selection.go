package block

// Selection names bytes of one stored block, with the capability to read them.
type Selection struct {
	Family FamilyID
	// Ranges is not empty, and its elements have one ID.
	Ranges []Range
	// Spans is ascending and disjoint.
	Spans []Span
}

// SelectBlock selects all of a block.
func SelectBlock(family FamilyID, pointer Pointer) Selection {
	return SelectSpan(family, pointer.GetWholeRange(), Span{0, pointer.Length})
}

// SelectSpan selects one span within visible.
func SelectSpan(family FamilyID, visible Range, span Span) Selection {
	return Selection{family, []Range{visible}, []Span{span}}
}

// GetKey returns the key of the block.
func (s Selection) GetKey() Key { return Key{s.Family, s.Ranges[0].ID} }

// GetLength returns the number of selected bytes.
func (s Selection) GetLength() int { return SumLengths(s.Spans) }

// IsWhole reports whether s selects all of its block, and has its pointer.
func (s Selection) IsWhole() bool { return s.Ranges[0].IsWhole() && s.Spans[0] == s.Ranges[0].Span }

// ExtractSpans concatenates ascending spans within content, which holds the bytes of a block from contentOffset on.
func ExtractSpans(content []byte, contentOffset uint32, spans []Span) []byte {
	extracted := content[spans[0].Offset-contentOffset:][:spans[0].Length]
	for _, span := range spans[1:] {
		extracted = append(extracted, content[span.Offset-contentOffset:][:span.Length]...)
	}
	return extracted
}
