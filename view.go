package cowstore

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Tree is a namespace that can be read: the current one of a Client, or the past one of a View.
type Tree interface {
	Stat(ctx context.Context, path string) (FileInfo, error)
	ReadDir(ctx context.Context, path string) iter.Seq2[FileInfo, error]
	Open(ctx context.Context, path string) (*Reader, error)
	EvalSymlinks(ctx context.Context, path string, followLast bool) (string, error)
}

// View is the read-only namespace of a snapshot or of a past time. It is safe for concurrent use. Its paths are
// absolute, and stay valid if a snapshot's directory is renamed. A path outside that directory does not exist.
//
// The client's lease holds a snapshot until Close, even if it is removed. If the lease has expired and the snapshot is
// gone, calls fail with ErrStale. Nothing holds a time: calls fail with ErrConflict once it has left the retention
// period, and for a version that was purged. Files that are open stay readable in each case.
type View struct {
	client  *Client
	encoded *protocol.View
	// snapshot and pin are nil for a time.
	snapshot *protocol.Snapshot
	pin      *session.Pin
	isClosed atomic.Bool
}

var errViewClosed = errcode.InvalidArgument.Errorf("view: %w", fs.ErrClosed)

// OpenSnapshot opens the snapshot name of path, or else of its nearest ancestor that has one of that name.
func (c *Client) OpenSnapshot(ctx context.Context, path, name string) (*View, error) {
	path, err := limits.CleanEntryPath(path)
	if err := cmp.Or(err, limits.CheckSnapshotName(name)); err != nil {
		return nil, err
	}
	view := &View{client: c}
	view.pin, err = c.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) {
		err := view.resolve(ctx, &protocol.OpenViewRequest{Path: path, SnapshotName: name})
		return &protocol.LookupResponse{File: &protocol.FileInfo{Path: path, Version: view.snapshot.GetId()}}, err
	})
	if err != nil {
		return nil, err
	}
	return view, nil
}

// OpenAt opens the whole namespace as it was at a time within the retention period, by the catalog's clock. Reading an
// entry needs a grant for its path then, and for its path now.
func (c *Client) OpenAt(ctx context.Context, at time.Time) (*View, error) {
	view := &View{client: c}
	// Unlike UnixNano, Sub saturates.
	if err := view.resolve(ctx, &protocol.OpenViewRequest{Time: int64(at.Sub(time.Unix(0, 0)))}); err != nil {
		return nil, err
	}
	return view, nil
}

func (v *View) resolve(ctx context.Context, request *protocol.OpenViewRequest) error {
	response, err := catalogclient.Call(ctx, v.client.catalog, protocol.OpenView, request)
	v.encoded, v.snapshot = response.GetView(), response.GetSnapshot()
	return v.explainError(ctx, request.Path, err)
}

func (v *View) explainError(ctx context.Context, path string, err error) error {
	return v.client.explainHistoryError(ctx, path, err, "reading the past")
}

// Close releases the snapshot. It makes no round trip and is idempotent.
func (v *View) Close() error {
	v.isClosed.Store(true)
	v.pin.Release()
	return nil
}

// Snapshot describes the snapshot as it was when it was opened. It returns false for a time.
func (v *View) Snapshot() (Snapshot, bool) {
	if v.snapshot == nil {
		return Snapshot{}, false
	}
	return decodeSnapshot(v.snapshot), true
}

// Cursor returns the point in the change log that the view shows.
func (v *View) Cursor() Cursor { return newCursor(v.encoded.Revision) }

func (v *View) lookUp(ctx context.Context, path string) (*protocol.LookupResponse, error) {
	if v.isClosed.Load() {
		return nil, errViewClosed
	}
	response, err := v.client.sendLookup(ctx, &protocol.LookupRequest{Path: path, View: v.encoded})
	return response, v.explainError(ctx, path, err)
}

// Stat describes the entry that path had.
func (v *View) Stat(ctx context.Context, path string) (FileInfo, error) {
	response, err := v.lookUp(ctx, path)
	if err != nil {
		return FileInfo{}, err
	}
	return decodeFileInfo(response.File), nil
}

// Open opens the version that path had. ctx also governs the Reader's reads.
func (v *View) Open(ctx context.Context, path string) (*Reader, error) {
	if err := v.client.limiter.WaitForProcessor(ctx); err != nil {
		return nil, err
	}
	pin, err := v.client.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) { return v.lookUp(ctx, path) })
	if err != nil {
		return nil, err
	}
	return v.newReader(ctx, pin)
}

// ViewEntry is an element of a ViewPage. Its FileInfo includes the extended attributes.
type ViewEntry struct {
	FileInfo
	encoded *protocol.FileInfo
	view    *View
}

// Open is View.Open for this entry. In a snapshot it needs no round trip, and so checks no grant again.
func (e ViewEntry) Open(ctx context.Context) (*Reader, error) {
	if e.view.pin != nil {
		if pin := e.view.pin.PinContainedVersion(e.encoded); pin != nil {
			return e.view.newReader(ctx, pin)
		}
	}
	return e.view.Open(ctx, e.encoded.Path)
}

func (v *View) newReader(ctx context.Context, pin *session.Pin) (*Reader, error) {
	reader, err := v.client.newReader(ctx, pin)
	if err == nil {
		reader.isFromView = true
	}
	return reader, err
}

// ViewPage is the part of a directory that one response holds. It may be empty although more follow.
type ViewPage struct {
	// Entries are sorted by name.
	Entries []ViewEntry
	// NextToken is empty on the last page.
	NextToken []byte
}

// ListPage returns the first page of directory if token is empty, and otherwise the one that follows the page with that
// NextToken.
func (v *View) ListPage(ctx context.Context, directory string, token []byte) (ViewPage, error) {
	if v.isClosed.Load() {
		return ViewPage{}, errViewClosed
	}
	path, err := limits.CleanReadPath(directory)
	if err != nil {
		return ViewPage{}, err
	}
	response, err := catalogclient.Call(ctx, v.client.catalog, protocol.ListDirectory,
		&protocol.ListRequest{Path: path, PageToken: token, View: v.encoded})
	entries := decodeAll(response.GetFiles(), v.newEntry)
	return ViewPage{Entries: entries, NextToken: response.GetNextPageToken()}, v.explainError(ctx, path, err)
}

// ReadDir iterates over the entries that a directory had, sorted by name. An error ends the iteration.
func (v *View) ReadDir(ctx context.Context, path string) iter.Seq2[FileInfo, error] {
	return iteratePages(func(token []byte) ([]FileInfo, []byte, error) {
		page, err := v.ListPage(ctx, path, token)
		return decodeAll(page.Entries, func(entry ViewEntry) FileInfo { return entry.FileInfo }), page.NextToken, err
	})
}

// EvalSymlinks is Client.EvalSymlinks with the links of the view.
func (v *View) EvalSymlinks(ctx context.Context, path string, followLast bool) (string, error) {
	path, err := limits.CleanReadPath(path)
	if err != nil {
		return "", err
	}
	entry, err := (&pathResolver{client: v.client, tree: v}).resolvePath(ctx, path, followLast)
	return entry.Path, err
}

// FS is Client.FS for the view.
func (v *View) FS(ctx context.Context) fs.FS { return &fileSystem{ctx: ctx, client: v.client, tree: v} }
