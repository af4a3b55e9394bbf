package cowstore

import (
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Stat describes the entry at path. It sees every commit acknowledged before the call.
func (c *Client) Stat(ctx context.Context, path string) (FileInfo, error) {
	return c.StatVersion(ctx, path, 0)
}

// StatVersion describes a current or retained version of path, which may have been deleted.
func (c *Client) StatVersion(ctx context.Context, path string, version Version) (FileInfo, error) {
	response, err := c.lookUp(ctx, path, version)
	if err != nil {
		return FileInfo{}, err
	}
	return decodeFileInfo(response.File), nil
}

// GetLatestVersion returns a Version that no earlier commit exceeds, and that every later one does. Comparing it with a
// file's version shows, without a clock, whether the file has changed since the call. directory must exist.
func (c *Client) GetLatestVersion(ctx context.Context, directory string) (Version, error) {
	_, latest, err := c.StatWithLatestVersion(ctx, directory)
	return latest, err
}

// StatWithLatestVersion is Stat and GetLatestVersion in one round trip.
func (c *Client) StatWithLatestVersion(ctx context.Context, path string) (FileInfo, Version, error) {
	response, err := c.lookUp(ctx, path, 0)
	if err != nil {
		return FileInfo{}, 0, err
	}
	return decodeFileInfo(response.File), Version(response.LatestVersion), nil
}

// ReadDir iterates over the entries of a directory, sorted by name. It fetches them in pages, so an entry that is added
// or removed during the iteration may or may not appear. An error ends the iteration.
func (c *Client) ReadDir(ctx context.Context, path string) iter.Seq2[FileInfo, error] {
	return c.listFiles(ctx, protocol.ListDirectory, path, false)
}

// MaxPageLength bounds the result of ReadDirPage, and PageOptions.Names.
const MaxPageLength = limits.MaxPageLength

// PageOptions select a part of a directory.
type PageOptions struct {
	// Names, unless it is empty, selects those of its names that exist. Otherwise the page starts at FirstName.
	Names     []string
	FirstName string
	// MaxLength bounds the entries, unless it is 0.
	MaxLength uint32
}

// ReadDirPage returns as many of the selected entries as one response holds.
func (c *Client) ReadDirPage(ctx context.Context, directory string, options PageOptions) ([]FileInfo, error) {
	directory, err := limits.CleanReadPath(directory)
	if err != nil {
		return nil, err
	}
	page, err := catalogclient.Call(ctx, c.catalog, protocol.ListDirectory, &protocol.ListRequest{
		Path: directory, Names: options.Names, PageToken: []byte(options.FirstName), MaxLength: options.MaxLength,
	})
	if err != nil {
		return nil, err
	}
	entries := make([]FileInfo, len(page.Files))
	for index, file := range page.Files {
		entries[index] = decodeFileInfo(file)
	}
	return entries, nil
}

// ReadDirWithDeleted is ReadDir that adds, for each name without a current entry, the entry that Restore would bring
// back, with IsDeleted set. The directory itself may have been deleted.
func (c *Client) ReadDirWithDeleted(ctx context.Context, path string) iter.Seq2[FileInfo, error] {
	return c.listFiles(ctx, protocol.ListDirectory, path, true)
}

// History iterates over the current and retained versions of a file, newest first. The file may have been deleted.
func (c *Client) History(ctx context.Context, path string) iter.Seq2[FileInfo, error] {
	return c.listFiles(ctx, protocol.ListHistory, path, false)
}

func (c *Client) listFiles(
	ctx context.Context, method catalogclient.ListMethod, path string, includesDeleted bool,
) iter.Seq2[FileInfo, error] {
	return func(yield func(FileInfo, error) bool) {
		path, err := limits.CleanReadPath(path)
		if err != nil {
			yield(FileInfo{}, err)
			return
		}
		request := &protocol.ListRequest{Path: path, IncludesDeleted: includesDeleted}
		for file, err := range c.catalog.ListPages(ctx, method, request) {
			if err != nil {
				yield(FileInfo{}, err)
				return
			}
			if !yield(decodeFileInfo(file), nil) {
				return
			}
		}
	}
}

func (c *Client) lookUp(ctx context.Context, path string, version Version) (*protocol.LookupResponse, error) {
	return c.sendLookup(ctx, &protocol.LookupRequest{Path: path, Version: uint64(version)})
}

func (c *Client) sendLookup(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	path, err := limits.CleanReadPath(request.Path)
	if err != nil {
		return nil, err
	}
	request.Path = path
	return catalogclient.Call(ctx, c.catalog, protocol.Lookup, request)
}

func (c *Client) pinVersion(ctx context.Context, path string, version Version) (*session.Pin, error) {
	return c.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) { return c.lookUp(ctx, path, version) })
}
