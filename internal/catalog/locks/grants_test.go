package locks

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// deposedLog is the log of a replica that another one has replaced as the leader.
type deposedLog struct{ state.Log }

func (deposedLog) ReadBarrier(context.Context) error { return errcode.NotLeader }

func TestFormerLeaderConfirmsNoExclusiveLock(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(protocol.SetLocksResponse_APPLIED, 1, true)
	f.log.Log = deposedLog{f.log.Log}
	current := f.service.term.Load()
	h := current.holders[1]
	_, err := f.service.SetLocks(f.ctx,
		&protocol.SetLocksRequest{View: current.getView(h), Sequence: f.sequence + 1, Set: h.entries[1].set})
	require.ErrorIs(t, err, errcode.NotLeader)
}
