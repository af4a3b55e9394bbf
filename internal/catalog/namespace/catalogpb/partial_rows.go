package catalogpb

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// TrimRow returns the part of an encoded FileInfo that has the header's fields.
func (*EntryHeader) TrimRow(encoded []byte) []byte {
	const lastFieldNumber = 3 // of EntryHeader in rows.proto
	return encoded[:findFieldsEnd(encoded, lastFieldNumber)]
}

// TrimRow returns the part of an encoded ChangeRecord that has the fields of ChangeRecordTasks.
func (*ChangeRecordTasks) TrimRow(encoded []byte) []byte {
	const lastFieldNumber = 13 // reserved for ChangeRecordTasks in history.proto
	return encoded[:findFieldsEnd(encoded, lastFieldNumber)]
}

// DecodeEntryHeader returns the type and the inode of an encoded FileInfo, or zeros if encoded is empty or malformed.
func DecodeEntryHeader(encoded []byte) (protocol.FileType, uint64) {
	var header EntryHeader
	if header.UnmarshalVT(header.TrimRow(encoded)) != nil {
		return 0, 0
	}
	return header.Type, header.Inode
}

// DecodeStartRevision returns the start_revision of an encoded FileInfo.
func DecodeStartRevision(encoded []byte) uint64 {
	const fieldNumber = 18 // in files.proto
	remainder := encoded[findFieldsEnd(encoded, fieldNumber-1):]
	number, _, tagSize := protowire.ConsumeTag(remainder)
	if number != fieldNumber {
		return 0
	}
	revision, _ := protowire.ConsumeVarint(remainder[tagSize:])
	return revision
}

// findFieldsEnd returns the size of the fields up to lastFieldNumber. A row's fields ascend.
func findFieldsEnd(encoded []byte, lastFieldNumber protowire.Number) int {
	for size := 0; size < len(encoded); {
		number, wireType, tagSize := protowire.ConsumeTag(encoded[size:])
		if number > lastFieldNumber {
			return size
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, encoded[size+max(tagSize, 0):])
		if tagSize < 0 || valueSize < 0 {
			break // Decoding reports the error.
		}
		size += tagSize + valueSize
	}
	return len(encoded)
}
