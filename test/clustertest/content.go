package clustertest

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync/atomic"
)

var contentCount atomic.Uint64

// NewContentReader returns an endless stream of incompressible bytes. Each call's stream is different, and the streams
// are the same in every run.
func NewContentReader() io.Reader {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], contentCount.Add(1))
	return rand.NewChaCha8(seed)
}

// GenerateContent returns size bytes of a NewContentReader.
func GenerateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = NewContentReader().Read(content) // ChaCha8 fills the buffer, and never fails.
	return content
}
