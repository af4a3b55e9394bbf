package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// The layout is specified in docs/internals/formats/raft-log.md.
const (
	formatVersion   = 1
	checksumSize    = 4
	entryHeaderSize = 8 + 1 + 4
	// paddingByte differs from the zeros of unused space.
	paddingByte = 0xff
)

var (
	segmentMagic      = [8]byte{'C', 'O', 'W', 'R', 'A', 'F', 'T', '\n'}
	segmentHeaderSize = binary.Size(segmentHeader{}) + checksumSize
	recordHeaderSize  = binary.Size(recordHeader{})
	byteOrder         = binary.LittleEndian
	checksumTable     = crc32.MakeTable(crc32.Castagnoli)
)

type segmentHeader struct {
	Magic   [8]byte
	Version uint32
	Owner   Owner
	// Salt begins every record of the segment. It distinguishes them from the earlier content of a recycled file.
	Salt uint64
}

type recordHeader struct {
	Salt        uint64
	Sequence    uint64
	State       State
	FirstIndex  uint64
	EntriesSize uint64
	IsReset     bool
}

func appendStruct(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, byteOrder, value)
	if err != nil {
		panic(err) // Only a type without a fixed size fails.
	}
	return buffer
}

// appendChecksum appends the checksum of buffer[start:].
func appendChecksum(buffer []byte, start int) []byte {
	return byteOrder.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable))
}

// hasChecksum reports whether the first size bytes of content are followed by their checksum.
func hasChecksum(content []byte, size int) bool {
	return len(content) >= size+checksumSize &&
		byteOrder.Uint32(content[size:]) == crc32.Checksum(content[:size], checksumTable)
}

// decodeCheckedStruct decodes a struct that is followed by its checksum, and reports whether it is valid.
func decodeCheckedStruct(content []byte, value any) bool {
	size, err := binary.Decode(content, byteOrder, value)
	return err == nil && hasChecksum(content, size)
}

func appendRecord(buffer []byte, header recordHeader, entries []*raftpb.Entry) []byte {
	for _, entry := range entries {
		header.EntriesSize += uint64(entryHeaderSize + len(entry.Data))
	}
	return appendChecksum(AppendEntries(appendStruct(buffer, &header), entries), len(buffer))
}

// findRecord returns the first valid record in content, skipping invalid bytes, and the content that follows it.
func findRecord(content []byte, salt uint64) (header recordHeader, entries, rest []byte, found bool) {
	prefix := byteOrder.AppendUint64(nil, salt)
	for {
		offset := bytes.Index(content, prefix)
		if offset < 0 {
			return recordHeader{}, nil, nil, false
		}
		content = content[offset:]
		if _, err := binary.Decode(content, byteOrder, &header); err == nil && header.EntriesSize < uint64(len(content)) {
			if size := recordHeaderSize + int(header.EntriesSize); hasChecksum(content, size) {
				return header, content[recordHeaderSize:size], content[size+checksumSize:], true
			}
		}
		content = content[1:]
	}
}

// AppendEntries appends the encoding of consecutive entries, which omits their indexes.
func AppendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	for _, entry := range entries {
		buffer = byteOrder.AppendUint64(buffer, entry.GetTerm())
		buffer = append(buffer, byte(entry.GetType()))
		buffer = byteOrder.AppendUint32(buffer, uint32(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	return buffer
}

// DecodeEntries is the inverse of AppendEntries. The entries share the memory of encoded.
func DecodeEntries(encoded []byte, firstIndex uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for index := firstIndex; len(encoded) > 0; index++ {
		size := entryHeaderSize
		if len(encoded) >= size {
			size += int(byteOrder.Uint32(encoded[9:]))
		}
		if len(encoded) < size {
			return nil, errcode.Corrupt.Errorf("log entry index=%d needs %d bytes, and %d remain", index, size, len(encoded))
		}
		entries = append(entries, &raftpb.Entry{
			Term:  new(byteOrder.Uint64(encoded)),
			Index: new(index),
			Type:  raftpb.EntryType(encoded[8]).Enum(),
			Data:  encoded[entryHeaderSize:size:size],
		})
		encoded = encoded[size:]
	}
	return entries, nil
}
