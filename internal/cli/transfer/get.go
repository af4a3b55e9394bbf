package transfer

import (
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
// followed, and an existing file keeps its permissions.
func (c *Copier) GetFile(reader *cowstore.Reader, selection cowstore.Range, localPath string) error {
	if err := checkFilePath(localPath); err != nil {
		return err
	}
	localPath, err := resolveLocalPath(localPath)
	if err != nil {
		return err
	}
	existing, err := os.Stat(localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case existing.IsDir():
		return newDirectoryError(localPath)
	case !existing.Mode().IsRegular():
		return errcode.InvalidArgument.Errorf("%q is not a regular file", localPath)
	}
	mode := reader.Info().Mode.Perm()
	if existing != nil {
		mode = existing.Mode().Perm()
	}
	selection = clipRange(selection, reader.Size())
	c.progress.AddTotal(selection.Length)
	return writeAtomically(localPath, mode, func(file partialFile) error {
		removeAbandonedFiles(filepath.Dir(localPath))
		created, err := file.Stat()
		if err != nil {
			return err
		}
		if existing == nil {
			mode &= created.Mode()
		}
		if err := c.downloadContent(reader, selection, file); err != nil || mode == created.Mode() {
			return err
		}
		return file.Chmod(mode)
	})
}

// downloadContent makes file a copy of selection, with its holes and modification time.
func (c *Copier) downloadContent(reader *cowstore.Reader, selection cowstore.Range, file partialFile) error {
	missing, err := c.prepareContent(reader, selection, file)
	if err != nil {
		return err
	}
	for _, extent := range missing {
		output := &sparseWriter{file: file.File, offset: extent.Offset - selection.Offset}
		if err := c.downloadRange(reader, extent, output); err != nil {
			return err
		}
	}
	return setModifiedTime(file.Name(), reader.Info().ModifiedTime)
}

// prepareContent gives file its final size, and returns the ranges of reader that it still lacks.
func (c *Copier) prepareContent(
	reader *cowstore.Reader, selection cowstore.Range, file partialFile,
) ([]cowstore.Range, error) {
	isWholeFile := selection.Length == reader.Size() && len(c.LostRanges) == 0
	if file.isResumed && !isWholeFile {
		if err := file.Truncate(0); err != nil {
			return nil, err
		}
	}
	if err := file.Truncate(selection.Length); err != nil {
		return nil, err
	}
	if isWholeFile {
		return c.reuseLocalBlocks(reader, file)
	}
	if len(c.LostRanges) > 0 {
		// A lost tree node hides the holes below it.
		return []cowstore.Range{selection}, nil
	}
	return c.listSelectedExtents(reader, selection)
}

// listSelectedExtents returns the parts of selection that are not holes, and reports the holes as progress.
func (c *Copier) listSelectedExtents(reader *cowstore.Reader, selection cowstore.Range) ([]cowstore.Range, error) {
	extents, err := reader.ListExtents()
	var selected []cowstore.Range
	holeBytes := selection.Length
	for _, extent := range extents {
		start := max(extent.Offset, selection.Offset)
		if end := min(extent.Offset+extent.Length, selection.Offset+selection.Length); start < end {
			selected = append(selected, cowstore.Range{Offset: start, Length: end - start})
			holeBytes -= end - start
		}
	}
	c.progress.Advance(holeBytes)
	return selected, err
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
