// Package catalogclient sends requests to whichever catalog replica leads, and reads to a follower if the
// leader is busy.
package catalogclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	// leaderBackoff grows slowly, so that the end of an election is noticed quickly and a long outage causes
	// little traffic.
	leaderBackoff   = sched.Backoff{Initial: 5 * time.Millisecond, Limit: 700 * time.Millisecond, Factor: 1.07}
	overloadBackoff = sched.Backoff{Initial: 100 * time.Millisecond, Limit: 2 * time.Second, Factor: 4}
)

const (
	// backoffPerClient bounds the retries of all clients together while there is no leader.
	backoffPerClient = 30 * time.Microsecond
	// largeClientCount is the number of clients from which they spare the leader. With fewer, reading from the leader
	// saves a round trip between replicas.
	largeClientCount = 512
)

// Client is safe for concurrent use.
type Client struct {
	scheduler   sched.Scheduler
	caller      rpc.Caller
	timeout     time.Duration
	replicas    *addressList
	leader      *leaderTracker
	followers   *followerSelector
	retries     *retry.Budget
	search      leaderSearch
	clientCount atomic.Uint64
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
	leader := &leaderTracker{scheduler: scheduler, caller: caller, replicas: replicas, address: addresses[0]}
	leader.searchCursor, leader.lastResponse = leader.address, scheduler.Now()
	followers := &followerSelector{scheduler: scheduler, replicas: replicas, diversionEnd: scheduler.Now()}
	return &Client{
		scheduler: scheduler, caller: caller, timeout: timeout,
		replicas: replicas, leader: leader, followers: followers,
		retries: retry.NewBudget(scheduler),
	}
}

// GetRetryBudget returns the budget that all requests of the client share, including those to block servers.
func (c *Client) GetRetryBudget() *retry.Budget { return c.retries }

// CountLeaderFailures returns the number of tries that have reached no leader.
func (c *Client) CountLeaderFailures() uint64 { return c.leader.failureCount.Load() }

// GetClientCount returns the estimate of ObserveClientCount.
func (c *Client) GetClientCount() uint64 { return c.clientCount.Load() }

// ObserveClientCount records an estimate of how many clients share the catalog. A lower estimate takes effect
// gradually, because a new leader's is too low.
func (c *Client) ObserveClientCount(count uint64) {
	count = max(count, c.clientCount.Load()/2)
	c.clientCount.Store(count)
	c.leader.probeDelay.Store(int64(count) * int64(probeDelayPerClient))
}

// HasManyPeers reports whether so many clients share the catalog that they must spare its leader.
func (c *Client) HasManyPeers() bool { return c.clientCount.Load() >= largeClientCount }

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
	response, ambiguous, err := callWithRetries(ctx, client, method, request, true)
	return response, classifyMutationError(err, ambiguous)
}

// CallRemoval is CallMutation for a request whose target the caller has seen, and that the catalog does not
// deduplicate. It succeeds if the leader no longer has the target after a try that may have been appended to the log.
func CallRemoval[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) error {
	_, ambiguous, err := callWithRetries(ctx, client, method, request, true)
	if ambiguous && errors.Is(err, errcode.NotFound) {
		return nil
	}
	return classifyMutationError(err, ambiguous)
}

func classifyMutationError(err error, ambiguous bool) error {
	if err != nil && ambiguous {
		return errcode.OutcomeUnknown.Errorf("the request may have taken effect: %s", err.Error())
	}
	return err
}

// callWithRetries reports as ambiguous whether any try of a mutation may have been executed without an answer.
func callWithRetries[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request, isMutation bool,
) (response *Response, ambiguous bool, err error) {
	var refusals handshakeRefusals
	isRead := protocol.IsServedByFollowers(method.Descriptor)
	send := func(ctx context.Context, address string) (err error) {
		if isMutation && !ambiguous {
			if err := client.leader.confirmLeader(ctx, address); err != nil {
				return refusals.classifyResult(client, address, err)
			}
		}
		if response, err = method.Call(ctx, client.caller, address, request); err == nil && !isRead {
			client.leader.setConfirmedAddress(address)
		}
		if errors.Is(err, errcode.Internal) && protocol.IsEssential(method.Descriptor) && len(client.ListAddresses()) > 1 {
			// The replica is at fault, and resigns if it leads.
			err = errcode.NoResponse.Errorf("catalog replica at %s failed: %s", address, err.Error())
		}
		if errors.Is(err, errcode.UnsupportedVersion) {
			err = client.confirmRefusal(ctx, address, method.Descriptor, err)
		}
		return refusals.classifyResult(client, address, err)
	}
	start := client.scheduler.Now()
	wasRefused := false
	for tryCount, firstStart := 1, start; ; tryCount++ {
		err = client.search.runTry(ctx, client, start+client.timeout, func() error {
			if isRead {
				return client.tryRead(ctx, start, send)
			}
			return client.tryLeader(ctx, start+client.timeout, send)
		})
		code := errcode.Classify(err)
		ambiguous = ambiguous || code == errcode.NoResponse || code == errcode.OutcomeUnknown || code == errcode.Internal
		if isAnswer(err) {
			client.retries.RecordSuccess()
			if wasRefused {
				// Only a refused retry wastes work. Otherwise a backlog would drain at a tenth of the rate of new calls.
				client.retries.AddTokens(retry.RefusalCost)
			}
			return response, ambiguous, err
		}
		wasRefused = code == errcode.Overloaded
		if !client.waitForRetry(ctx, start, tryCount, err) {
			err = client.describeFailure(ctx, method.Name, err)
			if !outage.FromContext(ctx).WaitForRetry(ctx, firstStart, err) {
				return nil, ambiguous, err
			}
			start = client.scheduler.Now()
		}
	}
}

// confirmRefusal returns refusal if the replica at address may serve method, and otherwise errcode.NotLeader or
// errNotCatalog. A replica of an earlier release refuses an unknown method whatever its role.
func (c *Client) confirmRefusal(ctx context.Context, address string, method *rpc.Descriptor, refusal error) error {
	_, err := protocol.GetSettings.Call(ctx, c.caller, address, &protocol.Empty{})
	switch {
	case errors.Is(err, errcode.UnsupportedVersion) && !errors.Is(err, rpc.ErrHandshakeRefused):
		return errcode.UnsupportedVersion.Errorf("the node at %s %w", address, errNotCatalog)
	case isAnswer(err) || protocol.IsServedByFollowers(method):
		return refusal
	}
	redirection := errcode.Convert(errcode.NotLeader.Errorf("replica at %s does not lead: %s", address, err.Error()))
	redirection.LeaderAddress = errcode.Convert(err).LeaderAddress
	return redirection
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

// isReplicaFailure reports whether err is a reason to ask another replica without a backoff.
func isReplicaFailure(err error) bool {
	return !isAnswer(err) && errcode.Classify(err) != errcode.Overloaded
}

// sendFunc sends one try of a request to address.
type sendFunc func(ctx context.Context, address string) error

func (c *Client) tryLeader(ctx context.Context, deadline time.Duration, send sendFunc) error {
	ctx, cancel := c.scheduler.WithTimeout(ctx, deadline-c.scheduler.Now())
	defer cancel()
	try := c.leader.beginTry(cancel)
	err := send(ctx, try.address)
	c.leader.endTry(try, err)
	return err
}

// tryRead asks followers if the leader is, or is likely to be, busy.
func (c *Client) tryRead(ctx context.Context, start time.Duration, send sendFunc) error {
	if c.HasManyPeers() || c.followers.isDiverting() {
		err := c.tryFollowers(ctx, start+c.timeout, send)
		// Followers fail together when the leader is saturated, so falling back at once would send it every read.
		isOverdue := c.scheduler.Now()-start >= min(leaderFallbackDelay, c.timeout/4)
		mayFallBack := isOverdue || errcode.Classify(err) == errcode.Unreachable
		if !isReplicaFailure(err) || !mayFallBack {
			return err
		}
	}
	err := c.tryLeader(ctx, start+c.timeout, send)
	if errors.Is(err, errcode.Overloaded) {
		c.followers.startDiversion()
	}
	return err
}

func (c *Client) tryFollowers(ctx context.Context, deadline time.Duration, send sendFunc) error {
	var err error = errcode.Unreachable
	for tryIndex := 0; tryIndex < followerTryCount && isReplicaFailure(err); tryIndex++ {
		address, timeout := c.followers.selectFollower(c.leader.getAddress(), tryIndex)
		if address == "" {
			break
		}
		start := c.scheduler.Now()
		tryContext, cancel := c.scheduler.WithTimeout(ctx, min(timeout, (deadline-start)/2))
		err = send(tryContext, address)
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.followers.recordTry(address, c.scheduler.Now()-start, isAnswer(err))
	}
	return err
}

// waitForRetry reports whether there is time for another try after lastError.
func (c *Client) waitForRetry(ctx context.Context, start time.Duration, tryCount int, lastError error) bool {
	if delay := c.drawRetryDelay(tryCount, errcode.Convert(lastError)); delay > 0 {
		if sched.Sleep(ctx, c.scheduler, min(delay, start+c.timeout-c.scheduler.Now())) != nil {
			return false
		}
	}
	if errors.Is(lastError, errcode.Overloaded) {
		c.retries.WaitForRetry(ctx, start+c.timeout)
	}
	return ctx.Err() == nil && c.scheduler.Now()-start < c.timeout
}

// drawRetryDelay returns 0 for the first try of each replica, unless many clients would search for the leader
// without a hint.
func (c *Client) drawRetryDelay(tryCount int, lastError *errcode.Error) time.Duration {
	retryCount := tryCount - len(c.ListAddresses())
	switch {
	case lastError.Code == errcode.Overloaded:
		return overloadBackoff.DrawDelay(c.scheduler, tryCount-1)
	case retryCount < 0 && (lastError.LeaderAddress != "" || !c.HasManyPeers()):
		return 0
	}
	backoff := leaderBackoff
	backoff.Initial = max(backoff.Initial, time.Duration(c.clientCount.Load())*backoffPerClient)
	return backoff.DrawDelay(c.scheduler, max(retryCount, 0))
}

func (c *Client) describeFailure(ctx context.Context, methodName string, lastError error) error {
	switch {
	case ctx.Err() != nil:
		return errcode.NoQuorum.Errorf("%s: %w before a catalog leader answered (last error: %s)",
			methodName, ctx.Err(), lastError.Error())
	case errors.Is(lastError, errcode.Overloaded):
		return lastError
	}
	return errcode.NoQuorum.Errorf("%s: no catalog leader answered within timeout=%s (last error: %s)",
		methodName, c.timeout, lastError.Error())
}
