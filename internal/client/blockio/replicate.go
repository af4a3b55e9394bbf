package blockio

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A member is a straggler once it has taken longer than all of: minStragglerDelay, peerFactor times the slowest member
// that has answered, and historyFactor times the 95th percentile of recent puts. On a saturated cluster the last two
// grow with the queues. journal/put-failover.md has the measurements.
const (
	minStragglerDelay = 20 * time.Millisecond
	peerFactor        = 3
	historyFactor     = 2
)

// routePollInterval paces the requests for other partitions while every known one has a straggler.
const routePollInterval = time.Second

type memberResult struct {
	index int
	err   error
}

// replication sends one batch to the members of its partition in parallel.
type replication struct {
	batch     *Batch
	failover  *failover
	scheduler sched.Scheduler
	startedAt time.Duration
	// Each request sends its result, then one element to arrived.
	results chan memberResult
	arrived chan struct{}

	hasAnswered [block.ReplicaCount]bool
	answerCount int
}

// replicateBatch returns no failures only if every member has made the batch durable. All of its requests have ended
// when it returns.
func replicateBatch(ctx context.Context, batch *Batch, state *failover) []putFailure {
	client := state.client
	r := &replication{
		batch: batch, failover: state, scheduler: client.scheduler, startedAt: client.scheduler.Now(),
		results: make(chan memberResult, block.ReplicaCount), arrived: make(chan struct{}, block.ReplicaCount),
	}
	ctx, cancel := client.scheduler.WithTimeout(ctx, client.computeRequestTimeout(state.deadline))
	r.sendRequests(ctx)
	failures := r.collectResults()
	cancel()
	for r.answerCount < block.ReplicaCount {
		r.receiveResult(sched.NoTimeout)
	}
	if len(failures) == 0 {
		client.putLatency.addSample(batch.size, r.getElapsed())
	}
	return failures
}

func (r *replication) sendRequests(ctx context.Context) {
	route := r.batch.route
	upload := r.batch.upload
	headers := r.batch.encodeHeaders()
	preferred := route.FindPreferredMember(upload.transaction)
	for index, member := range route.Members {
		r.scheduler.Go(func() {
			request := &protocol.PutBlocksRequest{
				Store: member.Store, Partition: route.Partition, Generation: route.Generation,
				LeaseToken: upload.leaseToken, Blocks: headers, ExpectsReads: index == preferred,
			}
			_, _, err := protocol.PutBlocks.CallWithPayload(ctx, upload.client.caller, member.Address, request, r.batch.payload)
			r.results <- memberResult{index, err}
			r.arrived <- struct{}{}
		})
	}
}

func (r *replication) collectResults() []putFailure {
	for r.answerCount < block.ReplicaCount {
		result, stragglers := r.waitForMember()
		if stragglers != nil {
			r.failover.stragglerCount++
			return stragglers
		}
		if result.err != nil {
			return []putFailure{{r.batch.route, r.batch.route.Members[result.index], result.err, defaultProbeTimeout}}
		}
	}
	return nil
}

// waitForMember returns the next result, or the remaining members if another partition is likely to be faster.
func (r *replication) waitForMember() (memberResult, []putFailure) {
	if r.answerCount == 0 {
		// Before the first answer, the client's own link may be what is slow.
		result, _ := r.receiveResult(sched.NoTimeout)
		return result, nil
	}
	client, delay := r.failover.client, r.computeStragglerDelay()
	for _, limit := range []time.Duration{delay, exhaustedBudgetFactor * delay} {
		if result, ok := r.receiveResult(max(0, limit-r.getElapsed())); ok {
			return result, nil
		}
		stragglers := r.listStragglers(delay)
		if r.failover.hasRouteWithout(stragglers) &&
			(limit > delay || client.health.isUnresponsive(stragglers[0].member) || client.rewrites.takeToken()) {
			return memberResult{}, stragglers
		}
	}
	return r.waitForMemberOrNewRoute(delay)
}

// computeStragglerDelay doubles with each rewrite, so a put completes even if every partition has a slow member.
func (r *replication) computeStragglerDelay() time.Duration {
	client := r.failover.client
	delay := max(minStragglerDelay, peerFactor*r.getElapsed(), historyFactor*client.putLatency.estimateP95(r.batch.size))
	return sched.Backoff{Initial: delay, Limit: client.timeout}.ComputeDelay(r.failover.stragglerCount)
}

// waitForMemberOrNewRoute polls the catalog, which offers standby partitions only once it sees that a rack is down.
func (r *replication) waitForMemberOrNewRoute(delay time.Duration) (memberResult, []putFailure) {
	for {
		if result, ok := r.receiveResult(routePollInterval); ok {
			return result, nil
		}
		if stragglers := r.listStragglers(delay); r.failover.hasRouteWithout(stragglers) {
			return memberResult{}, stragglers
		}
		r.failover.client.writable.startRefresh()
	}
}

// receiveResult ignores cancellation, which reaches it as the requests' results.
func (r *replication) receiveResult(timeout time.Duration) (memberResult, bool) {
	if !r.scheduler.Wait(context.Background(), r.arrived, timeout) {
		return memberResult{}, false
	}
	result := <-r.results
	r.hasAnswered[result.index] = true
	r.answerCount++
	return result, true
}

func (r *replication) listStragglers(delay time.Duration) []putFailure {
	var stragglers []putFailure
	for index, member := range r.batch.route.Members {
		if !r.hasAnswered[index] {
			err := errcode.NoResponse.Errorf("no response after %s", r.getElapsed())
			stragglers = append(stragglers, putFailure{r.batch.route, member, err, min(delay/2, defaultProbeTimeout)})
		}
	}
	return stragglers
}

func (r *replication) getElapsed() time.Duration { return r.scheduler.Now() - r.startedAt }
