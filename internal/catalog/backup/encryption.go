package backup

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// An encrypted copy is copyMagic, and then each copyChunkSize bytes of a backup file as one AES-GCM message. The
// backup's own checksum detects a truncation.
const (
	copyMagic     = "cowstore encrypted backup 1\n"
	copyChunkSize = 1 << 20
)

// newCopyCipher takes config.Catalog.GetBackupKey, which no block server has.
func newCopyCipher(key []byte) (cipher.AEAD, error) {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(blockCipher)
}

func encodeChunkIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// encryptBackup passes the consecutive parts of the encrypted copy of input to write.
func encryptBackup(input io.Reader, key []byte, write func([]byte) error) error {
	aead, err := newCopyCipher(key)
	if err != nil {
		return err
	}
	for index, prefix := uint64(0), []byte(copyMagic); ; index, prefix = index+1, nil {
		chunk, err := io.ReadAll(io.LimitReader(input, copyChunkSize))
		if err != nil || len(chunk) == 0 {
			return err
		}
		if err := write(aead.Seal(prefix, nil, chunk, encodeChunkIndex(index))); err != nil {
			return err
		}
	}
}

// DecryptIfCopy returns the backup in input, which is either a backup file or an encrypted copy of one.
func DecryptIfCopy(input io.Reader, key []byte) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	if prefix, err := buffered.Peek(len(copyMagic)); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if string(prefix) != copyMagic {
		return buffered, nil
	}
	_, _ = buffered.Discard(len(copyMagic)) // Peek has buffered these bytes.
	aead, err := newCopyCipher(key)
	return &decryptingReader{input: buffered, aead: aead}, err
}

type decryptingReader struct {
	input     io.Reader
	aead      cipher.AEAD
	nextIndex uint64
	unread    []byte
	err       error
}

func (r *decryptingReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.decryptChunk()
	}
	byteCount := copy(output, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, r.err
}

func (r *decryptingReader) decryptChunk() ([]byte, error) {
	encrypted, err := io.ReadAll(io.LimitReader(r.input, int64(copyChunkSize+r.aead.Overhead())))
	if err != nil {
		return nil, err
	}
	if len(encrypted) == 0 {
		return nil, io.EOF
	}
	chunk, err := r.aead.Open(nil, nil, encrypted, encodeChunkIndex(r.nextIndex))
	if err != nil {
		return nil, errcode.Corrupt.Errorf("chunk %d of the encrypted backup is damaged, or is of another cluster",
			r.nextIndex)
	}
	r.nextIndex++
	return chunk, nil
}
