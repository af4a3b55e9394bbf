package catalogclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// errorsByAddress is a catalog in which each replica always returns the same error. The leader has no entry.
type errorsByAddress map[string]error

func (e errorsByAddress) Call(
	_ context.Context, address string, _ *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	return rpc.Message{}, e[address]
}

func TestStaleHintDoesNotExcludeTheLeaderFromTheSearch(t *testing.T) {
	for _, hintedError := range []error{errcode.NotLeader, errcode.Unreachable} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			catalog := errorsByAddress{
				"removed":       &errcode.Error{Code: errcode.NotLeader, LeaderAddress: "former-leader"},
				"former-leader": hintedError,
			}
			client := New(sched.System, catalog, []string{"removed", "leader", "former-leader"}, 10*time.Second)
			_, err := Call(t.Context(), client, protocol.GetSettings, &protocol.Empty{})
			require.NoError(t, err)
		})
	}
}
