package gc

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestSweepPlansAreSentAtTheirRateOrRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer planPacer
		var senders sync.WaitGroup
		startTime := time.Now()
		for range 9 {
			senders.Go(func() { assert.NoError(t, pacer.waitForTurn(t.Context(), sched.System, planByteRate/4)) })
		}
		synctest.Wait()
		require.ErrorIs(t, pacer.waitForTurn(t.Context(), sched.System, 1), errcode.Overloaded)
		senders.Wait()
		require.Equal(t, maxPlanWait, time.Since(startTime))
	})
}
