package blockio

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A get is hedged after hedgeFactor times the 95th percentile. A hedge usually costs a disk read, because only the
	// preferred replica has the block cached.
	hedgeFactor   = 2
	minHedgeDelay = time.Millisecond
	// routeRefreshInterval is the age from which one failed request is a reason to refresh a route.
	routeRefreshInterval = 5 * time.Second
	// maxDenialCount is how often each replica of a current route must report a block missing or damaged before the get
	// fails. One answer from each is not enough, because repair may move the block between two requests.
	maxDenialCount = 3
)

// source is a replica that a download may ask.
type source struct {
	replica *protocol.Replica
	// isBusy means that a request is in flight, and isTried that one was sent in this round.
	isBusy, isTried bool
	sentAt          time.Duration
	denialCount     int
}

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
	// isOptional makes the download fail instead of waiting for a server that is down.
	isOptional bool
	// finish receives each worker's result.
	finish func(*buffer.Buffer, error)

	mutex       sync.Mutex
	route       cachedRoute
	sources     []*source
	round       int
	workerCount int
	// firstSentAt and lastSentAt are valid once isSent.
	firstSentAt, lastSentAt time.Duration
	isSent                  bool
	lastError               error
}

func (d *download) start(client *Client, selection block.Selection, finish func(*buffer.Buffer, error)) {
	d.client, d.selection, d.finish, d.startedAt = client, selection, finish, client.scheduler.Now()
	d.deadline.Store(int64(d.startedAt + client.timeout))
	d.ctx, d.cancel = context.WithCancel(client.lifetime)
	d.startWorker()
}

func (d *download) startWorker() {
	d.workerCount++
	d.client.scheduler.Go(func() { d.finish(d.runWorker()) })
}

func (d *download) waitWithHedging(ctx context.Context, done <-chan struct{}) error {
	for !d.client.scheduler.Wait(ctx, done, d.hedgeIfDue()) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// hedgeIfDue adds a worker if the last request is slow. It returns the time until the next check.
func (d *download) hedgeIfDue() time.Duration {
	delay := max(minHedgeDelay, hedgeFactor*d.client.getLatency.estimateP95(d.selection.GetLength()))
	now := d.client.scheduler.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if remaining := d.lastSentAt + delay - now; d.isSent && remaining > 0 {
		return remaining
	}
	if !d.isSent || d.workerCount >= len(d.sources) {
		return max(delay, (now-d.startedAt)/2)
	}
	if remaining := d.lastSentAt + exhaustedBudgetFactor*delay - now; remaining > 0 && !d.client.hedges.takeToken() {
		return remaining
	}
	d.lastSentAt = now
	d.client.hedgeCount.Add(1)
	d.startWorker()
	return delay
}

func (d *download) runWorker() (*buffer.Buffer, error) {
	for d.ctx.Err() == nil {
		chosen, round := d.takeSource()
		if chosen == nil {
			if err := d.startRound(round); err != nil {
				if d.isOptional || !d.client.outage.WaitForRetry(d.ctx, d.startedAt, err) {
					return nil, err
				}
				d.deadline.Store(int64(d.client.extendDeadline(d.startedAt)))
			}
			continue
		}
		content, err := d.requestBlock(chosen.replica)
		if err == nil {
			d.recordSuccess(chosen)
			return content, nil
		}
		if d.ctx.Err() == nil {
			d.recordFailure(chosen, err)
		}
	}
	return nil, d.ctx.Err()
}

// takeSource returns the first available source that is not avoided, else the first available one, else nil.
func (d *download) takeSource() (chosen *source, round int) {
	now := d.client.scheduler.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, candidate := range d.sources {
		if candidate.isBusy || candidate.isTried {
			continue
		}
		if !d.client.health.isAvoided(candidate.replica, getOperation) {
			chosen = candidate
			break
		}
		chosen = cmp.Or(chosen, candidate)
	}
	if chosen == nil || now >= d.getDeadline() {
		return nil, d.round
	}
	chosen.isBusy = true
	chosen.isTried = true
	chosen.sentAt = now
	d.lastSentAt = now
	if !d.isSent {
		d.isSent, d.firstSentAt = true, now
	}
	return chosen, d.round
}

func (d *download) getDeadline() time.Duration { return time.Duration(d.deadline.Load()) }

// startRound starts the round after the given one, unless another worker has.
func (d *download) startRound(round int) error {
	partition := d.selection.GetKey().Partition
	if round > 0 {
		if err := d.checkExhausted(); err != nil {
			return err
		}
		d.client.routes.startRefresh(partition)
		if err := sched.Sleep(d.ctx, d.client.scheduler, d.client.computeBackoff(round-1, d.getDeadline())); err != nil {
			return err
		}
	}
	route, err := d.client.routes.getRoute(d.ctx, partition)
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

// listSources returns the members from the preferred one on, then the former members.
// A source keeps its state across rounds.
func (d *download) listSources(route *protocol.Route) []*source {
	preferred := d.client.chooseFirstMember(route, d.selection.GetKey().Transaction)
	replicas := slices.Concat(route.Members[preferred:], route.Members[:preferred], route.FormerMembers)
	sources := make([]*source, len(replicas))
	for i, replica := range replicas {
		sources[i] = &source{replica: replica}
		for _, known := range d.sources {
			if known.replica.Store == replica.Store && known.replica.Address == replica.Address {
				sources[i], known.isTried = known, false
			}
		}
	}
	return sources
}

// checkExhausted returns the download's error if another round is pointless.
func (d *download) checkExhausted() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isBusy := func(s *source) bool { return s.isBusy }
	mayHoldBlock := func(s *source) bool { return s.isBusy || s.denialCount < maxDenialCount }
	reason := fmt.Sprint(d.lastError)
	switch {
	case d.route.cachedAt >= d.startedAt && !slices.ContainsFunc(d.sources, mayHoldBlock):
		code := errcode.Corrupt
		if errcode.Classify(d.lastError) == errcode.PermissionDenied {
			code = errcode.PermissionDenied
		}
		return code.Errorf("none of the %d replicas of block %s serves an intact copy; last error: %s",
			len(d.sources), d.selection.GetKey().ID, reason)
	case d.isOptional && d.round >= maxCheckRoundCount && !slices.ContainsFunc(d.sources, isBusy):
		return errcode.Unavailable.Errorf("no replica verified block %s; last error: %s", d.selection.GetKey().ID, reason)
	case d.client.scheduler.Now() >= d.getDeadline():
		return errcode.Unavailable.Errorf("no replica served block %s within %s; last error: %s",
			d.selection.GetKey().ID, d.getDeadline()-d.startedAt, reason)
	}
	return nil
}

func (d *download) requestBlock(replica *protocol.Replica) (*buffer.Buffer, error) {
	ctx, cancel := d.client.scheduler.WithTimeout(d.ctx, d.client.computeRequestTimeout(d.getDeadline()))
	defer cancel()
	request := protocol.NewGetBlockRequest(replica.Store, d.selection)
	if d.query != nil {
		return nil, d.query(ctx, replica.Address, request)
	}
	response, content, err := protocol.GetBlock.CallWithPayload(ctx, d.client.caller, replica.Address, request, nil)
	if err != nil {
		return nil, err
	}
	if content == nil {
		content = buffer.Wrap(nil)
	}
	if err := verifyResponse(d.selection, response, content); err != nil {
		content.Release()
		d.client.reportDamage(replica.Address, request)
		return nil, err
	}
	return content, nil
}

// verifyResponse checks content, and reduces it to the selected bytes if the server has sent the whole block.
func verifyResponse(selection block.Selection, response *protocol.GetBlockResponse, content *buffer.Buffer) error {
	if response.SpanCrc != nil && !selection.IsWhole() {
		expected := block.Pointer{ID: selection.GetKey().ID, Length: uint32(selection.GetLength()), CRC: *response.SpanCrc}
		return expected.Verify(content.Bytes)
	}
	if err := selection.Ranges[0].GetPointer().Verify(content.Bytes); err != nil {
		return err
	}
	content.Bytes = block.ExtractSpans(content.Bytes, 0, selection.Spans)
	return nil
}

// reportDamage has a server check its copy of a block, which it may have sent without reading it.
func (c *Client) reportDamage(address string, request *protocol.GetBlockRequest) {
	c.scheduler.Go(func() {
		ctx, cancel := c.scheduler.WithTimeout(c.lifetime, c.timeout)
		defer cancel()
		// If the report is lost, the next reader or a scrub finds the damage.
		_, _ = protocol.CheckBlock.Call(ctx, c.caller, address, request)
	})
}

func (d *download) recordSuccess(winner *source) {
	client, now := d.client, d.client.scheduler.Now()
	if d.query == nil {
		client.getCount.Add(1)
		client.downloadedBytes.Add(uint64(d.selection.GetLength()))
	}
	client.hedges.recordSuccess()
	client.health.recordSuccess(winner.replica, getOperation)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The sample runs from the first request. The winner's own latency would hide the tail, and lower the hedge delay
	// until every get was hedged.
	client.getLatency.addSample(d.selection.GetLength(), now-d.firstSentAt)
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
	case errcode.NotFound, errcode.Corrupt, errcode.PermissionDenied, errcode.InvalidArgument:
		failed.denialCount++
	case errcode.StaleRoute:
	default:
		d.client.health.recordFailure(failed.replica, getOperation, defaultProbeTimeout)
	}
	if d.client.scheduler.Now()-d.route.cachedAt >= routeRefreshInterval {
		d.client.routes.startRefresh(d.selection.GetKey().Partition)
	}
}
