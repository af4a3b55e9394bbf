// Package catalogclient sends requests to whichever catalog replica leads.
package catalogclient

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/rpc"
	"github.com/timbrel-animation/cowstore/internal/sched"
)

// backoff grows slowly, so that the end of an election is noticed quickly and a long outage causes little traffic.
var backoff = sched.Backoff{Initial: 5 * time.Millisecond, Limit: 700 * time.Millisecond, Factor: 1.07}

// Client is safe for concurrent use.
type Client struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	timeout   time.Duration
	leader    *leaderTracker
}

// New returns a Client for the replicas at addresses, of which there is at least one. The timeout bounds each call
// with its retries.
func New(scheduler sched.Scheduler, caller rpc.Caller, addresses []string, timeout time.Duration) *Client {
	leader := &leaderTracker{scheduler: scheduler, caller: caller, addresses: addresses, address: addresses[0]}
	leader.lastResponse = scheduler.Now()
	return &Client{scheduler: scheduler, caller: caller, timeout: timeout, leader: leader}
}

// Call sends a request that is safe to repeat. It fails with errcode.NoQuorum if no leader answers in time.
func Call[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	response, _, err := callLeader(ctx, client, method, request)
	return response, err
}

// CallMutation sends a request that the catalog deduplicates. Once any try may have been appended to the log, every
// failure is errcode.OutcomeUnknown (R7).
func CallMutation[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	response, ambiguous, err := callLeader(ctx, client, method, request)
	if err != nil && ambiguous {
		return nil, errcode.OutcomeUnknown.Errorf("the request may have taken effect: %s", err.Error())
	}
	return response, err
}

func callLeader[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (response *Response, ambiguous bool, err error) {
	start := client.scheduler.Now()
	for tryCount := 1; ; tryCount++ {
		tryContext, cancel := client.scheduler.WithTimeout(ctx, start+client.timeout-client.scheduler.Now())
		try := client.leader.beginTry(cancel)
		response, err = method.Call(tryContext, client.caller, try.address, request)
		client.leader.endTry(try, err)
		cancel()

		switch errcode.Classify(err) {
		case errcode.NotLeader, errcode.NoQuorum, errcode.Unreachable, errcode.Unavailable, errcode.Overloaded:
		case errcode.NoResponse, errcode.OutcomeUnknown:
			ambiguous = true
		case errcode.Internal:
			return nil, true, err
		default:
			return response, ambiguous, err
		}
		if !client.waitForRetry(ctx, start, tryCount) {
			return nil, ambiguous, client.describeFailure(ctx, method.Name, err)
		}
	}
}

// waitForRetry reports whether there is time for another try. The first try of each replica needs no delay.
func (c *Client) waitForRetry(ctx context.Context, start time.Duration, tryCount int) bool {
	if retryCount := tryCount - len(c.leader.addresses); retryCount >= 0 {
		delay := min(backoff.DrawDelay(c.scheduler, retryCount), start+c.timeout-c.scheduler.Now())
		if sched.Sleep(ctx, c.scheduler, delay) != nil {
			return false
		}
	}
	return ctx.Err() == nil && c.scheduler.Now()-start < c.timeout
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
