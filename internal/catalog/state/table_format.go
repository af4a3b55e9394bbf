package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minTableVersion is that of pebble.FormatColumnarBlocks, whose footers have no checksum.
	minTableVersion = 5
	// A table ends with its version, of 4 bytes, and a magic number of 8.
	tableVersionEndOffset = 12
)

func isTableFile(name string) bool { return strings.HasSuffix(name, ".sst") }

// tableCheckingFS refuses a table whose version has been damaged into an earlier one. Pebble would parse its blocks in
// that version's layout, and omit rows without an error.
type tableCheckingFS struct{ vfs.FS }

func (f tableCheckingFS) Unwrap() vfs.FS { return f.FS }

func (f tableCheckingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !isTableFile(name) {
		return file, err
	}
	if err := checkTableVersion(file); err != nil {
		return nil, errors.Join(fmt.Errorf("check table %s: %w", name, err), file.Close())
	}
	return file, nil
}

func checkTableVersion(file vfs.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() < tableVersionEndOffset {
		return err // Pebble refuses a file that is too short.
	}
	var encoded [4]byte
	if _, err := file.ReadAt(encoded[:], info.Size()-tableVersionEndOffset); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(encoded[:]); version < minTableVersion {
		return fmt.Errorf("%w: its footer has version=%d, expected at least %d",
			pebble.ErrCorruption, version, minTableVersion)
	}
	return nil
}
