package cowstore

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// ListingKind selects the iteration of which ListPage returns a part.
type ListingKind uint8

// The kinds correspond to ReadDir, ReadDirWithDeleted and History.
const (
	ListingDirectory ListingKind = iota
	ListingWithDeleted
	ListingHistory
)

// Page is the part of a listing that one response holds.
type Page struct {
	Entries []FileInfo
	// NextToken is empty on the last page.
	NextToken []byte
}

// ListPage returns the first page of the listing of path if token is empty, and otherwise the one that follows the page
// with that NextToken. Unlike an iteration, a listing by pages can resume after an error, and can repeat a page.
func (c *Client) ListPage(ctx context.Context, kind ListingKind, path string, token []byte) (Page, error) {
	path, err := limits.CleanReadPath(path)
	if err != nil {
		return Page{}, err
	}
	method := protocol.ListDirectory
	if kind == ListingHistory {
		method = protocol.ListHistory
	}
	response, err := catalogclient.Call(ctx, c.catalog, method,
		&protocol.ListRequest{Path: path, PageToken: token, IncludesDeleted: kind == ListingWithDeleted})
	if err != nil {
		return Page{}, err
	}
	return decodePage(response), nil
}

func decodePage(response *protocol.ListResponse) Page {
	page := Page{Entries: make([]FileInfo, len(response.Files)), NextToken: response.NextPageToken}
	for index, file := range response.Files {
		page.Entries[index] = decodeFileInfo(file)
	}
	return page
}
