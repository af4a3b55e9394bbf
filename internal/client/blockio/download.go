package blockio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// routeRefreshInterval is the age from which one failed request is a reason to refresh a route.
	routeRefreshInterval = 5 * time.Second
	// maxDenialCount is how often each replica of a current route must report a block missing or damaged before the get
	// fails. One answer from each is not enough, because repair may move the block between two requests.
	maxDenialCount = 3
)

// download gets one block. It works in rounds, each of which asks every member and former member once. It starts with
// one worker, which moves to the next source on an error; each hedge adds a worker.
type download struct {
	client    *Client
	selection block.Selection
	startedAt time.Duration
	// deadline holds a time.Duration.
	deadline atomic.Int64
	ctx      context.Context
	cancel   context.CancelFunc
	// query, if not nil, is sent instead of a request for the content.
	query queryFunc
	// derivesRanges marks the query of DeriveRanges, the only one that a proxy may answer, in proxiedRanges.
	derivesRanges bool
	proxiedRanges atomic.Pointer[protocol.DeriveRangesResponse]
	// isOptional makes the download fail instead of waiting for a server that is down.
	isOptional bool
	// confirmsLoss makes an optional download continue while all replicas deny the block, until that is certain.
	confirmsLoss bool
	isNode       bool
	// descent, if not nil, asks for nodes below the selected one too.
	descent *Descent
	// isBulk means that the download is part of a long sequential read.
	isBulk bool
	gate   *Gate
	// remainder is the download of the bytes that the disk cache lacks, in place of this one.
	remainder atomic.Pointer[download]
	// finish receives each worker's result.
	finish func(*buffer.Buffer, error)

	mutex   sync.Mutex
	route   cachedRoute
	sources []*source
	round   int
	// workerCount includes the endedCount workers of a Forwarder that have run out of sources.
	workerCount, endedCount int
	// relayRequestCount counts the requests in flight to relays. They are not hedged: the members are known to be busy.
	relayRequestCount int
	// firstSentAt and lastSentAt are valid once isSent.
	firstSentAt, lastSentAt time.Duration
	isSent                  bool
	lastError               error
	// acceptedDelay is the wait for a disk that the last request expects, and roundTripTime that of the last decline.
	acceptedDelay, roundTripTime time.Duration
}

// start requires d.client and d.selection. The requests carry the values of ctx, and outlive it.
func (d *download) start(ctx context.Context, finish func(*buffer.Buffer, error)) {
	d.finish, d.startedAt = finish, d.client.scheduler.Now()
	d.deadline.Store(int64(d.startedAt + d.client.timeout))
	d.ctx, d.cancel = context.WithCancel(d.client.detachContext(ctx))
	d.startWorker(true)
}

// startWorker charges the worker's first request to the retry budget, unless isPaid.
func (d *download) startWorker(isPaid bool) {
	d.workerCount++
	// Only the first worker uses a proxy, which hedges by itself.
	tries := proxyTries{isDirect: d.workerCount > 1 || !d.suitsProxy()}
	d.client.scheduler.Go(func() {
		call := d.client.retries.NewCall()
		call.JoinOperation(d.ctx)
		if !isPaid {
			call.WaitForFailover(d.ctx, d.getDeadline())
		}
		if content, err := d.runWorker(&call, &tries); err == nil || !d.client.isForwarder || d.endWorker() {
			d.finish(content, err)
		}
	})
}

// endWorker reports whether no other worker is running.
func (d *download) endWorker() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endedCount++
	return d.endedCount == d.workerCount
}

func (d *download) runWorker(call *retry.Call, tries *proxyTries) (*buffer.Buffer, error) {
	for d.ctx.Err() == nil {
		chosen, maxDelay, round := d.takeSource()
		if chosen == nil {
			content, err := d.advanceRound(call, tries, round)
			if content != nil || err != nil && (d.isOptional || !d.client.outage.WaitForRetry(d.ctx, d.startedAt, err)) {
				return content, err
			}
			if err != nil {
				d.deadline.Store(int64(d.client.extendDeadline(d.startedAt)))
			}
			continue
		}
		content, reportedDelay, err := d.requestBlock(chosen.replica, maxDelay, d.choosePriority(call))
		switch {
		case reportedDelay > 0:
			d.recordDecline(chosen, reportedDelay)
		case err == nil:
			call.RecordSuccess()
			d.recordSuccess(chosen)
			d.client.recordDirectSuccess(tries)
			return content, nil
		case d.ctx.Err() == nil:
			if d.recordFailure(chosen, err); isAnswer(err) {
				call.RecordSuccess()
			}
			if d.hasUntriedSource() && !d.waitForFailover(call) {
				return nil, d.endForwardedRound()
			}
		}
	}
	return nil, d.ctx.Err()
}

func (d *download) choosePriority(call *retry.Call) flow.Priority {
	if d.client.isForwarder {
		return rpc.GetPriority(d.ctx)
	}
	return choosePriority(call, !d.gate.isClosed() || rpc.GetPriority(d.ctx) == flow.PriorityHigh)
}

// waitForFailover returns false only in a Forwarder whose retry budget is exhausted.
func (d *download) waitForFailover(call *retry.Call) bool {
	if d.client.isForwarder {
		return call.WaitForFailover(d.ctx, d.client.scheduler.Now()+maxForwardedTokenWait)
	}
	call.WaitForFailover(d.ctx, d.getDeadline())
	return true
}

// isAnswer reports whether err comes from a server that is neither down nor overloaded, and so costs no retry tokens.
func isAnswer(err error) bool { return !rpc.IsUnanswered(err) && !errcode.IsTransient(err) }

func (d *download) getDeadline() time.Duration { return time.Duration(d.deadline.Load()) }

// advanceRound follows the given round, which is 0 before the first. It returns the content if a proxy has served it.
func (d *download) advanceRound(call *retry.Call, tries *proxyTries, round int) (*buffer.Buffer, error) {
	if round > 0 {
		if err := d.waitAfterRound(call); err != nil {
			return nil, err
		}
	}
	if content, err := d.requestFromProxy(call, tries); content != nil || err != nil {
		return content, err
	}
	return nil, d.startRound(round)
}

func (d *download) waitAfterRound(call *retry.Call) error {
	if d.client.isForwarder {
		return d.endForwardedRound()
	}
	if err := d.checkExhausted(); err != nil {
		return err
	}
	if cause := d.getLastError(); errors.Is(cause, errcode.Overloaded) {
		if !call.WaitForRetry(d.gate.recordRefusal(d.ctx), d.getDeadline(), cause) && call.HasExpired(cause) {
			return cause
		}
	} else {
		d.client.routes.startRefresh(d.selection.GetKey().Partition)
		call.WaitForRetry(d.ctx, d.getDeadline(), cause)
	}
	return d.ctx.Err()
}

// startRound starts the round after the given one, unless another worker has.
func (d *download) startRound(round int) error {
	route, err := d.client.routes.getRoute(d.ctx, d.selection.GetKey().Partition)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.round == round {
		d.round++
		d.route, d.sources = route, d.listSources(route.route)
	}
	return nil
}

func (d *download) getLastError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lastError
}

// checkExhausted returns the download's error if another round is pointless.
func (d *download) checkExhausted() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isBusy := func(s *source) bool { return s.isBusy }
	mayHoldBlock := func(s *source) bool { return s.isBusy || s.denialCount < maxDenialCount }
	reason := fmt.Sprint(d.lastError)
	isDenied := d.route.cachedAt >= d.startedAt && !slices.ContainsFunc(d.sources, mayHoldBlock)
	code := errcode.Corrupt
	if errcode.Classify(d.lastError) == errcode.PermissionDenied {
		code = errcode.PermissionDenied
	} else if isDenied && len(d.route.route.GetMembers()) < block.ReplicaCount {
		// The route omits a failed store. Its replacement will deny the block only once that store cannot return.
		isDenied, reason = false, reason+"; a store that is offline may have a copy"
	}
	hasDenied := func(s *source) bool { return s.denialCount >= maxDenialCount }
	switch refusal := d.client.routes.getRefusal(); {
	case refusal != nil && slices.ContainsFunc(d.sources, hasDenied):
		// A revoked client gets no current route.
		return refusal
	case isDenied:
		return code.Errorf("none of the %d replicas of block %s serves an intact copy; last error: %s",
			len(d.sources), d.selection.GetKey().ID, reason)
	case d.isOptional && d.round >= maxCheckRoundCount && !slices.ContainsFunc(d.sources, isBusy) && !d.suspectsLoss():
		return errcode.Unavailable.Errorf("no replica verified block %s; last error: %s", d.selection.GetKey().ID, reason)
	case d.client.scheduler.Now() >= d.getDeadline():
		return d.describeTimeout(d.lastError, reason)
	}
	return nil
}

func (d *download) describeTimeout(lastError error, reason string) error {
	return classifyTimeout(lastError).Errorf("no replica served block %s within %s; last error: %s",
		d.selection.GetKey().ID, d.getDeadline()-d.startedAt, reason)
}

func (d *download) suspectsLoss() bool {
	return d.confirmsLoss && len(d.route.route.GetMembers()) >= block.ReplicaCount &&
		!slices.ContainsFunc(d.sources, func(s *source) bool { return s.denialCount == 0 })
}

// requestBlock returns either the content, or the delay with which replica has declined, or an error.
func (d *download) requestBlock(
	replica *protocol.Replica, maxDelay time.Duration, priority flow.Priority,
) (content *buffer.Buffer, reportedDelay time.Duration, err error) {
	request := protocol.NewGetBlockRequest(replica.Store, d.selection)
	if d.query != nil {
		return nil, 0, d.runRequest(replica.Address, func(ctx context.Context) error {
			return d.query(ctx, replica.Address, request)
		})
	}
	request.IsNode, request.MaxDelayMicroseconds = d.isNode, uint32(maxDelay.Microseconds())
	request.RefusalDelayMicroseconds = uint32(readRefusalDelays[priority].Microseconds())
	if d.descent != nil {
		request.Descent = d.descent.Paths
	}
	var response *protocol.GetBlockResponse
	for search := (relaySearch{download: d, store: replica.Store}); ; {
		request.AcceptsRelay, request.AvoidedRelay = search.acceptsTicket(), search.latestRelay
		err = d.runRequest(replica.Address, func(ctx context.Context) (err error) {
			ctx, sentAt := rpc.WithPriority(ctx, priority), d.client.scheduler.Now()
			response, content, err = protocol.GetBlock.CallWithPayload(ctx, d.client.caller, replica.Address, request, nil)
			if observe := d.client.observeTransitTime; observe != nil && err == nil {
				observe(max(0, d.client.scheduler.Now()-sentAt-time.Duration(response.GetDiskMicroseconds())*time.Microsecond))
			}
			return err
		})
		if !request.AcceptsRelay || len(response.GetRelay().GetPath()) == 0 {
			break
		}
		if content = search.useTicket(response.Relay); content != nil {
			return content, 0, nil
		}
	}
	if err != nil || maxDelay > 0 && response.DelayMicroseconds > 0 {
		return nil, time.Duration(response.GetDelayMicroseconds()) * time.Microsecond, err
	}
	if content, err = d.acceptPayload(response, content); err != nil {
		d.client.reportDamage(d.ctx, replica.Address, request)
	} else if d.descent != nil {
		d.descent.acceptNodes(d.selection.GetKey().Partition, response.Descendants)
	}
	return content, 0, err
}

// runRequest calls send with a timeout.
func (d *download) runRequest(address string, send func(context.Context) error) error {
	sentAt, timeout := d.client.scheduler.Now(), d.client.computeRequestTimeout(d.getDeadline())
	ctx, cancel := rpc.WithProgressTimeout(d.ctx, d.client.scheduler, d.client.caller, address, timeout)
	defer cancel()
	// Progress that has extended the request's timeout also extends that of the download.
	defer func() { d.deadline.Add(int64(max(0, d.client.scheduler.Now()-sentAt-timeout).Truncate(time.Second))) }()
	return send(ctx)
}

// acceptPayload takes ownership of payload, which may be nil, and returns its verified, selected bytes.
func (d *download) acceptPayload(response *protocol.GetBlockResponse, payload *buffer.Buffer) (*buffer.Buffer, error) {
	if payload == nil {
		payload = buffer.Wrap(nil)
	}
	if err := verifyResponse(d.selection, response, payload); err != nil {
		payload.Release()
		return nil, err
	}
	return payload, nil
}

// verifyResponse checks content, and reduces it to the selected bytes if the server has sent the whole block.
func verifyResponse(selection block.Selection, response *protocol.GetBlockResponse, content *buffer.Buffer) error {
	if response.SpanCrc != nil && !selection.IsWhole() {
		expected := block.Pointer{ID: selection.GetKey().ID, Length: uint32(selection.GetLength()), CRC: *response.SpanCrc}
		return expected.Verify(content.Bytes)
	}
	if err := selection.Ranges[0].GetPointer().Verify(content.Bytes); err != nil || selection.IsWhole() {
		return err
	}
	content.Bytes = block.ExtractSpans(content.Bytes, 0, selection.Spans)
	return nil
}

// reportDamage has a server check its copy of a block, which it may have sent without reading it.
func (c *Client) reportDamage(ctx context.Context, address string, request *protocol.GetBlockRequest) {
	c.scheduler.Go(func() {
		ctx, cancel := c.scheduler.WithTimeout(c.detachContext(ctx), c.timeout)
		defer cancel()
		// If the report is lost, the next reader or a scrub finds the damage.
		_, _ = protocol.CheckBlock.Call(ctx, c.caller, address, request)
	})
}

func (d *download) recordContent() {
	if d.query == nil {
		d.client.getCount.Add(1)
		d.client.downloadedBytes.Add(uint64(d.selection.GetLength()))
		d.client.recordTransfer(d.selection.GetLength())
	}
	d.gate.Open()
}

func (d *download) recordSuccess(winner *source) {
	client, now := d.client, d.client.scheduler.Now()
	d.recordContent()
	client.health.recordSuccess(winner.replica, getOperation)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The sample runs from the first request. The winner's own latency would hide the tail, and lower the hedge delay
	// until every get was hedged.
	client.getLatency.addSample(d.selection.GetLength(), now-d.firstSentAt)
	client.getLatency.recordStart(d.selection.GetLength(), winner.sentAt)
	for _, other := range d.sources {
		if isOvertaken := other.isBusy && other.sentAt < winner.sentAt; isOvertaken {
			client.health.recordSlowGet(other.replica, other.sentAt)
		}
	}
}

func (d *download) recordFailure(failed *source, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	failed.isBusy = false
	d.lastError = fmt.Errorf("server %s: %w", failed.replica.Address, err)
	switch errcode.Classify(err) {
	case errcode.Overloaded:
		d.client.health.recordRefusal(failed.replica, getOperation)
		return
	case errcode.NotFound, errcode.Corrupt, errcode.PermissionDenied, errcode.InvalidArgument:
		failed.denialCount++
		if errors.Is(err, rpc.ErrHandshakeRefused) {
			d.client.health.recordFailure(failed.replica, getOperation, defaultProbeTimeout)
		}
	case errcode.StaleRoute:
	default:
		d.client.health.recordFailure(failed.replica, getOperation, defaultProbeTimeout)
	}
	if d.client.scheduler.Now()-d.route.cachedAt >= routeRefreshInterval {
		d.client.routes.startRefresh(d.selection.GetKey().Partition)
	}
}
