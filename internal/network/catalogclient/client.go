// Package catalogclient sends requests to the catalog: through a proxy if it can, and otherwise to whichever replica
// leads, or to a follower for a read. A proxy uses the same Client to reach the replicas.
package catalogclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Client is safe for concurrent use.
type Client struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	timeout   time.Duration
	// proxyName is empty unless the Client is a proxy's own. usesProxies is set by UseProxies.
	proxyName   string
	usesProxies bool

	replicas  *addressList
	leader    *leaderTracker
	followers *followerSelector
	proxies   *proxySelector
	// essentialGate has the leases, watches and probes, which a refusal of operations must not delay.
	operationGate, essentialGate *fallbackGate
	hedger                       *proxyHedger
	bypass                       *proxyBypass
	// reads is nil unless the Client is a proxy's own.
	reads   *readRouter
	retries *retry.Budget
	search  leaderSearch
	// forwardedReadCount is the number of reads in Forward.
	forwardedReadCount atomic.Int64
	clientCount        atomic.Uint64
	// membershipChanged is notified after each membership that FollowMembership adopts.
	membershipChanged sched.Signal
	// blockServers has the addresses that ObserveBlockServers last recorded.
	blockServers atomic.Pointer[[]string]
	// blockServerRefreshTime is when refreshBlockServers sends its next request. With nil, it sends none.
	blockServerRefreshTime atomic.Pointer[time.Duration]
}

// New returns a Client for the replicas at addresses, of which there is at least one. The timeout bounds each call
// with its retries.
func New(scheduler sched.Scheduler, caller rpc.Caller, addresses []string, timeout time.Duration) *Client {
	replicas := &addressList{}
	replicas.setAddresses(addresses)
	c := &Client{
		scheduler: scheduler, caller: caller, timeout: timeout, replicas: replicas,
		leader: newLeaderTracker(scheduler, caller, replicas), followers: newFollowerSelector(scheduler, caller, replicas),
		retries: retry.NewBudget(scheduler), membershipChanged: sched.NewSignal(),
	}
	c.operationGate, c.essentialGate = c.newFallbackGate(), c.newFallbackGate()
	prober := &proxyProber{scheduler: scheduler, caller: caller, probeLeader: c.probeLeader}
	prober.nextLeaderProbe.Store(int64(scheduler.Now()))
	c.proxies = newProxySelector(scheduler, prober, c.membershipChanged, c.operationGate, c.essentialGate)
	c.hedger = newProxyHedger(c)
	c.bypass = newProxyBypass(scheduler.Now())
	return c
}

// GetRetryBudget returns the budget that all requests of the client share, including those to block servers.
func (c *Client) GetRetryBudget() *retry.Budget { return c.retries }

// GetLeaderAddress returns the address of the presumed leader.
func (c *Client) GetLeaderAddress() string { return c.leader.getAddress() }

// ObserveClientCount records an estimate of how many clients share the catalog. While a client has no proxy, it
// searches for a leader more slowly in proportion. A lower estimate takes effect gradually, because a new leader's is
// too low.
func (c *Client) ObserveClientCount(count uint64) {
	count = max(count, c.clientCount.Load()/2)
	c.clientCount.Store(count)
	c.leader.probeDelay.Store(int64(count) * int64(probeDelayPerClient))
}

// Call sends a request that is safe to repeat. It fails with errcode.NoQuorum if no leader answers in time.
func Call[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	response, _, err := callWithRetries(ctx, client, method, request, false)
	return response, err
}

// CallMutation sends a request that the catalog deduplicates. Once any try may have been appended to the log, every
// failure is errcode.OutcomeUnknown (R7).
func CallMutation[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	response, isAmbiguous, err := callWithRetries(ctx, client, method, request, true)
	return response, classifyMutationError(err, isAmbiguous)
}

// CallRemoval is CallMutation for a request whose target the caller has seen, and that the catalog does not
// deduplicate. It succeeds if the leader no longer has the target after a try that may have been appended to the log.
func CallRemoval[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) error {
	_, isAmbiguous, err := callWithRetries(ctx, client, method, request, true)
	if isAmbiguous && errors.Is(err, errcode.NotFound) {
		return nil
	}
	return classifyMutationError(err, isAmbiguous)
}

func classifyMutationError(err error, isAmbiguous bool) error {
	if err != nil && isAmbiguous {
		return errcode.OutcomeUnknown.Errorf("the request may have taken effect: %s", err.Error())
	}
	return err
}

// callWithRetries reports whether any try may have been executed without an answer.
func callWithRetries[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request, isMutation bool,
) (response *Response, isAmbiguous bool, err error) {
	call := client.newCall(method.Descriptor, isMutation, func(ctx context.Context, address string) (err error) {
		response, err = method.Call(ctx, client.hedger, address, request)
		return err
	})
	err = call.run(ctx)
	return response, call.isAmbiguous, err
}

// isAnswer reports whether err is a result that another try would not change.
func isAnswer(err error) bool {
	switch errcode.Classify(err) {
	case errcode.NotLeader, errcode.NoQuorum, errcode.Unreachable, errcode.Unavailable, errcode.Overloaded,
		errcode.NoResponse, errcode.OutcomeUnknown:
		return protocol.IsResultDropped(err)
	default:
		return true
	}
}

// isReplicaFailure reports whether err is a reason to ask another replica.
func isReplicaFailure(err error) bool {
	return !isAnswer(err) && errcode.Classify(err) != errcode.Overloaded
}

// sendFunc sends one try of a request to address.
type sendFunc func(ctx context.Context, address string) error

func (c *Client) tryLeader(ctx context.Context, send sendFunc) error {
	tryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	try := c.leader.beginTry(cancel)
	err := send(tryContext, try.address)
	c.leader.recordResult(try, err, ctx.Err() != nil)
	return err
}

// probeLeader reports whether the leader answers. It asks at most two replicas for it, and none before
// the client's turn.
func (c *Client) probeLeader(ctx context.Context) bool {
	if !c.essentialGate.waitForTurn(ctx, c.scheduler.Now()+maxFallbackWait) {
		return false
	}
	addresses := c.ListAddresses()
	index := int(c.scheduler.Uint64() % uint64(len(addresses)))
	return c.findLeader(ctx, []string{addresses[index], addresses[(index+1)%len(addresses)]}) != ""
}
