package transfer

import (
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// sourceSnapshot detects that a regular file changes while it is uploaded.
type sourceSnapshot struct {
	file    *os.File
	info    os.FileInfo
	extents []cowstore.Range
	// mayHaveWriter is the result of mayBeOpenForWriting before the upload.
	mayHaveWriter bool
	// checksum covers the bytes that the upload has read.
	checksum crcWriter
}

// crcWriter is the CRC32C of the bytes that were written to it.
type crcWriter uint32

func (w *crcWriter) Write(content []byte) (int, error) {
	*w = crcWriter(block.ExtendCRC(uint32(*w), content))
	return len(content), nil
}

func takeSnapshot(file *os.File) (snapshot *sourceSnapshot, err error) {
	snapshot = &sourceSnapshot{file: file, mayHaveWriter: mayBeOpenForWriting(file)}
	if snapshot.info, err = file.Stat(); err != nil {
		return nil, err
	}
	if !snapshot.info.Mode().IsRegular() {
		return nil, snapshot.newChangeError()
	}
	snapshot.extents, err = listLocalExtents(file, snapshot.info.Size())
	return snapshot, err
}

// listOptions returns the options of an operation that gives the destination the attributes of the snapshot.
func (s *sourceSnapshot) listOptions(precondition cowstore.OperationOption) []cowstore.OperationOption {
	return []cowstore.OperationOption{
		precondition, cowstore.WithMode(s.info.Mode() & storedModeBits), cowstore.WithModifiedTime(s.info.ModTime()),
	}
}

// mayBeOpenForWriting reports false only if the kernel grants a read lease, which it refuses while any process has the
// file open or mapped for writing, and to a user who does not own the file.
func mayBeOpenForWriting(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err != nil
}

// openExtent returns a reader of one of s.extents, which must be read in order.
func (s *sourceSnapshot) openExtent(extent cowstore.Range) io.Reader {
	return io.TeeReader(io.NewSectionReader(s.file, extent.Offset, extent.Length), &s.checksum)
}

// checkUnchanged reads the file again if it may have a writer, because a store to a mapped page changes no time.
func (s *sourceSnapshot) checkUnchanged() error {
	current, err := takeSnapshot(s.file)
	if err != nil {
		return err
	}
	before, after := s.info.Sys().(*syscall.Stat_t), current.info.Sys().(*syscall.Stat_t)
	if before.Size != after.Size || before.Mtim != after.Mtim || before.Ctim != after.Ctim {
		return s.newChangeError()
	}
	if !s.mayHaveWriter && !current.mayHaveWriter {
		return nil
	}
	for _, extent := range s.extents {
		if _, err := io.Copy(io.Discard, current.openExtent(extent)); err != nil {
			return err
		}
	}
	if current.checksum != s.checksum {
		return s.newChangeError()
	}
	return nil
}

func (s *sourceSnapshot) newChangeError() error {
	return entryError{
		fmt.Errorf("%q changed while it was read; put it again once it is completely written", s.file.Name()),
	}
}
