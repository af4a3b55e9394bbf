package watch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestTopicIsEvaluatedOnceForAllWatchersAndOnlyWhileItHasAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fingerprint, evaluationCount atomic.Uint64
		var isPartitioned atomic.Bool
		hub := NewHub(sched.System, DefaultInterval, func(context.Context, *protocol.TopicDescriptor) error {
			if isPartitioned.Load() {
				return errcode.NoQuorum
			}
			return nil
		})
		AddTopic(hub, protocol.RevocationTopic, func(context.Context) (*protocol.RevocationVersion, error) {
			evaluationCount.Add(1)
			return &protocol.RevocationVersion{Fingerprint: fingerprint.Load()}, nil
		})
		go hub.Run(t.Context())
		poll := func(role rpc.Role, version uint64) (*protocol.WatchResponse, error) {
			return hub.serveWatch(rpc.WithPeer(t.Context(), rpc.Peer{Role: role}),
				&protocol.WatchRequest{Topic: protocol.RevocationTopic.Name, Version: version, MaxWait: int64(10 * time.Second)})
		}
		_, err := poll(rpc.RoleAdmin, 0)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		first, err := poll(rpc.RoleServer, 0)
		require.NoError(t, err)

		start := time.Now()
		var watchers sync.WaitGroup
		for range 100 {
			watchers.Go(func() {
				response, err := poll(rpc.RoleServer, first.Version)
				assert.NoError(t, err)
				assert.NotEmpty(t, response.Value)
			})
		}
		time.AfterFunc(time.Second-time.Millisecond, func() { fingerprint.Add(1) })
		watchers.Wait()
		require.Equal(t, time.Second, time.Since(start))
		require.EqualValues(t, 1+time.Second/DefaultInterval, evaluationCount.Load())

		time.Sleep(3 * idleTimeout)
		idleCount := evaluationCount.Load()
		fingerprint.Store(0)
		time.Sleep(time.Minute)
		require.Equal(t, idleCount, evaluationCount.Load())
		// The value from before the idle time is not served.
		unchanged, err := poll(rpc.RoleServer, first.Version)
		require.NoError(t, err)
		require.Equal(t, first.Version, unchanged.Version)

		time.AfterFunc(time.Second, func() { isPartitioned.Store(true) })
		_, err = poll(rpc.RoleServer, first.Version)
		require.ErrorIs(t, err, errcode.NoQuorum)
	})
}
