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

func TestOutageBetweenRemovalsIsAPause(t *testing.T) {
	alice := newFixture(t, "epoch_interval=10s").newClient("alice")
	clock := alice.stopClock()
	alice.requireCommit(newCreate("/shot/early", 1), newCreate("/shot/a", 1), newRemove("/shot/early", false))
	clock.wallTime, clock.skippedTime = clock.wallTime.Add(25*time.Second), 25*time.Second
	alice.requireCommit(newRemove("/shot", true))
	alice.requireCommit(newRestore("/shot", 0))
	require.Equal(t, []string{"/shot/a"}, alice.listTree("/shot"))
}

func TestNewLeaderContinuesTheRemovalTimesOfItsPredecessor(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	clock := alice.stopClock()
	alice.requireCommit(newCreate("/shot/a", 1), newCreate("/shot/b", 1), newRemove("/shot/a", false))
	previousTime := clock.wallTime.Add(time.Second)
	clear(alice.removalClock.latest)
	alice.options.EstimatePreviousLeaderTime = func(time.Duration) (int64, bool) { return previousTime.UnixNano(), true }
	clock.wallTime = clock.wallTime.Add(10 * time.Minute)
	alice.requireCommit(newRemove("/shot/b", false))
	alice.requireCommit(newRemove("/shot", false))
	alice.requireCommit(newRestore("/shot", 0))
	require.Equal(t, []string{"/shot/a", "/shot/b"}, alice.listTree("/shot"))
}

func TestClientTimesOverruleEveryClockOfTheServers(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	clock := alice.stopClock()
	removeAt := func(path string, clientTime time.Duration) {
		operation := newRemove(path, false)
		operation.GetRemove().ClientTime = uint64(clientTime.Milliseconds())
		alice.requireCommit(operation)
		clear(alice.removalClock.latest) // Every node restarts.
	}
	alice.requireCommit(newCreate("/shot/early", 1), newCreate("/shot/a", 1))
	removeAt("/shot/early", time.Second)
	clock.wallTime = clock.wallTime.Add(-time.Minute)
	removeAt("/shot/a", 11*time.Second)
	clock.wallTime = clock.wallTime.Add(10 * time.Minute)
	removeAt("/shot", 20*time.Second)
	alice.requireCommit(newRestore("/shot", 0))
	require.Equal(t, []string{"/shot/a"}, alice.listTree("/shot"))
}
