package cowstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// maxSymlinkCount bounds the symbolic links followed for one path, as on Linux.
const maxSymlinkCount = 40

// EvalSymlinks returns path with the symbolic links in its parent directories replaced by their targets, and with
// followLast also one in its last component. An absolute target is a path in the store, after
// TrimMountPoint. The result need not exist.
func (c *Client) EvalSymlinks(ctx context.Context, path string, followLast bool) (string, error) {
	path, err := c.expandPath(ctx, path)
	if err != nil {
		return "", err
	}
	entry, err := (&pathResolver{client: c, tree: c}).resolvePath(ctx, path, followLast)
	return entry.Path, err
}

// TrimMountPoint returns the target of a symbolic link without the prefix Config.MountPoint, if it has that.
func (c *Client) TrimMountPoint(target string) string {
	return limits.ReplacePathPrefix(target, c.mountPoint, "/")
}

type resolvedEntry struct {
	FileInfo
	// lookupError is set if Path is absent or unreadable. FileInfo then has no other field.
	lookupError error
}

type pathResolver struct {
	client       *Client
	tree         Tree
	symlinkCount int
}

// resolvePath takes a canonical path. The catalog finds nothing below a link, so an existing path without links costs
// one lookup, and the parents are examined only after a miss.
func (r *pathResolver) resolvePath(ctx context.Context, absolutePath string, followLast bool) (resolvedEntry, error) {
	entry, err := r.lookUpEntry(ctx, absolutePath)
	if parentPath := path.Dir(absolutePath); entry.lookupError != nil && parentPath != "/" {
		var parent resolvedEntry
		if parent, err = r.resolvePath(ctx, parentPath, true); err == nil && parent.Path != parentPath {
			entry, err = r.lookUpEntry(ctx, path.Join(parent.Path, path.Base(absolutePath)))
		}
	}
	if err != nil {
		return resolvedEntry{}, err
	}
	if entry.Type == TypeSymlink && followLast {
		return r.resolveTarget(ctx, entry.FileInfo)
	}
	return entry, nil
}

// resolveTarget resolves one component at a time, because ".." after a link is the parent of that link's target.
func (r *pathResolver) resolveTarget(ctx context.Context, link FileInfo) (entry resolvedEntry, err error) {
	r.symlinkCount++
	if r.symlinkCount > maxSymlinkCount {
		return entry, errcode.LimitExceeded.Errorf("%q has more than %d levels of symbolic links", link.Path, maxSymlinkCount)
	}
	entry.Path, entry.Type = path.Dir(link.Path), TypeDirectory
	if path.IsAbs(link.SymlinkTarget) {
		entry.Path = "/"
	}
	for name := range strings.SplitSeq(r.client.TrimMountPoint(link.SymlinkTarget), "/") {
		if needsDirectory := name == "" || name == "." || name == ".."; needsDirectory && entry.Type != TypeDirectory {
			return resolvedEntry{}, cmp.Or(entry.lookupError, errcode.NotDirectory.Errorf("%q is not a directory", entry.Path))
		}
		if entry, err = r.resolvePath(ctx, path.Join(entry.Path, name), true); err != nil {
			return resolvedEntry{}, err
		}
	}
	return entry, nil
}

func (r *pathResolver) lookUpEntry(ctx context.Context, absolutePath string) (resolvedEntry, error) {
	file, err := r.tree.Stat(ctx, absolutePath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return resolvedEntry{FileInfo: FileInfo{Path: absolutePath}, lookupError: err}, nil
	}
	if errors.Is(err, ErrLimitExceeded) {
		// The path is absent, but may have versions from v0.1.0. The call that uses it applies its own limits.
		return resolvedEntry{FileInfo: FileInfo{Path: absolutePath}}, nil
	}
	return resolvedEntry{FileInfo: file}, err
}
