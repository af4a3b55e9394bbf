package cowstore

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// Usage is the space of a cluster in terms of file data: it counts each block once, not once for each replica.
type Usage struct {
	CapacityBytes, UsedBytes int64
}

// GetUsage returns the space that the block servers last reported.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) {
	status, err := catalogclient.Call(ctx, c.catalog, protocol.GetStatus, &protocol.Empty{})
	return Usage{
		CapacityBytes: int64(status.GetCapacityBytes() / block.ReplicaCount),
		UsedBytes:     int64(status.GetUsedBytes() / block.ReplicaCount),
	}, err
}
