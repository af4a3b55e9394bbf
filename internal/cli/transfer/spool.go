package transfer

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
)

// spool is a list of entries in an unlinked temporary file, so that memory does not grow with the size of a tree. No
// other process reads it, so its encoding has no version.
type spool struct {
	file       *os.File
	buffer     *bufio.Writer
	encoder    *gob.Encoder
	entryCount int
}

// appendEntry creates the file on its first call.
func (s *spool) appendEntry(added *entry) (err error) {
	if s.file == nil {
		err = s.createFile()
	}
	if err == nil {
		err = s.encoder.Encode(added)
	}
	s.entryCount++
	return explainSpoolError(err)
}

func (s *spool) createFile() (err error) {
	if s.file, err = os.CreateTemp("", "cowstore-listing-"); err != nil {
		return err
	}
	s.buffer = bufio.NewWriter(s.file)
	s.encoder = gob.NewEncoder(s.buffer)
	return os.Remove(s.file.Name())
}

// readEntries yields the entries of each spool in the order of their addition, and ends after an error.
func readEntries(spools ...*spool) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		for _, s := range spools {
			if s.entryCount > 0 && !s.yieldEntries(yield) {
				return
			}
		}
	}
}

// yieldEntries reports whether the iteration continues.
func (s *spool) yieldEntries(yield func(*entry, error) bool) bool {
	err := s.buffer.Flush()
	decoder := gob.NewDecoder(io.NewSectionReader(s.file, 0, math.MaxInt64))
	for range s.entryCount {
		decoded := new(entry)
		if err == nil {
			err = decoder.Decode(decoded)
		}
		if !yield(decoded, explainSpoolError(err)) || err != nil {
			return false
		}
	}
	return true
}

func explainSpoolError(err error) error {
	if err == nil {
		return nil
	}
	// The cause is not wrapped: a missing TMPDIR must not get the exit code of a missing path.
	return fmt.Errorf("cannot keep the list of files; set TMPDIR to a writable directory with free space: %s", err.Error())
}
