package locks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type manualClock struct {
	sched.Scheduler
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func (f *fixture) changeLeaderWithClock(clock *manualClock) {
	f.changeLeader()
	f.service.scheduler = clock
}

func TestListingAwaitsReports(t *testing.T) {
	f, clock := newFixture(t), &manualClock{Scheduler: sched.System}
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, false)
	f.changeLeaderWithClock(clock)
	_, err := f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.ErrorIs(t, err, errcode.Unavailable)
	clock.now += time.Minute
	_, err = f.service.ListLocks(f.ctx, &protocol.ListRequest{Path: "/"})
	require.NoError(t, err)
}
