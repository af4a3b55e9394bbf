package transfer

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// GetStream writes the bytes of selection that exist in reader to destination.
func (c *Copier) GetStream(reader *cowstore.Reader, selection cowstore.Range, destination io.Writer) error {
	selection = clipRange(selection, reader.Size())
	c.progress.AddTotal(selection.Length)
	return c.downloadRange(reader, selection, destination)
}

// GetFile atomically replaces localPath with the bytes of selection that exist in reader. As with cp, a symlink is
// followed, an existing file keeps its permissions, and a pipe or a device is written to.
func (c *Copier) GetFile(reader *cowstore.Reader, selection cowstore.Range, localPath string) error {
	existing, err := os.Stat(localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case existing.IsDir():
		return errcode.InvalidArgument.Errorf("%q is a directory; name the local file itself", localPath)
	case !existing.Mode().IsRegular():
		return c.writeSpecialFile(reader, selection, localPath)
	}
	mode := reader.Info().Mode.Perm()
	if existing != nil {
		mode = existing.Mode().Perm()
		if localPath, err = filepath.EvalSymlinks(localPath); err != nil {
			return err
		}
	}
	removeAbandonedFiles(filepath.Dir(localPath))
	selection = clipRange(selection, reader.Size())
	c.progress.AddTotal(selection.Length)
	return writeAtomically(localPath, mode, func(file *os.File) error {
		if err := c.downloadContent(reader, selection, file); err != nil || existing == nil {
			return err
		}
		return file.Chmod(mode)
	})
}

func (c *Copier) writeSpecialFile(reader *cowstore.Reader, selection cowstore.Range, localPath string) error {
	file, err := os.OpenFile(localPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(c.GetStream(reader, selection, file), file.Close())
}

// downloadContent writes selection to an empty local file, keeping holes and the modification time.
func (c *Copier) downloadContent(reader *cowstore.Reader, selection cowstore.Range, file *os.File) error {
	storedExtents, err := reader.ListExtents()
	if err != nil {
		return err
	}
	var localExtents []cowstore.Range
	for _, extent := range storedExtents {
		start := max(extent.Offset-selection.Offset, 0)
		if end := min(extent.Offset+extent.Length-selection.Offset, selection.Length); start < end {
			localExtents = append(localExtents, cowstore.Range{Offset: start, Length: end - start})
		}
	}
	if err := file.Truncate(selection.Length); err != nil {
		return err
	}
	err = c.copyExtents(localExtents, selection.Length, func(extent cowstore.Range) error {
		source := cowstore.Range{Offset: selection.Offset + extent.Offset, Length: extent.Length}
		return c.downloadRange(reader, source, &sparseWriter{file: file, offset: extent.Offset})
	})
	if err != nil {
		return err
	}
	return setModifiedTime(file.Name(), reader.Info().ModifiedTime)
}

func (c *Copier) downloadRange(reader *cowstore.Reader, source cowstore.Range, destination io.Writer) error {
	_, err := reader.WriteRangeTo(io.MultiWriter(destination, progressWriter{c.progress}), source.Offset, source.Length)
	return err
}

func clipRange(selection cowstore.Range, size int64) cowstore.Range {
	offset := min(selection.Offset, size)
	return cowstore.Range{Offset: offset, Length: min(selection.Length, size-offset)}
}

// setModifiedTime is os.Chtimes without following a symlink.
func setModifiedTime(localPath string, modified time.Time) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, unix.NsecToTimespec(modified.UnixNano())}
	if err := unix.UtimesNanoAt(unix.AT_FDCWD, localPath, times, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return &fs.PathError{Op: "set modification time of", Path: localPath, Err: err}
	}
	return nil
}
