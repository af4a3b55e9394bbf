package mount

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// snapshotIdleTimeout is how long a live mount holds a snapshot after its last use. The kernel may keep the inodes for
// ever, which must not keep the space of a removed snapshot.
const snapshotIdleTimeout = time.Minute

// snapshotTree is one directory as a snapshot has it.
type snapshotTree struct {
	snapshotID uint64
	// reopen is nil for the tree of `mount --snapshot`, which stays open.
	reopen func(context.Context) (*openedSnapshot, error)

	mutex sync.Mutex
	// opened is nil after snapshotIdleTimeout.
	opened    *openedSnapshot
	userCount int
	idleTimer *time.Timer
}

// openedSnapshot holds a snapshot by the mount's lease.
type openedSnapshot struct {
	view  *cowstore.View
	cache *cowstore.ViewCache
	root  cowstore.FileInfo
}

// openSnapshot opens the snapshot name of snapshotPath or of an ancestor, and requires a directory at rootPath in it.
func openSnapshot(
	ctx context.Context, client *cowstore.Client, snapshotPath, name, rootPath string,
) (*openedSnapshot, error) {
	view, err := client.OpenSnapshot(ctx, snapshotPath, name)
	if err != nil {
		return nil, err
	}
	root, err := view.Stat(ctx, rootPath)
	if err == nil && root.Type != cowstore.TypeDirectory {
		err = fmt.Errorf("%q in snapshot %q: %w", root.Path, name, cowstore.ErrNotDirectory)
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return &openedSnapshot{view: view, cache: view.NewCache(), root: root}, nil
}

func (o *openedSnapshot) getID() uint64 {
	snapshot, _ := o.view.Snapshot()
	return snapshot.ID
}

// acquire keeps the snapshot open until release.
func (t *snapshotTree) acquire(ctx context.Context) (opened *openedSnapshot, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.opened == nil {
		if t.opened, err = t.reopen(ctx); err != nil {
			// The kernel would keep an absence for ever.
			return nil, replaceError(err, os.ErrNotExist, syscall.ESTALE)
		}
	}
	t.userCount++
	return t.opened, nil
}

func (t *snapshotTree) release() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.userCount--; {
	case t.reopen == nil:
	case t.idleTimer == nil:
		t.idleTimer = time.AfterFunc(snapshotIdleTimeout, t.closeIfIdle)
	default:
		t.idleTimer.Reset(snapshotIdleTimeout)
	}
}

// clearCache requires that the tree has no user.
func (t *snapshotTree) clearCache() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.opened != nil {
		t.opened.cache = t.opened.view.NewCache()
	}
}

func (t *snapshotTree) closeIfIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.userCount == 0 && t.opened != nil {
		t.opened.view.Close()
		t.opened = nil
	}
}

// snapshotIndex is a hidden subdirectory of every live directory. It has that directory as of each snapshot that
// contains it.
type snapshotIndex struct {
	client *cowstore.Client
	// directory is the catalog's inode.
	directory  uint64
	formatName func(cowstore.Snapshot) string
}

// snapshotIndexFormats has the names of the indexes. Samba's shadow_copy2 requires names that are times.
var snapshotIndexFormats = map[string]func(cowstore.Snapshot) string{
	".cowstore-snapshots": func(snapshot cowstore.Snapshot) string { return snapshot.Name },
	".cowstore-snapshot-times": func(snapshot cowstore.Snapshot) string {
		return snapshot.CreatedTime.UTC().Format("@GMT-2006.01.02-15.04.05")
	},
}

// listSnapshots returns the snapshots by the names of their entries. That of the nearest directory gets a shared name,
// and among those the newest.
func (x *snapshotIndex) listSnapshots(ctx context.Context) (map[string]cowstore.Snapshot, error) {
	snapshots := map[string]cowstore.Snapshot{}
	for snapshot, err := range x.client.ListCoveringSnapshots(ctx, cowstore.JoinInodePath(x.directory, "")) {
		if err != nil {
			return nil, err
		}
		snapshots[x.formatName(snapshot)] = snapshot
	}
	return snapshots, nil
}

func (x *snapshotIndex) findDirectoryPath(ctx context.Context) (string, error) {
	directory, err := x.client.Stat(ctx, cowstore.JoinInodePath(x.directory, ""))
	return directory.Path, err
}

// openEntry fails with os.ErrNotExist if snapshot is gone, or has no directory at rootPath.
func (x *snapshotIndex) openEntry(
	ctx context.Context, snapshot cowstore.Snapshot, rootPath string,
) (*openedSnapshot, error) {
	opened, err := openSnapshot(ctx, x.client, snapshot.Path, snapshot.Name, rootPath)
	if err == nil && opened.getID() != snapshot.ID {
		opened.view.Close()
		return nil, os.ErrNotExist
	}
	return opened, wrapError(err, cowstore.ErrNotDirectory, os.ErrNotExist)
}

// openTree opens the entry name, which is snapshot. The tree keeps its root if the live directory is renamed.
func (x *snapshotIndex) openTree(ctx context.Context, name string, snapshot cowstore.Snapshot) (*snapshotTree, error) {
	rootPath, err := x.findDirectoryPath(ctx)
	if err != nil {
		return nil, err
	}
	tree := &snapshotTree{snapshotID: snapshot.ID}
	tree.reopen = func(ctx context.Context) (*openedSnapshot, error) {
		snapshots, err := x.listSnapshots(ctx)
		if err != nil || snapshots[name].ID != snapshot.ID {
			return nil, cmp.Or(err, cowstore.ErrStale)
		}
		moved := snapshots[name]
		return x.openEntry(ctx, moved, limits.ReplacePathPrefix(rootPath, snapshot.Path, moved.Path))
	}
	tree.opened, err = x.openEntry(ctx, snapshot, rootPath)
	return tree, err
}
