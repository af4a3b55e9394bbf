package blockio

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxCheckRoundCount gives a check a second round, on a refreshed route.
const maxCheckRoundCount = 2

// HasIntactCopy reports whether a server has just verified its copy of a block. It transfers no content, ignores the
// client's caches, and does not wait for a server that is down.
func (c *Client) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	return c.HasIntactRange(ctx, family, pointer.GetWholeRange())
}

// HasIntactRange is HasIntactCopy for the holder of a Range.
func (c *Client) HasIntactRange(ctx context.Context, family block.FamilyID, visible block.Range) bool {
	check := &download{client: c, selection: block.SelectSpan(family, visible, visible.Span), isOptional: true}
	_, err := fetchAnswer(ctx, check, protocol.CheckBlock, keepRequest)
	return err == nil
}

// VerifyRange is HasIntactRange that tells a lost block, with errcode.Corrupt, from one that could not be checked.
func (c *Client) VerifyRange(ctx context.Context, family block.FamilyID, visible block.Range) error {
	_, err := fetchAnswer(ctx, c.newVerification(family, visible), protocol.CheckBlock, keepRequest)
	return err
}

func (c *Client) newVerification(family block.FamilyID, visible block.Range) *download {
	return &download{
		client: c, selection: block.SelectSpan(family, visible, visible.Span), isOptional: true, confirmsLoss: true,
	}
}

// VerifyIndexedRange is VerifyRange from a server's index, so it misses damage that no read or scrub has found.
func (c *Client) VerifyIndexedRange(ctx context.Context, family block.FamilyID, visible block.Range) error {
	check := c.newVerification(family, visible)
	check.query = func(ctx context.Context, address string, request *protocol.GetBlockRequest) error {
		_, err := protocol.DeriveRanges.Call(ctx, c.caller, address, request)
		return err
	}
	return check.runQuery(ctx)
}

// ListDamagedPartitions returns the sorted partitions that may have lost a block, by the servers' last heartbeats.
func (c *Client) ListDamagedPartitions(ctx context.Context) ([]uint32, error) {
	response, err := catalogclient.Call(ctx, c.catalog, protocol.ListDamagedPartitions, &protocol.Empty{})
	return response.GetPartitions(), err
}

// DeriveRanges has a server narrow and join selection.Ranges into one Range for each of selection.Spans. The server
// reads no content. It fails with errcode.Corrupt if every replica knows that its copy is lost.
func (c *Client) DeriveRanges(ctx context.Context, selection block.Selection) ([]block.Range, error) {
	derivation := &download{client: c, selection: selection, derivesRanges: true}
	response, err := fetchAnswer(ctx, derivation, protocol.DeriveRanges, keepRequest)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeRanges(cmp.Or(response, derivation.proxiedRanges.Load()).GetRanges())
}

func keepRequest(selected *protocol.GetBlockRequest) *protocol.GetBlockRequest { return selected }

// queryFunc asks one replica about a block.
type queryFunc func(ctx context.Context, address string, request *protocol.GetBlockRequest) error

// fetchAnswer runs d with calls of method instead of requests for the content, and returns the first result.
func fetchAnswer[Request, Response any](
	ctx context.Context, d *download, method rpc.Method[Request, Response],
	newRequest func(*protocol.GetBlockRequest) *Request,
) (*Response, error) {
	var result atomic.Pointer[Response]
	d.query = func(ctx context.Context, address string, selected *protocol.GetBlockRequest) error {
		response, err := method.Call(ctx, d.client.caller, address, newRequest(selected))
		if err == nil {
			result.Store(response)
		}
		return err
	}
	err := d.runQuery(ctx)
	return result.Load(), err
}

// runQuery returns the first result of a download that has a query.
func (d *download) runQuery(ctx context.Context) error {
	var result atomic.Pointer[error]
	done := sched.NewSignal()
	d.start(ctx, func(_ *buffer.Buffer, err error) {
		result.CompareAndSwap(nil, &err)
		done.Notify()
	})
	defer d.cancel()
	if err := d.waitWithHedging(ctx, done); err != nil {
		return err
	}
	return *result.Load()
}

// HasIntactCopy calls the method of that name on the upload's Client.
func (u *Upload) HasIntactCopy(ctx context.Context, family block.FamilyID, pointer block.Pointer) bool {
	return u.client.HasIntactCopy(ctx, family, pointer)
}
