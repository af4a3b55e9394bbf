package catalogclient

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ListMethod is a catalog method that returns one page of a listing.
type ListMethod = rpc.Method[protocol.ListRequest, protocol.ListResponse]

// ListFiles yields the entries that method lists for path, and requests each page when it is needed. An error ends
// the iteration.
func (c *Client) ListFiles(ctx context.Context, method ListMethod, path string) iter.Seq2[*protocol.FileInfo, error] {
	return c.ListPages(ctx, method, &protocol.ListRequest{Path: path})
}

// ListPages is ListFiles for any request for a first page.
func (c *Client) ListPages(
	ctx context.Context, method ListMethod, first *protocol.ListRequest,
) iter.Seq2[*protocol.FileInfo, error] {
	return func(yield func(*protocol.FileInfo, error) bool) {
		request := proto.CloneOf(first)
		for hasMore := true; hasMore; hasMore = len(request.PageToken) > 0 {
			page, err := Call(ctx, c, method, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, file := range page.Files {
				if !yield(file, nil) {
					return
				}
			}
			request.PageToken = page.NextPageToken
		}
	}
}
