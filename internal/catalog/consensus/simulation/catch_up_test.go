package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

func keepCatchUpLog(config *core.Config) {
	config.MaxLogSize, config.GetCatchUpLogSize = 64<<10, func() int { return 512 << 10 }
}

// runForEntries runs the world until r has applied entryCount more entries.
func (w *world) runForEntries(r *replica, entryCount uint64) {
	endIndex := r.getStatistics().AppliedIndex + entryCount
	w.runUntil(time.Minute, "the entries are applied", func() bool { return r.getStatistics().AppliedIndex >= endIndex })
}

// An entry counts as about 140 bytes, so the log holds 470 entries, and 3,700 more for a member that lags.
func TestFormerLeaderCatchesUpFromTheLog(t *testing.T) {
	for absentEntryCount, expectedSnapshotCount := range map[uint64]uint64{2500: 0, 6000: 1} {
		w, a, b, c := startThree(t, keepCatchUpLog)
		load := w.startLoad()
		w.runForEntries(a, 1000)
		load.isStopped = true
		w.runFor(time.Second)
		a.kill()
		w.requireProgress(b, c)
		load = w.startLoad()
		w.runForEntries(b, absentEntryCount)
		require.Less(t, b.getStatistics().LogEntryCount, uint64(5000))
		load.isStopped = true
		a.start()
		w.requireProgress(a, b, c)
		require.Equal(t, expectedSnapshotCount, a.getStatistics().SnapshotCount)
	}
}

func TestLogShrinksOnceTheAbsentMemberHasCaughtUp(t *testing.T) {
	w, a, b, c := startThree(t, keepCatchUpLog)
	w.runFor(time.Second)
	c.kill()
	load := w.startLoad()
	w.runForEntries(a, 2500)
	require.Greater(t, b.getStatistics().LogEntryCount, uint64(2000))
	load.isStopped = true
	c.start()
	w.runFor(time.Second)
	for range 500 {
		w.commitWithin(time.Second)
		w.runFor(5 * time.Millisecond)
	}
	require.Less(t, b.getStatistics().LogEntryCount, uint64(1000))
}

func TestFollowerWithApplyBacklogCampaignsLast(t *testing.T) {
	w, a, b, c := startThree(t)
	b.isApplyStalled = true
	w.commitWithin(time.Second)
	w.runFor(time.Second)
	a.kill()
	w.runFor(time.Second)
	require.Same(t, c, w.findLeader())
}
