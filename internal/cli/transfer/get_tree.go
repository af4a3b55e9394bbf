package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// GetTree copies the tree at root to localRoot. It skips identical files, replaces the others, and keeps local files
// that the tree lacks. It follows no symlink below localRoot, so it never writes outside it.
func (c *Copier) GetTree(ctx context.Context, root, localRoot string) (Summary, error) {
	ctx, err := c.beginTreeTransfer(ctx)
	if err != nil {
		return Summary{}, err
	}
	var plan listing
	defer plan.closeSpools()
	if err := c.planDownload(ctx, &plan, root, localRoot); err != nil {
		return Summary{}, err
	}
	if c.IsDryRun {
		err := c.downloadFiles(ctx, &plan)
		return plan.summary, err
	}
	ancestors := atomicfile.ListChangingAncestors(plan.localRoot)
	if err := forEachDirectory(ctx, &plan.preorder, prepareDirectory); err != nil {
		return Summary{}, err
	}
	if err := c.downloadFiles(ctx, &plan); err != nil {
		return Summary{}, err
	}
	// Children come first, because a parent's final mode may deny access to them.
	err = forEachDirectory(ctx, &plan.postorder, func(directory *entry) error {
		err := setAttributes(directory.LocalPath, directory.Info)
		if plan.hasExistingRoot && directory.LocalPath == plan.localRoot && errors.Is(err, fs.ErrPermission) {
			// A shared directory of another user keeps its attributes.
			return nil
		}
		return plan.recordFailure(directory.LocalPath, err)
	})
	return plan.summary, cmp.Or(err, syncDirectories(ctx, ancestors, &plan.postorder))
}

func (c *Copier) planDownload(ctx context.Context, plan *listing, root, localRoot string) error {
	rootInfo, err := c.Source.Stat(ctx, root)
	if err != nil {
		return err
	}
	if err := checkFilePath(localRoot); err != nil && rootInfo.Type != cowstore.TypeDirectory {
		return err
	}
	if localRoot, err = resolveLocalParents(localRoot); err != nil {
		return err
	}
	if existing, err := os.Stat(localRoot); err == nil && existing.IsDir() && rootInfo.Type == cowstore.TypeDirectory {
		// An existing destination, such as a home directory, must not become accessible to more or fewer users.
		rootInfo.Mode, plan.hasExistingRoot = existing.Mode()&storedModeBits, true
		if localRoot, err = filepath.EvalSymlinks(localRoot); err != nil {
			return err
		}
	}
	if existing, err := os.Lstat(localRoot); err == nil && existing.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return errcode.InvalidArgument.Errorf("%q is a socket, FIFO or device, which a tree cannot replace", localRoot)
	}
	plan.localRoot = localRoot
	return c.listStoredTree(ctx, plan, &entry{LocalPath: plan.localRoot, Info: rootInfo})
}

// listStoredTree adds root and everything below it to plan.
func (c *Copier) listStoredTree(ctx context.Context, plan *listing, root *entry) error {
	if root.Info.Type != cowstore.TypeDirectory {
		c.progress.AddTotal(root.Info.Size)
		return plan.files.appendEntry(root)
	}
	if err := plan.preorder.appendEntry(root); err != nil {
		return err
	}
	for info, err := range c.Source.ReadDir(ctx, root.Info.Path) {
		if err != nil {
			return cmp.Or(plan.recordFailure(root.LocalPath, markUnreadable(err)), plan.postorder.appendEntry(root))
		}
		child := &entry{LocalPath: filepath.Join(root.LocalPath, path.Base(info.Path)), Info: info}
		if c.isExcluded(plan.localRoot, child.LocalPath, info.Type == cowstore.TypeDirectory) {
			continue
		}
		if err := c.listStoredTree(ctx, plan, child); err != nil {
			return err
		}
	}
	return plan.postorder.appendEntry(root)
}

func forEachDirectory(ctx context.Context, directories *spool, visit func(*entry) error) error {
	for directory, err := range readEntries(directories) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := visit(directory); err != nil {
			return err
		}
	}
	return nil
}

// prepareDirectory makes directory exist, be writable by its owner, and have no useless partial file.
func prepareDirectory(directory *entry) error {
	const ownerAccess = 0o700
	existing, err := os.Lstat(directory.LocalPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return os.MkdirAll(directory.LocalPath, directory.Info.Mode.Perm()|ownerAccess)
	case err != nil:
		return err
	case !existing.IsDir():
		return fmt.Errorf("%q is a directory but %q is not; move the local one away first",
			directory.Info.Path, directory.LocalPath)
	case existing.Mode()&ownerAccess != ownerAccess:
		err = os.Chmod(directory.LocalPath, existing.Mode()|ownerAccess)
	}
	// This precedes the downloads, because a stored file may have the name of a partial one.
	removeAbandonedFiles(directory.LocalPath)
	return err
}

func setAttributes(localPath string, info cowstore.FileInfo) error {
	if info.Type == cowstore.TypeFile {
		// The copy belongs to the local user, whose privileges the file's author must not gain.
		info.Mode &^= fs.ModeSetuid | fs.ModeSetgid
	}
	// Only the owner may set attributes, even to their current values.
	if local, err := os.Lstat(localPath); err == nil && hasAttributes(local, info) {
		return nil
	}
	if err := os.Chmod(localPath, info.Mode); err != nil {
		return err
	}
	return setModifiedTime(localPath, info.ModifiedTime)
}

func hasAttributes(local fs.FileInfo, info cowstore.FileInfo) bool {
	return local.Mode()&storedModeBits == info.Mode&storedModeBits && local.ModTime().Equal(info.ModifiedTime)
}
