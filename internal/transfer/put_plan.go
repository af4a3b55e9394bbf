package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/pathname"
)

// planUpload lists a local tree and compares it with the destination. It finds invalid names and conflicts before
// anything is committed.
func (c *Copier) planUpload(ctx context.Context, localRoot, root string, force bool) (*listing, error) {
	localRoot, err := filepath.EvalSymlinks(localRoot)
	if err != nil {
		return nil, err
	}
	existing := map[string]*cowstore.FileInfo{}
	if info, err := c.client.Stat(ctx, root); err == nil {
		existing[info.Path] = &info
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	plan := new(listing)
	if err := c.listLocalTree(ctx, plan, localRoot, root, existing); err != nil {
		return nil, err
	}
	if len(plan.directories) > 0 && plan.directories[0].existing != nil {
		// An existing destination, such as a show's directory, must not become accessible to more or fewer users.
		plan.directories[0].info.Mode = plan.directories[0].existing.Mode
	}
	return plan, c.forEachFile(ctx, plan.files, func(file *entry) (err error) {
		if file.existing == nil {
			return nil
		}
		if file.isIdentical, err = c.isAlreadyStored(ctx, file); err == nil && !file.isIdentical && !force {
			return errcode.Conflict.Errorf("%q exists and differs from %q", file.info.Path, file.localPath)
		}
		return err
	})
}

// listLocalTree adds localPath and everything below it to plan. siblings holds the entries of path's parent by path.
func (c *Copier) listLocalTree(ctx context.Context, plan *listing, localPath, path string, siblings map[string]*cowstore.FileInfo) error {
	info, err := describeLocalFile(localPath, path)
	if err != nil {
		return err
	}
	if info.Type == "" {
		plan.specialFiles = append(plan.specialFiles, localPath)
		return nil
	}
	existing, isDirectory := siblings[info.Path], info.Type == cowstore.TypeDirectory
	if existing != nil && isDirectory != (existing.Type == cowstore.TypeDirectory) {
		return errcode.Conflict.Errorf("%q is a %s but %q is a %s; remove it first", info.Path, existing.Type, localPath, info.Type)
	}
	added := &entry{localPath: localPath, info: info, existing: existing, isIdentical: isDirectory && existing != nil}
	plan.addEntry(added)
	if !isDirectory {
		return ctx.Err()
	}
	return c.listLocalChildren(ctx, plan, added)
}

func (c *Copier) listLocalChildren(ctx context.Context, plan *listing, directory *entry) error {
	stored := map[string]*cowstore.FileInfo{}
	if directory.existing != nil {
		for info, err := range c.client.ReadDir(ctx, directory.info.Path) {
			if err != nil {
				return err
			}
			stored[info.Path] = &info
		}
	}
	children, err := os.ReadDir(directory.localPath)
	if err != nil {
		return err
	}
	for _, child := range children {
		err := c.listLocalTree(ctx, plan, filepath.Join(directory.localPath, child.Name()), directory.info.Path+"/"+child.Name(), stored)
		if err != nil {
			return err
		}
	}
	return nil
}

// describeLocalFile returns what localPath would be at path. Its Type is empty for a special file.
func describeLocalFile(localPath, path string) (cowstore.FileInfo, error) {
	local, err := os.Lstat(localPath)
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	if path, err = pathname.Clean(path); err != nil {
		return cowstore.FileInfo{}, fmt.Errorf("cannot store %q: %w", localPath, err)
	}
	info := cowstore.FileInfo{Path: path, Mode: local.Mode() & storedModeBits, ModifiedTime: local.ModTime()}
	switch local.Mode().Type() {
	case 0:
		info.Type, info.Size = cowstore.TypeFile, local.Size()
	case fs.ModeDir:
		info.Type = cowstore.TypeDirectory
	case fs.ModeSymlink:
		info.Type = cowstore.TypeSymlink
		info.SymlinkTarget, err = os.Readlink(localPath)
	}
	return info, err
}

// isAlreadyStored reports whether the existing destination of file has the same content or symlink target.
func (c *Copier) isAlreadyStored(ctx context.Context, file *entry) (bool, error) {
	switch {
	case file.existing.Type != file.info.Type:
		return false, nil
	case file.info.Type == cowstore.TypeSymlink:
		return file.existing.SymlinkTarget == file.info.SymlinkTarget, nil
	case file.existing.Size != file.info.Size:
		return false, nil
	}
	reader, err := c.client.Open(ctx, file.info.Path)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	return c.isContentEqual(file.localPath, reader)
}
