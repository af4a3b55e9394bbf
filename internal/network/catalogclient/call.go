package catalogclient

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// minProxiedRetryTime is the least time for which a request is sent again to a proxy that has found no leader. Its next
// refusal might otherwise arrive after the deadline, and turn a refused commit into an unknown one.
const minProxiedRetryTime = 2 * maxRefusalMargin

// After maxProxyFaultCount internal errors of proxies, a request goes to the replicas.
const maxProxyFaultCount = 2

// call is one request with its retries, which have one deadline. Those that search for the leader are paced by the
// client's leaderSearch, and all others are charged to its retry.Budget.
type call struct {
	*Client
	method     *rpc.Descriptor
	class      protocol.ForwardingClass
	isMutation bool
	send       sendFunc
	// admit is nil unless the request is forwarded.
	admit AdmitFunc

	start    time.Duration
	budget   retry.Call
	refusals handshakeRefusals
	// searchCount counts the tries that have found no leader.
	searchCount int
	// expiryCount counts the tries that the readRouter has cancelled.
	expiryCount int
	// proxyFaultCount counts the tries that a proxy has failed with errcode.Internal.
	proxyFaultCount int
	// isAmbiguous means that a try may have been executed without an answer.
	isAmbiguous bool
	// wasProxied describes the last try.
	wasProxied bool
}

func (c *Client) newCall(method *rpc.Descriptor, isMutation bool, send sendFunc) *call {
	return &call{
		Client: c, method: method, class: protocol.GetForwardingClass(method), isMutation: isMutation, send: send,
		start: c.scheduler.Now(), budget: c.retries.NewCall(),
	}
}

// run returns the answer, or fails after the client's timeout. A transfer gets further timeouts during an outage.
func (c *call) run(ctx context.Context) error {
	if c.class == protocol.ForwardEssential {
		ctx = rpc.WithPriority(ctx, flow.PriorityHigh)
	}
	c.budget.JoinOperation(ctx)
	for firstStart := c.start; ; c.start = c.scheduler.Now() {
		isAnswered, err := c.runUntil(ctx, c.start+c.timeout)
		if isAnswered {
			return err
		}
		if err = c.describeFailure(ctx, c.timeout, err); !outage.FromContext(ctx).WaitForRetry(ctx, firstStart, err) {
			return err
		}
	}
}

// runUntil returns the answer or the error of the last try.
func (c *call) runUntil(ctx context.Context, deadline time.Duration) (isAnswered bool, err error) {
	ctx, cancel := c.scheduler.WithTimeout(ctx, deadline-c.scheduler.Now())
	defer cancel()
	// Only the requests of users' operations are held back after a shed one, and only those that begin one.
	beginsOperation := c.class != 0 && !c.isMutation && rpc.GetPriority(ctx) < flow.PriorityHigh
	if beginsOperation && !c.budget.WaitForAdmission(ctx, deadline) {
		return false, errcode.Overloaded.Errorf("the cluster is overloaded: %s was not sent", c.method.Name)
	}
	for {
		tryContext := ctx
		// A commit that is late would displace one that is not.
		if c.budget.IsDemoted() && (beginsOperation || c.isMutation && c.GetProxy() != "") {
			tryContext = rpc.WithPriority(ctx, flow.PriorityRetry)
		}
		if err = c.runTry(tryContext, deadline); isAnswer(err) {
			return true, err
		}
		if !c.waitForRetry(ctx, deadline, err) {
			return false, err
		}
	}
}

// runTry sends the request once, unless no leader is found until deadline.
func (c *call) runTry(ctx context.Context, deadline time.Duration) (err error) {
	isSent, err := c.runBypassingTry(ctx)
	for !isSent {
		mayUseProxy := c.usesProxies && c.class != 0 && c.proxyFaultCount < maxProxyFaultCount
		if c.wasProxied = mayUseProxy; mayUseProxy {
			c.wasProxied, err = c.runProxiedTry(ctx, deadline)
		}
		switch {
		case c.wasProxied:
			isSent = true
		case mayUseProxy && len(c.ListProxies()) > 0:
			isSent, err = c.runFallbackTry(ctx, deadline)
		default:
			isSent, err = true, c.runDirectTry(ctx, deadline)
		}
	}
	if c.recordAmbiguity(err); isAnswer(err) {
		c.budget.RecordSuccess()
	}
	return err
}

// recordAmbiguity follows each try, whose result is err.
func (c *call) recordAmbiguity(err error) {
	code := errcode.Classify(err)
	c.isAmbiguous = c.isAmbiguous || code == errcode.NoResponse || code == errcode.OutcomeUnknown ||
		code == errcode.Internal
}

// runFallbackTry is runDirectTry for a client that has lost its proxies. It returns false if it is time to look for
// one again.
func (c *call) runFallbackTry(ctx context.Context, deadline time.Duration) (isDone bool, err error) {
	gate, waitEnd := c.operationGate, min(deadline, c.scheduler.Now()+maxFallbackWait)
	if c.class == protocol.ForwardEssential {
		gate = c.essentialGate
	}
	if !gate.waitForTurn(ctx, waitEnd) {
		return ctx.Err() != nil || waitEnd == deadline, errcode.Unreachable.Errorf("no proxy has answered")
	}
	if c.GetProxy() != "" {
		return false, nil
	}
	err = c.runDirectTry(ctx, waitEnd)
	gate.recordResult(err)
	return true, err
}

// runDirectTry waits for its turn in the search for a leader until deadline.
func (c *call) runDirectTry(ctx context.Context, deadline time.Duration) error {
	return c.search.runTry(ctx, c.Client, deadline, func() error {
		if c.admit != nil {
			return c.admit(ctx, c.tryReplicas)
		}
		return c.tryReplicas(ctx)
	})
}

func (c *call) tryReplicas(ctx context.Context) error {
	switch {
	case !protocol.IsServedByFollowers(c.method):
		return c.tryLeader(ctx, c.sendToReplica)
	case c.reads != nil && c.followers.isDiverting():
		return c.tryRoutedRead(ctx)
	}
	return c.tryRead(ctx, c.start, c.sendToReplica)
}

// runProxiedTry leaves a proxy that fails the request by a fault of its own, which no probe may show.
func (c *call) runProxiedTry(ctx context.Context, deadline time.Duration) (hasProxy bool, err error) {
	var proxyAddress string
	start := c.scheduler.Now()
	hasProxy, err = c.TryProxy(ctx, func(ctx context.Context, address string) error {
		proxyAddress = address
		return c.send(ctx, address)
	})
	switch code, now := errcode.Classify(err), c.scheduler.Now(); {
	case proxyAddress == "":
	case code == errcode.Internal && protocol.IsEssential(c.method):
		c.proxyFaultCount++
		c.proxies.demoteProxy(proxyAddress)
		err = errcode.NoResponse.Errorf("proxy at %s failed: %s", proxyAddress, err.Error())
	case code == errcode.NoResponse && now >= deadline && now-start > maxHoldTime && c.class != protocol.ForwardLongPoll:
		c.proxies.demoteProxy(proxyAddress)
	}
	return hasProxy, err
}

func (c *call) sendToReplica(ctx context.Context, address string) error {
	// The membership may have come from a proxy, which must not be able to name itself as a replica.
	ctx = rpc.WithoutProxies(ctx)
	if c.isMutation && !c.isAmbiguous {
		if err := c.leader.confirmLeader(ctx, address); err != nil {
			return c.refusals.classifyResult(c.Client, address, err)
		}
	}
	err := c.send(ctx, address)
	switch {
	case err == nil && !protocol.IsServedByFollowers(c.method):
		c.leader.setConfirmedAddress(address)
	case errors.Is(err, errcode.Internal) && protocol.IsEssential(c.method) && len(c.ListAddresses()) > 1:
		// The replica is at fault, and resigns if it leads.
		err = errcode.NoResponse.Errorf("catalog replica at %s failed: %s", address, err.Error())
	case errors.Is(err, errcode.UnsupportedVersion):
		err = c.confirmRefusal(ctx, address, err)
	}
	return c.refusals.classifyResult(c.Client, address, err)
}

// confirmRefusal returns refusal if the replica at address may serve the method, and otherwise errcode.NotLeader or
// errNotCatalog. A replica of an earlier release refuses an unknown method whatever its role.
func (c *call) confirmRefusal(ctx context.Context, address string, refusal error) error {
	_, err := protocol.GetSettings.Call(rpc.WithoutOrigin(ctx), c.caller, address, &protocol.Empty{})
	switch {
	case errors.Is(err, errcode.UnsupportedVersion) && !errors.Is(err, rpc.ErrHandshakeRefused):
		return errcode.UnsupportedVersion.Errorf("the node at %s %w", address, errNotCatalog)
	case isAnswer(err) || protocol.IsServedByFollowers(c.method):
		return refusal
	}
	redirection := errcode.Convert(errcode.NotLeader.Errorf("replica at %s does not lead: %s", address, err.Error()))
	redirection.LeaderAddress = errcode.Convert(err).LeaderAddress
	return redirection
}

// waitForRetry reports whether there is time for another try after lastError.
func (c *call) waitForRetry(ctx context.Context, deadline time.Duration, lastError error) bool {
	remaining := deadline - c.scheduler.Now()
	switch code := errcode.Classify(lastError); {
	case ctx.Err() != nil || remaining <= 0:
		return false
	case !c.wasProxied && isSearchFailure(lastError):
		c.searchCount++
		if delay := c.drawSearchDelay(c.searchCount, lastError); delay > 0 {
			_ = sched.Sleep(ctx, c.scheduler, min(delay, remaining))
		}
		return ctx.Err() == nil && c.scheduler.Now() < deadline
	case c.wasProxied && code == errcode.NoQuorum && remaining < minProxiedRetryTime:
		_ = sched.Sleep(ctx, c.scheduler, remaining)
		return false
	case code == errcode.NoResponse || code == errcode.Unreachable:
		// The next try goes to another node, or follows a successful probe.
		return c.budget.WaitForFailover(ctx, deadline)
	}
	return c.budget.WaitForRetry(ctx, deadline, lastError)
}

func (c *call) describeFailure(ctx context.Context, timeout time.Duration, lastError error) error {
	switch {
	case ctx.Err() != nil:
		return errcode.NoQuorum.Errorf("%s: %w before a catalog leader answered (last error: %s)",
			c.method.Name, ctx.Err(), lastError.Error())
	case errors.Is(lastError, errcode.Overloaded):
		return lastError
	}
	return errcode.NoQuorum.Errorf("%s: no catalog leader answered within timeout=%s (last error: %s)",
		c.method.Name, timeout, lastError.Error())
}
