package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type slowLog struct {
	Log
	latency atomic.Int64
}

func (l *slowLog) Propose(ctx context.Context, _ []byte) (any, error) {
	return nil, sched.Sleep(ctx, sched.System, time.Duration(l.latency.Load()))
}

func TestStatusIsUnhealthyExactlyWhileCommitsAreTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &slowLog{}
		server := &Server{scheduler: sched.System, log: log}
		go server.probeLog(t.Context())
		for _, latency := range []time.Duration{2 * time.Second, 15 * time.Second, time.Millisecond, time.Hour} {
			log.latency.Store(int64(latency))
			time.Sleep(25 * time.Second)
			for range 60 {
				status := &protocol.ClusterStatus{Healthy: true}
				server.reportProbes(status)
				updateHealth(status)
				require.Equal(t, latency < maxCommitLatency, status.Healthy, "latency=%s", latency)
				time.Sleep(time.Second)
			}
		}
	})
}
