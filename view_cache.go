package cowstore

import (
	"context"
	"errors"
	"path"

	"github.com/timbrel-animation/cowstore/internal/client/dircache"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// ViewCache answers the lookups and listings of a View from copies of directories, which never become outdated. It
// loads subtrees ahead of a walk. A copy outlasts the grant that admitted it, so a cache is to be replaced after each
// call from WatchRestrictions. It is safe for concurrent use.
type ViewCache struct {
	view   *View
	copies *dircache.Cache
}

// ViewDirectory names a directory of a View. ParentInode may be 0, which only disables the loading of its siblings.
type ViewDirectory struct {
	Path               string
	Inode, ParentInode uint64
}

// NewCache returns an empty cache of v, which must be a snapshot.
func (v *View) NewCache() *ViewCache {
	options := dircache.Options{Scheduler: v.client.options.scheduler, Read: v.readDirectories}
	return &ViewCache{view: v, copies: dircache.New(options)}
}

func (v *View) readDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	request.View, request.MaxLength = v.encoded, MaxPageLength
	return catalogclient.Call(ctx, v.client.catalog, protocol.ReadDirectories, request)
}

// LookUp returns the entry with name in directory or, if name is empty, the directory's own.
func (c *ViewCache) LookUp(ctx context.Context, directory ViewDirectory, name string) (ViewEntry, error) {
	var file *protocol.FileInfo
	err := c.loadDirectory(ctx, directory)
	if err == nil {
		file, err = c.copies.LookUp(ctx, directory.Inode, name)
	}
	if errors.Is(err, dircache.ErrUncached) {
		var response *protocol.LookupResponse
		response, err = c.view.lookUp(ctx, path.Join(directory.Path, name))
		file = response.GetFile()
	}
	if err != nil {
		return ViewEntry{}, err
	}
	return c.view.newEntry(file), nil
}

// ListPage is View.ListPage.
func (c *ViewCache) ListPage(ctx context.Context, directory ViewDirectory, token []byte) (ViewPage, error) {
	var page *protocol.ListResponse
	err := c.loadDirectory(ctx, directory)
	if err == nil {
		page, err = c.copies.ListPage(ctx, directory.Inode, token)
	}
	if errors.Is(err, dircache.ErrUncached) {
		return c.view.ListPage(ctx, directory.Path, token)
	}
	return ViewPage{Entries: decodeAll(page.GetFiles(), c.view.newEntry), NextToken: page.GetNextPageToken()}, err
}

func (c *ViewCache) loadDirectory(ctx context.Context, directory ViewDirectory) error {
	return c.copies.LoadSubdirectory(ctx, directory.ParentInode, path.Base(directory.Path), directory.Inode)
}

func (v *View) newEntry(file *protocol.FileInfo) ViewEntry {
	return ViewEntry{FileInfo: decodeFileInfo(file), encoded: file, view: v}
}
