package catalogclient

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// clientWatchWait and nodeWatchWait are the durations of an idle long poll, which are random because one change ends
// the polls of all watchers. With watchMargin, they bound how long a paused source hides a change.
var (
	clientWatchWait = sched.Backoff{Initial: 50 * time.Second, Limit: 50 * time.Second}
	nodeWatchWait   = sched.Backoff{Initial: 4 * time.Second, Limit: 4 * time.Second}
)

const watchMargin = 2 * time.Second

// watchBackoff paces a watch once each replica may have failed.
var watchBackoff = sched.Backoff{Initial: 100 * time.Millisecond, Limit: 2 * time.Second}

// Watch calls adopt with the value of topic, and with each later one, until ctx ends. A catalog of v0.3.0 has no
// topics.
func Watch[Message any](ctx context.Context, client *Client, topic protocol.Topic[Message], adopt func(*Message)) {
	client.WatchEncoded(ctx, topic.TopicDescriptor, func(response *protocol.WatchResponse) {
		message := new(Message)
		if proto.Unmarshal(response.Value, any(message).(proto.Message)) == nil {
			adopt(message)
		}
	})
}

// WatchEncoded is Watch without decoding.
func (c *Client) WatchEncoded(
	ctx context.Context, topic *protocol.TopicDescriptor, adopt func(*protocol.WatchResponse),
) {
	var version uint64
	for failureCount := 0; ctx.Err() == nil; {
		response, err := c.AwaitChange(ctx, topic, version)
		if err != nil {
			failureCount++
			c.waitAfterWatchFailure(ctx, failureCount)
			continue
		}
		if failureCount = 0; response.Version != version {
			version = response.Version
			adopt(response)
		}
	}
}

func (c *Client) waitAfterWatchFailure(ctx context.Context, failureCount int) {
	if retryCount := failureCount - len(c.ListAddresses()); retryCount >= 0 {
		_ = sched.Sleep(ctx, c.scheduler, watchBackoff.DrawDelay(c.scheduler, retryCount))
	}
}

// AwaitChange sends one long poll for topic, and returns the given version if nothing has changed meanwhile. After a
// failure, the next one goes to another node.
func (c *Client) AwaitChange(
	ctx context.Context, topic *protocol.TopicDescriptor, version uint64,
) (response *protocol.WatchResponse, err error) {
	request := &protocol.WatchRequest{Topic: topic.Name, Version: version}
	if wait := nodeWatchWait; version != 0 {
		if c.usesProxies {
			wait = clientWatchWait
		}
		request.MaxWait = int64(wait.DrawDelay(c.scheduler, 0))
	}
	// An endpoint cancels pollContext when it moves, which is no failure.
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	err = c.pollSource(pollContext, cancel, topic, func(ctx context.Context, address string) (err error) {
		ctx, cancel := c.scheduler.WithTimeout(ctx, time.Duration(request.MaxWait)+watchMargin)
		defer cancel()
		if response, err = protocol.Watch.Call(ctx, c.caller, address, request); err == nil && response.Version == 0 {
			return errcode.Corrupt.Errorf("the node at %s sent topic=%s with version=0", address, topic.Name)
		}
		return err
	})
	if rpc.IsUnanswered(err) && pollContext.Err() != nil {
		return &protocol.WatchResponse{Version: version}, ctx.Err()
	}
	return response, err
}

// pollSource sends a long poll to the node from which this client takes topic. cancel ends ctx.
func (c *Client) pollSource(
	ctx context.Context, cancel context.CancelFunc, topic *protocol.TopicDescriptor, send sendFunc,
) error {
	isProxy := c.proxyName != ""
	if c.usesProxies || !isProxy && !topic.IsFromAnyReplica {
		c.WaitForProxy(ctx)
		poll := c.proxies.beginLongPoll(cancel)
		if poll.address != "" {
			err := send(ctx, poll.address)
			return c.recordProxyResult(poll, err, ctx.Err() != nil)
		}
		defer c.proxies.endTry(poll, false)
		// A move to a proxy ends ctx.
		for c.usesProxies && len(c.ListProxies()) > 0 &&
			!c.essentialGate.waitForTurn(ctx, c.scheduler.Now()+maxFallbackWait) {
			if ctx.Err() != nil {
				return errcode.Unreachable.Errorf("no proxy has answered")
			}
		}
	}
	ctx = rpc.WithoutProxies(ctx)
	if !isProxy && topic.IsFromAnyReplica && c.followers.selectHealthyFollower(c.leader.getAddress()) {
		poll := c.followers.beginLongPoll(cancel)
		var err error = errcode.Unreachable
		if poll.address != "" {
			err = send(ctx, poll.address)
		}
		c.followers.recordResult(poll, err, ctx.Err() != nil)
		return err
	}
	poll := c.leader.beginLongPoll(cancel)
	err := send(ctx, poll.address)
	if err != nil && ctx.Err() != nil {
		c.leader.endTry(poll, false)
	} else {
		c.leader.recordResult(poll, err, false)
	}
	return err
}
