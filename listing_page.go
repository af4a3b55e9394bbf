package cowstore

import (
	"context"
	"iter"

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
	return Page{Entries: decodeAll(response.Files, decodeFileInfo), NextToken: response.NextPageToken}
}

// iteratePages iterates over the items of each page, until one has no next token. An error ends the iteration.
func iteratePages[Item any](
	readPage func(token []byte) (items []Item, nextToken []byte, err error),
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for token := []byte(nil); ; {
			items, nextToken, err := readPage(token)
			if err != nil {
				yield(*new(Item), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if token = nextToken; len(token) == 0 {
				return
			}
		}
	}
}

func decodeAll[Message, Item any](messages []Message, decode func(Message) Item) []Item {
	items := make([]Item, len(messages))
	for index, message := range messages {
		items[index] = decode(message)
	}
	return items
}
