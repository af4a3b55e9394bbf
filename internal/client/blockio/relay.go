package blockio

import (
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxRedirectCount is the number of tickets after which a download requires the content from a member.
	maxRedirectCount = 8
	// A download takes the first relay with at most toleratedQueueLength responses, or else the best of relayChoiceCount.
	toleratedQueueLength, relayChoiceCount = 16, 3
)

// relaySearch follows the redirects of one member.
type relaySearch struct {
	*download
	store                       uint64
	redirectCount, declineCount int
	latestRelay                 string
	// best is the ticket of the relay that has declined with the shortest queue, or nil.
	best            *protocol.RelayTicket
	bestQueueLength uint32
}

// acceptsTicket is false in the second half of the timeout, so that faulty relays cannot fail a download. A proxy takes
// no node from a relay, because the lifetimes of their copies would add up.
func (s *relaySearch) acceptsTicket() bool {
	return (!s.isNode || !s.client.isForwarder) && s.redirectCount < maxRedirectCount &&
		s.getDeadline()-s.client.scheduler.Now() > s.client.timeout/2
}

// useTicket returns the verified content, or nil.
func (s *relaySearch) useTicket(ticket *protocol.RelayTicket) *buffer.Buffer {
	s.redirectCount++
	s.latestRelay = ticket.Path[len(ticket.Path)-1]
	content, queueLength := s.requestFromRelay(ticket, toleratedQueueLength)
	if queueLength == 0 {
		return content
	}
	if s.best == nil || queueLength < s.bestQueueLength {
		s.best, s.bestQueueLength = ticket, queueLength
	}
	if s.declineCount++; s.declineCount >= relayChoiceCount {
		content, _ = s.requestFromRelay(s.best, 0)
		s.best = nil
	}
	return content
}

// requestFromRelay returns the verified content, or the queue length with which the relay has declined, or neither.
// A relay's failure says nothing about the block or its members.
func (s *relaySearch) requestFromRelay(ticket *protocol.RelayTicket, maxQueueLength uint32) (*buffer.Buffer, uint32) {
	request := &protocol.RelayRequest{
		Block: protocol.NewGetBlockRequest(s.store, s.selection), Ticket: ticket, Depth: uint32(len(ticket.Path) - 1),
		MaxQueueLength: maxQueueLength,
	}
	address := ticket.Path[request.Depth]
	if s.client.health.isAvoided(&protocol.Replica{Address: address}, getOperation) {
		return nil, 0
	}
	response, payload, err := s.callRelay(address, request)
	if s.ctx.Err() == nil && rpc.IsUnanswered(err) {
		s.client.health.recordSilence(address)
	}
	if err != nil || response.QueueLength > 0 {
		return nil, response.GetQueueLength()
	}
	content, _ := s.acceptPayload(response, payload)
	return content, 0
}

// callRelay may wait for a whole timeout. It then extends the deadline to leave half of one for the members.
func (d *download) callRelay(
	address string, request *protocol.RelayRequest,
) (*protocol.GetBlockResponse, *buffer.Buffer, error) {
	client := d.client
	d.addRelayRequests(+1)
	defer d.addRelayRequests(-1)
	defer func() { d.deadline.Store(int64(max(d.getDeadline(), client.scheduler.Now()+client.timeout/2))) }()
	ctx, cancel := protocol.WithLivenessCheck(d.ctx, client.scheduler, client.caller, address, client.timeout)
	defer cancel()
	return protocol.GetRelayedBlock.CallWithPayload(ctx, client.caller, address, request, nil)
}

func (d *download) addRelayRequests(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.relayRequestCount += count
	d.lastSentAt = d.client.scheduler.Now()
}
