package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore"
)

// GetTree copies the tree at root to localRoot. It skips identical files, replaces the others, and keeps local files
// that the tree lacks. It follows no symlink below localRoot, so it never writes outside it.
func (c *Copier) GetTree(ctx context.Context, root, localRoot string) (Summary, error) {
	plan, err := c.planDownload(ctx, root, localRoot)
	if err != nil {
		return Summary{}, err
	}
	c.progress.AddTotal(plan.buildSummary().CopiedBytes)
	for _, directory := range plan.directories {
		if err := prepareDirectory(directory); err != nil {
			return Summary{}, err
		}
	}
	err = c.forEachFile(ctx, plan.files, func(file *entry) error {
		if file.info.Type == cowstore.TypeSymlink {
			return writeSymlink(file)
		}
		return c.downloadFile(ctx, file)
	})
	if err != nil {
		return Summary{}, err
	}
	// Children come first, because a parent's final mode may deny access to them.
	for _, directory := range slices.Backward(plan.directories) {
		if err := setAttributes(directory.localPath, directory.info); err != nil {
			return Summary{}, err
		}
	}
	return plan.buildSummary(), nil
}

func (c *Copier) planDownload(ctx context.Context, root, localRoot string) (*listing, error) {
	rootInfo, err := c.client.Stat(ctx, root)
	if err != nil {
		return nil, err
	}
	if existing, err := os.Stat(localRoot); err == nil && existing.IsDir() && rootInfo.Type == cowstore.TypeDirectory {
		// An existing destination, such as a home directory, must not become accessible to more or fewer users.
		rootInfo.Mode = existing.Mode() & storedModeBits
		if localRoot, err = filepath.EvalSymlinks(localRoot); err != nil {
			return nil, err
		}
	}
	plan := new(listing)
	visit := func(info cowstore.FileInfo) {
		plan.addEntry(&entry{localPath: filepath.Join(localRoot, strings.TrimPrefix(info.Path, rootInfo.Path)), info: info})
	}
	visit(rootInfo)
	for info, err := range ListDescendants(ctx, c.client, rootInfo) {
		if err != nil {
			return nil, err
		}
		visit(info)
	}
	return plan, nil
}

// prepareDirectory makes directory exist and be writable by its owner.
func prepareDirectory(directory *entry) error {
	const ownerAccess = 0o700
	existing, err := os.Lstat(directory.localPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return os.MkdirAll(directory.localPath, directory.info.Mode.Perm()|ownerAccess)
	case err != nil:
		return err
	case !existing.IsDir():
		return fmt.Errorf("%q is a directory but %q is not; move the local one away first", directory.info.Path, directory.localPath)
	case existing.Mode()&ownerAccess != ownerAccess:
		err = os.Chmod(directory.localPath, existing.Mode()|ownerAccess)
	}
	removeAbandonedFiles(directory.localPath)
	return err
}

func (c *Copier) downloadFile(ctx context.Context, file *entry) error {
	reader, err := c.client.Open(ctx, file.info.Path)
	if err != nil {
		return err
	}
	defer reader.Close()
	file.info = reader.Info()
	if file.isIdentical, err = c.isContentEqual(file.localPath, reader); err != nil {
		return err
	}
	if file.isIdentical {
		c.progress.Advance(file.info.Size)
		return setAttributes(file.localPath, file.info)
	}
	return writeAtomically(file.localPath, 0o600, func(partial *os.File) error {
		if err := c.downloadContent(reader, cowstore.Range{Length: file.info.Size}, partial); err != nil {
			return err
		}
		return setAttributes(partial.Name(), file.info)
	})
}

func writeSymlink(link *entry) error {
	target, err := os.Readlink(link.localPath)
	if link.isIdentical = err == nil && target == link.info.SymlinkTarget; !link.isIdentical {
		partialPath := generatePartialPath(link.localPath)
		if err := os.Symlink(link.info.SymlinkTarget, partialPath); err != nil {
			return err
		}
		defer os.Remove(partialPath)
		if err := os.Rename(partialPath, link.localPath); err != nil {
			return err
		}
	}
	return setModifiedTime(link.localPath, link.info.ModifiedTime)
}

func setAttributes(localPath string, info cowstore.FileInfo) error {
	if info.Type == cowstore.TypeFile {
		// The copy belongs to the local user, whose privileges the file's author must not gain.
		info.Mode &^= fs.ModeSetuid | fs.ModeSetgid
	}
	if err := os.Chmod(localPath, info.Mode); err != nil {
		return err
	}
	return setModifiedTime(localPath, info.ModifiedTime)
}
