package block

import (
	"encoding/binary"
	"hash/crc32"
	"runtime"

	"lukechampine.com/blake3"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	// MinSize and MaxSize bound the block_size setting. MaxSize also bounds every block's length.
	MinSize = 4 << 10
	MaxSize = 16 << 20
	// ReplicaCount is the number of members of a partition.
	ReplicaCount = 3
	// PointerSize is the length of an encoded Pointer.
	PointerSize = 40
)

// Digest is the first 128 bits of a block's BLAKE3 hash. Knowing it is the capability to read the block.
type Digest [16]byte

// ComputeDigest hashes content.
func ComputeDigest(content []byte) Digest {
	sum := blake3.Sum256(content)
	return Digest(sum[:16])
}

// ComputeJoinedDigest is ComputeDigest for the concatenation of head and tail.
func ComputeJoinedDigest(head, tail []byte) Digest {
	if len(tail) == 0 {
		return ComputeDigest(head)
	}
	hasher := blake3.New(len(Digest{}), nil)
	_, _ = hasher.Write(head)
	_, _ = hasher.Write(tail)
	return Digest(hasher.Sum(nil))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeCRC returns the CRC32C of content.
func ComputeCRC(content []byte) uint32 { return ExtendCRC(0, content) }

// ExtendCRC returns the CRC32C of the bytes that produced crc, followed by content.
//
// On amd64, package crc32 reads three streams 1,344 bytes apart, which the processor does not prefetch. Loading each
// piece in order first makes content outside the processor's caches 3 times as fast (journal/request-cost.md).
func ExtendCRC(crc uint32, content []byte) uint32 {
	const pieceSize, cacheLineSize = 3 * 1344, 64
	for len(content) > pieceSize {
		var loaded byte
		for offset := 0; offset < pieceSize; offset += cacheLineSize {
			loaded |= content[offset]
		}
		runtime.KeepAlive(loaded)
		crc, content = crc32.Update(crc, castagnoli, content[:pieceSize]), content[pieceSize:]
	}
	return crc32.Update(crc, castagnoli, content)
}

// Pointer references a block and authenticates its content. The zero Pointer is a hole.
type Pointer struct {
	ID     ID
	Length uint32
	CRC    uint32
	Digest Digest
}

// NewPointer returns the pointer to content stored under id.
func NewPointer(id ID, content []byte) Pointer {
	return Pointer{ID: id, Length: uint32(len(content)), CRC: ComputeCRC(content), Digest: ComputeDigest(content)}
}

// IsHole reports whether p references no block.
func (p Pointer) IsHole() bool { return p.ID.Transaction == 0 }

// Verify returns errcode.Corrupt unless content has p's length and CRC.
func (p Pointer) Verify(content []byte) error {
	if crc := ComputeCRC(content); len(content) != int(p.Length) || crc != p.CRC {
		return errcode.Corrupt.Errorf("block %s has length=%d crc=%08x, expected length=%d crc=%08x",
			p.ID, len(content), crc, p.Length, p.CRC)
	}
	return nil
}

// Append appends the PointerSize bytes that encode p.
func (p Pointer) Append(output []byte) []byte {
	output = binary.LittleEndian.AppendUint64(output, uint64(p.ID.Transaction))
	output = binary.LittleEndian.AppendUint32(output, p.ID.Sequence)
	output = binary.LittleEndian.AppendUint32(output, uint32(p.ID.Partition))
	output = binary.LittleEndian.AppendUint32(output, p.Length)
	output = binary.LittleEndian.AppendUint32(output, p.CRC)
	return append(output, p.Digest[:]...)
}

// ReadPointer decodes the first PointerSize bytes of input, which must be at least that long.
func ReadPointer(input []byte) Pointer {
	return Pointer{
		Digest: Digest(input[24:PointerSize]),
		ID:     ReadID(input),
		Length: binary.LittleEndian.Uint32(input[16:]),
		CRC:    binary.LittleEndian.Uint32(input[20:]),
	}
}

// ReadID decodes only the ID of the pointer at the start of input.
func ReadID(input []byte) ID {
	return ID{
		Transaction: TransactionID(binary.LittleEndian.Uint64(input)),
		Sequence:    binary.LittleEndian.Uint32(input[8:]),
		Partition:   PartitionID(binary.LittleEndian.Uint32(input[12:])),
	}
}

// Encode returns p as a message field. A hole is empty.
func (p Pointer) Encode() []byte {
	if p.IsHole() {
		return nil
	}
	return p.Append(make([]byte, 0, PointerSize))
}

// IsValidPointer reports whether the first PointerSize bytes of input encode a pointer to a block.
func IsValidPointer(input []byte) bool {
	length := binary.LittleEndian.Uint32(input[16:])
	return binary.LittleEndian.Uint64(input) != 0 && length > 0 && length <= MaxSize
}

// DecodePointer is the inverse of Encode, for untrusted input.
func DecodePointer(field []byte) (Pointer, error) {
	if len(field) == 0 {
		return Pointer{}, nil
	}
	if len(field) != PointerSize {
		return Pointer{}, errcode.InvalidArgument.Errorf("block pointer has %d bytes, expected %d", len(field), PointerSize)
	}
	pointer := ReadPointer(field)
	if !IsValidPointer(field) {
		return Pointer{}, errcode.InvalidArgument.Errorf("block pointer with id=%s length=%d is invalid",
			pointer.ID, pointer.Length)
	}
	return pointer, nil
}
