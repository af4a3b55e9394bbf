package cowstore

import (
	"context"
	"path"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// JoinInodePath returns a path that names relativePath below a directory's FileInfo.Inode, wherever that directory is
// when the catalog evaluates the path. An empty relativePath names the inode itself, which may then be a file. Every
// call accepts such a path. Grants and quotas apply to the current absolute path, which results report. If the inode
// has been deleted, the call fails with ErrStale. That of a file which was renamed over another one names the
// destination until the retention ends.
func JoinInodePath(inode uint64, relativePath string) string {
	return limits.JoinInodePath(inode, relativePath)
}

// expandPath returns the canonical absolute path that entryPath names now.
func (c *Client) expandPath(ctx context.Context, entryPath string) (string, error) {
	entryPath, err := limits.CleanReadPath(entryPath)
	inode, remainder := limits.CutInodePath(entryPath)
	if inode == 0 {
		return entryPath, err
	}
	start, err := c.Stat(ctx, JoinInodePath(inode, ""))
	return path.Join(start.Path, remainder), err
}

// SupportsInodePaths reports whether the cluster accepts the paths of JoinInodePath.
//
// Deprecated: every cluster that this release works with does.
func (c *Client) SupportsInodePaths(context.Context) (bool, error) { return true, nil }
