package catalogpb

import "google.golang.org/protobuf/encoding/protowire"

// TrimRow returns the part of an encoded FileInfo that has the header's fields. A row's fields ascend.
func (*EntryHeader) TrimRow(encoded []byte) []byte {
	const lastFieldNumber = 3 // of EntryHeader in rows.proto
	for size := 0; size < len(encoded); {
		number, _, fieldSize := protowire.ConsumeField(encoded[size:])
		if fieldSize < 0 {
			break // Decoding reports the error.
		}
		if number > lastFieldNumber {
			return encoded[:size]
		}
		size += fieldSize
	}
	return encoded
}
