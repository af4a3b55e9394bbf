package mount

import (
	"context"

	"github.com/timbrel-animation/cowstore"
)

// entryName is a name in the directory with the catalog's inode number directory. An empty name stands for that inode.
// It stays valid when any ancestor is renamed.
type entryName struct {
	directory uint64
	name      string
}

func (e entryName) formatPath() string { return cowstore.JoinInodePath(e.directory, e.name) }

// namespaceReader answers every lookup, open and listing of the kernel, and the checks for moved directories. Each
// answer includes the commits that were acknowledged before the call.
//
// A save does not use it. What a commit, a rebase or a lock depends on is always read from the catalog.
type namespaceReader interface {
	// lookUpEntry fails with os.ErrNotExist for an absent name, and with cowstore.ErrStale in a deleted directory.
	lookUpEntry(ctx context.Context, entry entryName) (cowstore.FileInfo, error)
	// openEntry opens a retained version of the file or, if version is 0, the current one.
	openEntry(ctx context.Context, entry entryName, version cowstore.Version) (*cowstore.Reader, error)
	// listPage is cowstore.Client.ListPage. The caller does not change the result.
	listPage(ctx context.Context, kind cowstore.ListingKind, entry entryName, token []byte) (cowstore.Page, error)
}

// catalogNamespace is the namespaceReader that makes one request for each call.
type catalogNamespace struct{ client *cowstore.Client }

func (c catalogNamespace) lookUpEntry(ctx context.Context, entry entryName) (cowstore.FileInfo, error) {
	return c.client.Stat(ctx, entry.formatPath())
}

func (c catalogNamespace) openEntry(
	ctx context.Context, entry entryName, version cowstore.Version,
) (*cowstore.Reader, error) {
	return c.client.OpenVersion(ctx, entry.formatPath(), version)
}

func (c catalogNamespace) listPage(
	ctx context.Context, kind cowstore.ListingKind, entry entryName, token []byte,
) (cowstore.Page, error) {
	return c.client.ListPage(ctx, kind, entry.formatPath(), token)
}
