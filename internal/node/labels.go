package node

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// labelBackoff paces the checks of the node's own feature level, and the calls that fail.
var labelBackoff = sched.Backoff{Initial: 100 * time.Millisecond, Limit: time.Minute}

// newLabelTask returns the task that sends the node's labels to the catalog once, at feature level 3.
func newLabelTask(node config.Node, rack string, catalog *catalogclient.Client, getLevel func() feature.Level) task {
	labels := &protocol.NodeLabels{Rack: rack, MetricsAddress: node.MetricsAddress}
	return newInfallibleTask(func(ctx context.Context) {
		for tryCount := 0; ctx.Err() == nil; tryCount++ {
			if getLevel() >= feature.Level3 {
				_, err := catalogclient.Call(ctx, catalog, protocol.SetNodeLabels, labels)
				if code := errcode.Classify(err); code == 0 || code == errcode.LimitExceeded {
					return
				}
			}
			sched.System.Wait(ctx, nil, labelBackoff.DrawDelay(sched.System, tryCount))
		}
	})
}
