// Package synthetic describes file contents compactly, so that a load generator can write incompressible data and
// check every byte that it reads without keeping a copy.
package synthetic

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// ErrMismatch marks a wrong answer from the system under test.
var ErrMismatch = errors.New("content mismatch")

// verifyChunkSize keeps the expected bytes in the processor's cache.
const verifyChunkSize = 64 << 10

// AES in counter mode is the fastest seekable generator in the standard library. The key has a valid length.
var generator, _ = aes.NewCipher(make([]byte, 16))

// Write is a range of a file that holds the pseudorandom stream of Seed.
type Write struct {
	Seed           uint64
	Offset, Length int64
	// Shift is how far the range has moved since its bytes were generated.
	Shift int64
}

// Fill generates the bytes that start at the given file offset.
func (w Write) Fill(output []byte, offset int64) {
	offset -= w.Shift
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], w.Seed)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(generator, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	clear(output)
	stream.XORKeyStream(output, output)
}

// ApplyTo writes the range to file.
func (w Write) ApplyTo(file io.WriterAt) error {
	data := buffer.Get(int(w.Length))
	defer data.Release()
	w.Fill(data.Bytes, w.Offset)
	_, err := file.WriteAt(data.Bytes, w.Offset)
	return err
}

// Content is the result of applying writes, in order, to an empty file.
type Content []Write

// Size returns the length of the file.
func (c Content) Size() (size int64) {
	for _, write := range c {
		size = max(size, write.Offset+write.Length)
	}
	return size
}

// Splice returns c with removedLength bytes at inserted.Offset replaced by inserted. The bytes after them move.
func (c Content) Splice(inserted Write, removedLength int64) (spliced Content) {
	shift := inserted.Length - removedLength
	for _, write := range c {
		end, tailOffset := write.Offset+write.Length, max(write.Offset, inserted.Offset+removedLength)
		spliced = append(spliced, Write{write.Seed, write.Offset, min(end, inserted.Offset) - write.Offset, write.Shift},
			Write{write.Seed, tailOffset + shift, end - tailOffset, write.Shift + shift})
	}
	return slices.DeleteFunc(append(spliced, inserted), func(write Write) bool { return write.Length <= 0 })
}

// ReadAt fills output. Bytes that no write covers are zeros, also past the end.
func (c Content) ReadAt(output []byte, offset int64) (int, error) {
	if len(output) == 0 {
		return 0, nil
	}
	for index := len(c) - 1; index >= 0; index-- {
		write := &c[index]
		start, end := max(write.Offset-offset, 0), min(write.Offset+write.Length-offset, int64(len(output)))
		if start < end {
			write.Fill(output[start:end], offset+start)
			_, _ = c[:index].ReadAt(output[:start], offset)
			_, _ = c[:index].ReadAt(output[end:], offset+end)
			return len(output), nil
		}
	}
	clear(output)
	return len(output), nil
}

// NewReader streams the whole file.
func (c Content) NewReader() io.Reader { return io.NewSectionReader(c, 0, c.Size()) }

// Verify returns ErrMismatch unless the file holds actual at offset.
func (c Content) Verify(actual []byte, offset int64) error {
	scratch := buffer.Get(verifyChunkSize)
	defer scratch.Release()
	for len(actual) > 0 {
		expected := scratch.Bytes[:min(len(actual), verifyChunkSize)]
		if _, _ = c.ReadAt(expected, offset); !bytes.HasPrefix(actual, expected) {
			return fmt.Errorf("%w in the %d bytes at offset=%d", ErrMismatch, len(expected), offset)
		}
		actual, offset = actual[len(expected):], offset+int64(len(expected))
	}
	return nil
}

// VerifyStream returns ErrMismatch unless source writes exactly the whole file.
func (c Content) VerifyStream(source io.WriterTo) error {
	size, err := source.WriteTo(c.NewVerifier(0))
	if err == nil && size != c.Size() {
		return fmt.Errorf("%w: size=%d, expected %d", ErrMismatch, size, c.Size())
	}
	return err
}

// NewVerifier returns a Writer that fails with ErrMismatch unless it receives the file's bytes from offset on.
func (c Content) NewVerifier(offset int64) io.Writer { return io.NewOffsetWriter(verifier{c}, offset) }

type verifier struct{ expected Content }

func (v verifier) WriteAt(actual []byte, offset int64) (int, error) {
	return len(actual), v.expected.Verify(actual, offset)
}
