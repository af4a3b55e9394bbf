package session_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// suspendableScheduler omits suspendedDuration from the monotonic time, as Linux does.
type suspendableScheduler struct {
	sched.Scheduler
	suspendedDuration atomic.Int64
}

func (s *suspendableScheduler) Now() time.Duration {
	return s.Scheduler.Now() - time.Duration(s.suspendedDuration.Load())
}

func TestLeaseThatExpiredDuringASuspensionIsNotUsedForNewWork(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		scheduler := &suspendableScheduler{Scheduler: f.cluster.Scheduler}
		f.Session = session.New(session.Options{
			Scheduler: scheduler, Catalog: f.catalog, Logger: slog.New(slog.DiscardHandler), Timeout: time.Minute,
			SetWritable: func(*protocol.WritablePartitions) {},
		})
		defer f.Close()
		earlier := f.beginTransaction()
		f.link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.DropRequest)
		time.Sleep(3 * leaseTTL)
		scheduler.suspendedDuration.Store(int64(3 * leaseTTL))
		f.link.SetInterceptor(protocol.RenewLease.Descriptor, nil)

		require.True(t, f.cluster.IsClosed(earlier.ID))
		require.False(t, f.cluster.IsClosed(f.beginTransaction().ID))
	})
}
