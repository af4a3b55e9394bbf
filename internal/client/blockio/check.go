package blockio

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxCheckRoundCount gives a check a second round, on a refreshed route.
const maxCheckRoundCount = 2

// HasIntactCopy reports whether a server has just verified its copy of a block. It transfers no content, ignores the
// client's caches, and does not wait for a server that is down.
func (c *Client) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	return c.HasIntactRange(ctx, family, pointer.GetWholeRange())
}

// HasIntactRange is HasIntactCopy for the bytes of a Range.
func (c *Client) HasIntactRange(ctx context.Context, family block.FamilyID, visible block.Range) bool {
	return c.runQuery(ctx, block.SelectSpan(family, visible, visible.Span),
		func(ctx context.Context, address string, request *protocol.GetBlockRequest) error {
			_, err := protocol.CheckBlock.Call(ctx, c.caller, address, request)
			return err
		}) == nil
}

// DeriveRanges has a server narrow and join selection.Ranges into one Range for each of selection.Spans. The server
// reads no content. It fails with errcode.Corrupt if every replica knows that its copy is lost.
func (c *Client) DeriveRanges(ctx context.Context, selection block.Selection) ([]block.Range, error) {
	var result atomic.Pointer[protocol.DeriveRangesResponse]
	query := &download{query: func(ctx context.Context, address string, request *protocol.GetBlockRequest) error {
		response, err := protocol.DeriveRanges.Call(ctx, c.caller, address, request)
		if err == nil {
			result.Store(response)
		}
		return err
	}}
	if _, err := query.run(ctx, c, selection); err != nil {
		return nil, err
	}
	return protocol.DecodeRanges(result.Load().Ranges)
}

// ReadRange fills p with the bytes at offset in the block of visible, which must cover them.
func (c *Client) ReadRange(ctx context.Context, family block.FamilyID, visible block.Range, offset uint32, p []byte) error {
	span := block.Span{Offset: offset, Length: uint32(len(p))}
	content, err := new(download).run(ctx, c, block.SelectSpan(family, visible, span))
	if err == nil {
		copy(p, content.Bytes)
		content.Release()
	}
	return err
}

// queryFunc asks one replica about a block.
type queryFunc func(ctx context.Context, address string, request *protocol.GetBlockRequest) error

func (c *Client) runQuery(ctx context.Context, selection block.Selection, query queryFunc) error {
	_, err := (&download{query: query, isOptional: true}).run(ctx, c, selection)
	return err
}

// run returns the first result of a download that no other caller shares.
func (d *download) run(ctx context.Context, client *Client, selection block.Selection) (*buffer.Buffer, error) {
	var once sync.Once
	var firstContent *buffer.Buffer
	var firstErr error
	done := make(chan struct{})
	d.start(client, selection, func(content *buffer.Buffer, err error) {
		once.Do(func() {
			firstContent, firstErr = content, err
			close(done)
		})
	})
	defer d.cancel()
	if err := d.waitWithHedging(ctx, done); err != nil {
		return nil, err
	}
	return firstContent, firstErr
}

// HasIntactCopy calls the method of that name on the upload's Client.
func (u *Upload) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	return u.client.HasIntactCopy(ctx, family, pointer)
}
