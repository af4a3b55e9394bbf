package catalogclient

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxHoldTime is how long a proxy resends a request before it returns it to the client. It outlasts an election.
	maxHoldTime = 5 * time.Second
	// maxRefusalMargin bounds how long before the client's deadline the proxy gives up, so that its refusal arrives.
	maxRefusalMargin = 500 * time.Millisecond
	// With more than maxLeaderReadCount concurrent reads, a proxy reads from its follower.
	maxLeaderReadCount = 4
)

// NewForProxy is New for the proxy with the given name. Its Client uses no other proxy.
func NewForProxy(
	scheduler sched.Scheduler, caller rpc.Caller, addresses []string, timeout time.Duration, name string,
) *Client {
	client := New(scheduler, caller, addresses, timeout)
	client.proxyName = name
	client.reads = newReadRouter(client)
	return client
}

// AdmitFunc calls try once it may load a replica, or fails with errcode.Overloaded or errcode.Unreachable.
type AdmitFunc func(ctx context.Context, try func(context.Context) error) error

// Forward sends an encoded request on behalf of the peer of ctx. It resends it while replicas fail, and leaves the
// retry of a shed one to that peer. If any try may have been executed without an answer, every error is
// errcode.OutcomeUnknown or errcode.Internal (R7), except for a read.
// Each try passes admit, which may be nil.
func (c *Client) Forward(
	ctx context.Context, method *rpc.Descriptor, body, payload []byte, admit AdmitFunc,
) (rpc.Message, error) {
	isRead := protocol.IsServedByFollowers(method)
	if isRead {
		defer c.forwardedReadCount.Add(-1)
		if c.forwardedReadCount.Add(1) > maxLeaderReadCount {
			c.followers.startDiversion()
		}
	}
	var response rpc.Message
	var parts [][]byte
	if len(payload) > 0 {
		parts = [][]byte{payload}
	}
	isMutation := protocol.GetForwardingClass(method) == protocol.ForwardMutation
	call := c.newCall(method, isMutation, func(ctx context.Context, address string) (err error) {
		response, err = c.caller.Call(ctx, address, method, body, parts)
		return err
	})
	call.admit = admit
	err := call.forward(rpc.WithOrigin(ctx, rpc.GetPeer(ctx)))
	if code := errcode.Classify(err); code == errcode.OutcomeUnknown || code == errcode.Internal {
		return response, err
	}
	return response, classifyMutationError(err, call.isAmbiguous && !isRead)
}

func (c *call) forward(ctx context.Context) error {
	deadline := computeHoldDeadline(ctx, c.scheduler)
	for tryCount := 1; ; tryCount++ {
		err := c.runTry(ctx, deadline)
		if isAnswer(err) || errcode.Classify(err) == errcode.Overloaded {
			return err
		}
		if errors.Is(ctx.Err(), context.Canceled) {
			// The client has abandoned the request, as after a hedge has won. That is no lack of a quorum.
			return errcode.NoResponse.Errorf("%s was cancelled: %s", c.method.Name, err.Error())
		}
		if tryCount == 1 && c.scheduler.Now() > deadline {
			// The request has waited at the leader, as for a turn.
			deadline = computeHoldDeadline(ctx, c.scheduler)
		}
		if !c.waitForRetry(ctx, deadline, err) {
			return errcode.NoQuorum.Errorf("proxy %s has reached no catalog leader: %s", c.proxyName, err.Error())
		}
	}
}

// computeHoldDeadline returns the time after which no further try starts.
func computeHoldDeadline(ctx context.Context, scheduler sched.Scheduler) time.Duration {
	holdTime := maxHoldTime
	if deadline, ok := ctx.Deadline(); ok {
		remaining := deadline.Sub(scheduler.WallTime())
		holdTime = min(holdTime, remaining-min(remaining/4, maxRefusalMargin))
	}
	return scheduler.Now() + holdTime
}

// GetLastLeaderResponse returns the scheduler's time at the last answer of the presumed leader, or at New.
func (c *Client) GetLastLeaderResponse() time.Duration {
	c.leader.mutex.Lock()
	defer c.leader.mutex.Unlock()
	return c.leader.lastResponse
}
