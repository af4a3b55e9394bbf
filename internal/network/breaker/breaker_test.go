package breaker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestTransientErrorsAreRetriedAndAnswersAreNot(t *testing.T) {
	servers := New(sched.System, time.Minute)
	results := []error{errcode.Overloaded, errcode.NoResponse, errcode.NotFound, nil}
	err := servers.CallServer(t.Context(), "a", func(context.Context) (err error) {
		err, results = results[0], results[1:]
		return err
	})
	require.ErrorIs(t, err, errcode.NotFound)
	require.Empty(t, servers.ListUnreachable())
}

func TestServerIsAvoidedAfterTimeout(t *testing.T) {
	servers := New(sched.System, 500*time.Millisecond)
	err := servers.CallServer(t.Context(), "a", func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)

	returnSuccess := func(context.Context) error { return nil }
	require.ErrorIs(t, servers.CallServer(t.Context(), "a", returnSuccess), errcode.Unreachable)
	require.NoError(t, servers.CallServer(t.Context(), "b", returnSuccess))
	require.Equal(t, []string{"a"}, servers.ListUnreachable())
}
