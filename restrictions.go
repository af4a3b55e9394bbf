package cowstore

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const restrictionRetryDelay = time.Second

// WatchRestrictions calls notify each time that a grant of the client's user is lowered, and at the start if one ever
// was. It returns when ctx ends, or after a last call if the user is revoked. The catalog pushes the changes, which
// take about a second.
func (c *Client) WatchRestrictions(ctx context.Context, notify func()) {
	var topicVersion, revision uint64
	for ctx.Err() == nil {
		change, err := c.catalog.AwaitChange(ctx, protocol.RestrictionTopic.TopicDescriptor, topicVersion)
		if err == nil && change.Version == topicVersion {
			continue
		}
		var mark *protocol.RestrictionMark
		if err == nil {
			mark, err = catalogclient.Call(ctx, c.catalog, protocol.GetRestrictionMark, &protocol.Empty{})
		}
		switch {
		case errors.Is(err, errcode.PermissionDenied):
			notify()
			return
		case err != nil:
			c.options.scheduler.Wait(ctx, nil, restrictionRetryDelay)
		case mark.Revision != revision:
			topicVersion, revision = change.Version, mark.Revision
			notify()
		default:
			topicVersion = change.Version
		}
	}
}
