package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreIsPlannedAfterTheEarlierOperationsOfItsCommit(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/shot/a", 1))
	alice.requireCommit(newRemove("/shot/a", false), newRemove("/shot", false), newMakeSymlink("/shot", "other"))
	alice.requireCommit(newRename("/shot", "/link"), newRestore("/shot", 0))
	require.Equal(t, []string{"/shot/a"}, alice.listTree("/shot"))
	alice.requireInvariants()
}

func TestEpochsOverruleAClockStepBetweenRemovals(t *testing.T) {
	alice := newFixture(t, "epoch_interval=10s").newClient("alice")
	clock := alice.stopClock()
	alice.requireCommit(newCreate("/shot/early", 1), newCreate("/shot/a", 1), newRemove("/shot/early", false))
	// The next leader's clock is 30 s behind, and the one after it 30 s ahead.
	alice.advanceEpochs(3, alice)
	alice.requireCommit(newRemove("/shot/a", false))
	clock.wallTime = clock.wallTime.Add(30 * time.Second)
	alice.requireCommit(newRemove("/shot", false))
	alice.requireCommit(newRestore("/shot", 0))
	require.Equal(t, []string{"/shot/a"}, alice.listTree("/shot"))
}
