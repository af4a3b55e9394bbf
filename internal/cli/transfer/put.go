package transfer

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// storedModeBits are the bits of a local mode that the catalog keeps.
const storedModeBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky

// PutFile commits the file at localPath to path, with its mode and modification time. It follows a symlink, and
// streams a pipe or a device.
func (c *Copier) PutFile(
	ctx context.Context, localPath, path string, precondition cowstore.OperationOption,
) (cowstore.FileInfo, error) {
	source, err := os.Open(localPath)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	defer source.Close()
	local, err := source.Stat()
	switch {
	case err != nil:
		return cowstore.FileInfo{}, err
	case local.IsDir():
		return cowstore.FileInfo{}, errcode.IsDirectory.Errorf("%q is a directory", localPath)
	case !local.Mode().IsRegular():
		return c.PutStream(ctx, source, path, precondition)
	}
	c.progress.AddTotal(local.Size())
	return c.replaceFile(ctx, path, func(file *cowstore.File) error { return c.uploadContent(file, source) },
		precondition, cowstore.WithMode(local.Mode()&storedModeBits), cowstore.WithModifiedTime(local.ModTime()))
}

// PutStream commits everything that source yields to path.
func (c *Copier) PutStream(
	ctx context.Context, source io.Reader, path string, precondition cowstore.OperationOption,
) (cowstore.FileInfo, error) {
	return c.replaceFile(ctx, path, func(file *cowstore.File) error {
		_, err := c.WriteStream(file, 0, source)
		return err
	}, precondition)
}

// WriteStream writes everything that source yields to file at offset, and returns its length.
func (c *Copier) WriteStream(file *cowstore.File, offset int64, source io.Reader) (int64, error) {
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	return file.ReadFrom(io.TeeReader(source, progressWriter{c.progress}))
}

func (c *Copier) replaceFile(
	ctx context.Context, path string, write func(*cowstore.File) error, options ...cowstore.OperationOption,
) (cowstore.FileInfo, error) {
	result, err := c.client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Replace(ctx, path, options...)
		if err != nil {
			return err
		}
		return write(file)
	})
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	return result.Files[0], nil
}

// uploadContent writes a regular file to the empty file. It fails if source changes meanwhile, because the upload
// could then mix two states of it.
func (c *Copier) uploadContent(file *cowstore.File, source *os.File) error {
	before, err := source.Stat()
	if err != nil {
		return err
	}
	if before.Size() == 0 {
		// Files in /proc have content although their size is 0.
		_, err := c.WriteStream(file, 0, source)
		return err
	}
	extents, err := listLocalExtents(source, before.Size())
	if err != nil {
		return err
	}
	isComplete := true
	err = c.copyExtents(extents, before.Size(), func(extent cowstore.Range) error {
		length, err := c.WriteStream(file, extent.Offset, io.NewSectionReader(source, extent.Offset, extent.Length))
		isComplete = isComplete && length == extent.Length
		return err
	})
	if err != nil {
		return err
	}
	after, err := source.Stat()
	if err != nil {
		return err
	}
	if !isComplete || after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime()) {
		return fmt.Errorf("%q changed while it was read; put it again once it is completely written", source.Name())
	}
	return file.Truncate(before.Size())
}
