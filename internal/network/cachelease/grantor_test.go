package cachelease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The tests of the whole protocol are in test/mountcache.

func runWithGrantor(t *testing.T, test func(t *testing.T, g *Grantor, renew func(session uint64) (uint64, error))) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGrantor(GrantorOptions{
			Scheduler: sched.System, ConfirmationTimeout: time.Second, MaxSessionCount: 2, MaxSessionKeyCount: 3, MaxKeyCount: 4,
		})
		test(t, g, func(session uint64) (uint64, error) {
			grant, err := g.ServeRenewal(t.Context(), &protocol.CacheRenewal{Session: session},
				func() (bool, error) { return true, nil })
			return grant.GetSession(), err
		})
	})
}

func TestSessionWithTooManyKeysIsClosedAndAwaited(t *testing.T) {
	runWithGrantor(t, func(t *testing.T, g *Grantor, renew func(uint64) (uint64, error)) {
		session, _ := renew(0)
		isSubscribed, _ := g.Subscribe(session, []uint64{1, 2})
		require.True(t, isSubscribed)
		_, err := g.Subscribe(session, []uint64{3, 4})
		require.ErrorIs(t, err, errcode.Stale)
		_, err = renew(session)
		require.ErrorIs(t, err, errcode.Stale)

		startTime := time.Now()
		require.NoError(t, g.Invalidate([]uint64{1})(t.Context()))
		require.Equal(t, protocol.HonoredCacheLeaseDuration, time.Since(startTime))
	})
}

func TestIdleSessionsMakeRoom(t *testing.T) {
	runWithGrantor(t, func(t *testing.T, g *Grantor, renew func(uint64) (uint64, error)) {
		for _, isAccepted := range []bool{true, false} {
			session, _ := renew(0)
			isSubscribed, err := g.Subscribe(session, []uint64{1, 2, 3})
			require.NoError(t, err)
			require.Equal(t, isAccepted, isSubscribed)
		}
		_, err := renew(0)
		require.ErrorIs(t, err, errcode.LimitExceeded)

		time.Sleep(sessionIdleTimeout + time.Second)
		_, err = renew(0)
		require.NoError(t, err)
		sessionCount, keyCount := g.CountSessions()
		require.Equal(t, []int{1, 0, 0}, []int{sessionCount, keyCount, len(g.subscribers)})
	})
}
