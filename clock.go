package cowstore

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// ClockReading is a time on the clock of the catalog's leader, by which mounts order their uncommitted changes.
type ClockReading struct {
	// Term identifies the clock, which does not step. Times with different values of Term are not comparable.
	Term uint64
	Time time.Time
}

// ReadClock returns the leader's time at one moment during the call.
func (c *Client) ReadClock(ctx context.Context) (ClockReading, error) {
	reading, err := catalogclient.Call(ctx, c.catalog, protocol.ReadClock, &protocol.Empty{})
	if err != nil {
		return ClockReading{}, err
	}
	return ClockReading{Term: reading.Term, Time: time.Unix(0, reading.Time)}, nil
}
