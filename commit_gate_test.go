package cowstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/sched"
)

func TestCommitGateBlocksOnlyBehindManySlowCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newCommitGate(sched.System)
		finishers := make([]func(error), maxSlowCommits+1)
		for index := range finishers {
			finishers[index] = gate.startCommit()
		}
		require.NoError(t, gate.waitForCapacity(t.Context(), 0))

		time.Sleep(2 * slowCommitLatency)
		finishers[0](nil)
		require.ErrorIs(t, gate.waitForCapacity(t.Context(), time.Second), ErrOverloaded)

		time.AfterFunc(time.Second, func() { finishers[1](nil) })
		require.NoError(t, gate.waitForCapacity(t.Context(), time.Minute))
	})
}
