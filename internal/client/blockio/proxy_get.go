package blockio

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// suitsProxy reports whether the download is of a node, of small data or of derived ranges, by a quiet client.
func (d *download) suitsProxy() bool {
	isSmall := d.query == nil && !d.isBulk && (d.isNode || d.client.isSmall(d.selection.GetLength()))
	return (isSmall || d.derivesRanges) && d.client.isQuiet()
}

// requestFromProxy returns neither content nor an error if the next round is to go directly.
func (d *download) requestFromProxy(call *retry.Call, tries *proxyTries) (content *buffer.Buffer, err error) {
	client := d.client
	err = client.retryThroughProxy(d.ctx, call, tries, d.getDeadline, func() (err error) {
		if content, err = d.tryProxy(call); errors.Is(err, errcode.Overloaded) {
			d.gate.recordRefusal(d.ctx)
		}
		return err
	})
	switch {
	case err == nil:
		d.recordContent()
		return content, nil
	case client.scheduler.Now() < d.getDeadline() && errors.Is(err, errcode.Overloaded):
		// The backlog has dropped the download, its operation has expired, or it was canceled.
		return nil, err
	case client.scheduler.Now() < d.getDeadline() || errors.Is(err, errNoProxy):
		return nil, d.ctx.Err()
	}
	reason := err
	if rpc.IsUnanswered(err) {
		// The deadline has ended the last try, so a block server's error says more.
		reason = cmp.Or(d.getLastError(), err)
	}
	return nil, d.describeTimeout(err, reason.Error())
}

func (d *download) tryProxy(call *retry.Call) (*buffer.Buffer, error) {
	client, isLaterStep := d.client, d.derivesRanges || d.gate != nil && !d.gate.isClosed()
	request := &protocol.ProxyGetRequest{Block: protocol.NewGetBlockRequest(0, d.selection)}
	request.Block.IsNode, request.DerivesRanges = d.isNode, d.derivesRanges
	var response *protocol.ProxyGetResponse
	var payload *buffer.Buffer
	err := client.tryProxy(d.ctx, call, d.getDeadline(), isLaterStep,
		func(ctx context.Context, address string, timeout time.Duration) (err error) {
			request.Timeout = int64(timeout)
			response, payload, err = protocol.ProxyGet.CallWithPayload(
				ctx, client.catalog.GetHedgingCaller(), address, request, nil)
			return err
		})
	if err = cmp.Or(err, response.GetError().Decode()); err != nil {
		payload.Release()
		return nil, err
	}
	if d.derivesRanges {
		payload.Release()
		d.proxiedRanges.Store(response.Derived)
		return buffer.Wrap(nil), nil
	}
	return d.acceptPayload(cmp.Or(response.Block, &protocol.GetBlockResponse{}), payload)
}
