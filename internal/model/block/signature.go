package block

import (
	"encoding/binary"
	"slices"
)

const (
	// SignatureSize is the length of the encoded CRC and digest of one chunk.
	SignatureSize = 4 + len(Digest{})
	// MinSignatureChunkSize bounds the signatures of one block.
	MinSignatureChunkSize = 512
)

// AppendSignatures appends the signature of each chunk of content. The last chunk may be shorter than chunkSize.
func AppendSignatures(output, content []byte, chunkSize int) []byte {
	for chunk := range slices.Chunk(content, chunkSize) {
		digest := ComputeDigest(chunk)
		output = append(binary.LittleEndian.AppendUint32(output, ComputeCRC(chunk)), digest[:]...)
	}
	return output
}

// ReadSignature decodes the first SignatureSize bytes of input, which must be at least that long.
func ReadSignature(input []byte) (crc uint32, digest Digest) {
	return binary.LittleEndian.Uint32(input), Digest(input[4:SignatureSize])
}
