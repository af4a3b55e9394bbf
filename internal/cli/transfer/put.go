package transfer

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// storedModeBits are the bits of a local mode that the catalog keeps.
const storedModeBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky

// PutFile commits the regular file at localPath to path, with its mode and modification time. It follows a symlink.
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
		return cowstore.FileInfo{}, errcode.InvalidArgument.Errorf("%q is not a regular file", localPath)
	}
	snapshot, err := takeSnapshot(source)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	c.progress.AddTotal(snapshot.info.Size())
	return c.replaceFile(ctx, path, snapshot.info.Size(),
		func(file *cowstore.File) error { return c.uploadContent(file, snapshot) }, snapshot.listOptions(precondition)...)
}

// PutStream commits everything that source yields to path.
func (c *Copier) PutStream(
	ctx context.Context, source io.Reader, path string, precondition cowstore.OperationOption,
) (cowstore.FileInfo, error) {
	return c.replaceFile(ctx, path, 0, func(file *cowstore.File) error {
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

// replaceFile checks the grants and the quota for minimumSize bytes before it calls write.
func (c *Copier) replaceFile(
	ctx context.Context, path string, minimumSize int64, write func(*cowstore.File) error,
	options ...cowstore.OperationOption,
) (cowstore.FileInfo, error) {
	transaction, err := c.client.Begin(ctx)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	defer transaction.Abort()
	file, err := transaction.Replace(ctx, path, options...)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	base, _ := file.Base()
	if err := c.client.CheckWriteAccess(ctx, path, minimumSize-base.Size); err != nil {
		return cowstore.FileInfo{}, err
	}
	if err := write(file); err != nil {
		return cowstore.FileInfo{}, err
	}
	result, err := file.CommitOrKeep(ctx)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	return result.Files[0], nil
}

// uploadContent writes a regular file to the empty file. It fails if that changes meanwhile, because the upload
// could then mix two states of it.
func (c *Copier) uploadContent(file *cowstore.File, snapshot *sourceSnapshot) error {
	size := snapshot.info.Size()
	if size == 0 {
		// Files in /proc have content although their size is 0.
		if _, err := c.WriteStream(file, 0, snapshot.file); err != nil {
			return err
		}
		return snapshot.checkUnchanged()
	}
	err := c.copyExtents(snapshot.extents, size, func(extent cowstore.Range) error {
		length, err := c.WriteStream(file, extent.Offset, snapshot.openExtent(extent))
		if err == nil && length != extent.Length {
			return snapshot.newChangeError()
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(snapshot.checkUnchanged(), file.Truncate(size))
}
