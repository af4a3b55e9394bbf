package blockio

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxRedirectCount is the number of relays that may fail before a download requires the content from a member.
const maxRedirectCount = 8

// acceptsRelay is false in the second half of the timeout, so that silent relays cannot fail a download.
func (d *download) acceptsRelay(redirectCount int) bool {
	return redirectCount < maxRedirectCount && d.getDeadline()-d.client.scheduler.Now() > d.client.timeout/2
}

// requestFromRelay returns the verified content, or nil. A relay's failure says nothing about the block or its members.
func (d *download) requestFromRelay(store uint64, ticket *protocol.RelayTicket) (content *buffer.Buffer) {
	request := &protocol.RelayRequest{
		Block: protocol.NewGetBlockRequest(store, d.selection), Ticket: ticket, Depth: uint32(len(ticket.Path) - 1),
	}
	relay := &protocol.Replica{Address: ticket.Path[request.Depth]}
	if d.client.health.isAvoided(relay, getOperation) {
		return nil
	}
	d.addRelayRequests(+1)
	defer d.addRelayRequests(-1)
	err := d.runRequest(relay.Address, request.GetTimeout(), func(ctx context.Context) error {
		response, payload, err := protocol.GetRelayedBlock.CallWithPayload(ctx, d.client.caller, relay.Address, request, nil)
		if err == nil {
			content, err = d.acceptPayload(response, payload)
		}
		return err
	})
	if code := errcode.Classify(err); d.ctx.Err() == nil && (code == errcode.Unreachable || code == errcode.NoResponse) {
		d.client.health.recordSilence(relay.Address)
	}
	return content
}

func (d *download) addRelayRequests(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.relayRequestCount += count
	d.lastSentAt = d.client.scheduler.Now()
}
