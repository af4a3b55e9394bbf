package catalogclient

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// TryLongPoll sends one try of a request that every proxy and replica serves, and that may wait for waitTimeout. It
// fails early if the client moves to another node.
func TryLongPoll[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request, waitTimeout time.Duration,
) (response *Response, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := &protocol.TopicDescriptor{IsFromAnyReplica: true}
	err = client.pollSource(ctx, cancel, source, func(ctx context.Context, address string) (err error) {
		ctx, cancel := client.scheduler.WithTimeout(ctx, waitTimeout+watchMargin)
		defer cancel()
		response, err = method.Call(ctx, client.caller, address, request)
		return err
	})
	return response, err
}

// CallFollower is Call for a frequent read that must spare the leader. The client's other reads follow it for a while.
func CallFollower[Request, Response any](
	ctx context.Context, client *Client, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	client.followers.startDiversion()
	return Call(ctx, client, method, request)
}
