package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader's ApplyQueue stalls in the speculation, as it does for a long command.
func TestReadsContinueDuringASpeculation(t *testing.T) {
	w, a, b, _ := startThree(t)
	w.announcementInterval = 1
	announcementIndex := a.getStatistics().DurableIndex + 1
	announced := w.propose(a, nil)
	for a.getStatistics().AppliedIndex < announcementIndex {
		w.runFor(time.Microsecond)
	}
	a.isApplyStalled, w.announcementInterval = true, 0
	later := w.propose(a, nil)
	w.runFor(100 * time.Millisecond)
	leaderRead, followerRead := w.read(a), w.read(b)
	w.runFor(time.Millisecond)
	require.True(t, leaderRead.isAcknowledged())
	require.True(t, followerRead.isAcknowledged())
	require.Equal(t, announcementIndex, a.getStatistics().DurableIndex)

	a.isApplyStalled = false
	w.runFor(100 * time.Millisecond)
	require.True(t, announced.isAcknowledged() && later.isAcknowledged())
	require.Equal(t, []uint64{announcementIndex + 1, announcementIndex + 2}, []uint64{announced.index, later.index})
	require.EqualValues(t, 3, w.counts["adopted speculation"])
}

func TestAnnouncedCommandOfAFormerLeaderIsRefused(t *testing.T) {
	w, a, b, c := startThree(t)
	w.announcementInterval = 1
	w.connectOnly(b, c)
	announced := w.propose(a, nil)
	w.runFor(3 * time.Second)
	require.True(t, announced.isRefused())
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}
