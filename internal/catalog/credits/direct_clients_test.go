package credits

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestReplicaAdmitsABoundedNumberOfDirectClientsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 4
		level := feature.Level3
		limiter := NewClientLimiter(sched.System, maxCount, func() feature.Level { return level })
		call := func(ctx context.Context, method *rpc.Descriptor, connectionID uint64) error {
			handler := limiter.WrapHandler(method, func(context.Context, []byte, []byte) (rpc.Message, error) {
				return rpc.Message{}, nil
			})
			_, err := handler(rpc.WithConnectionID(ctx, connectionID), nil, nil)
			return err
		}
		ctx, lookup := t.Context(), protocol.Lookup.Descriptor
		for index := range uint64(2 * maxCount) {
			require.NoError(t, call(ctx, lookup, index%maxCount))
		}
		for refusalCount := 1; refusalCount <= 2*maxCount; refusalCount++ {
			err := call(ctx, lookup, maxCount)
			require.ErrorIs(t, err, errcode.Overloaded)
			require.Equal(t, time.Duration(refusalCount)*admissionPeriod/maxCount, errcode.Convert(err).RetryDelay)
		}
		require.NoError(t, call(ctx, protocol.Commit.Descriptor, maxCount))
		require.NoError(t, call(ctx, protocol.RenewLease.Descriptor, maxCount))
		require.NoError(t, call(rpc.Envelope{Origin: &rpc.Peer{}}.Open(ctx), lookup, maxCount))
		level = feature.Level2
		require.NoError(t, call(ctx, lookup, maxCount))

		level = feature.Level3
		time.Sleep(admissionPeriod)
		require.NoError(t, call(ctx, lookup, maxCount))
	})
}
