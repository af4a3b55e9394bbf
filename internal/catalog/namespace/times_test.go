package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// manualClock is a scheduler whose wall clock the test sets.
type manualClock struct {
	sched.Scheduler
	wallTime time.Time
	// skippedTime is added to the monotonic clock.
	skippedTime time.Duration
}

func (c *manualClock) Now() time.Duration { return c.Scheduler.Now() + c.skippedTime }

func (c *manualClock) WallTime() time.Time { return c.wallTime }

func (f *fixture) stopClock() *manualClock {
	clock := &manualClock{Scheduler: sched.System, wallTime: time.Unix(1e9, 0)}
	f.options.Scheduler = clock
	return clock
}

func TestTimesAdvanceEvenIfTheClockDoesNot(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.stopClock()
	alice.requireCommit(newCreate("/d/old", 1), newRemove("/d", true), newCreate("/d/a", 1), newCreate("/x", 1))
	for _, operation := range []*protocol.Operation{
		newCreate("/d/b", 1), newCreate("/d/new/deep/c", 1), newRename("/d/b", "/b"), newRename("/b", "/d/b"),
		withForce(newRename("/x", "/d/b")), newRemove("/d/b", false), newRestore("/d/b", 0), newRestore("/d", 0),
		newMakeSymlink("/d/link", "a"), newClone("/d/a", "/d/copy", 0),
	} {
		before := alice.lookupFile("/d", 0)
		alice.requireCommit(operation)
		after := alice.lookupFile("/d", 0)
		require.Greater(t, after.ModifiedTime, before.ModifiedTime, "operation=%v", operation)
		require.Greater(t, after.ChangedTime, before.ChangedTime, "operation=%v", operation)
	}

	directory := alice.lookupFile("/d", 0)
	written := alice.requireCommit(withForce(newCreate("/d/a", 2)))
	changed := alice.requireCommit(newSetAttributes("/d/a", &protocol.AttributeChanges{ModifiedTime: new(int64(5))}))
	require.Greater(t, changed.ChangedTime, written.ChangedTime)
	alice.requireCommit(withForce(newCreate("/d/a", 3)))
	superseded := alice.lookupFile("/d/a", written.Version)
	require.Equal(t, []int64{5, written.ChangedTime}, []int64{superseded.ModifiedTime, superseded.CommitTime})
	requireEqualMessages(t, directory, alice.lookupFile("/d", 0))
}

func TestIdentityFollowsRenameOverFile(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	temporary := alice.requireCommit(newCreate("/a", 1), newCreate("/a.tmp", 2))
	require.Equal(t, temporary.Inode, alice.requireCommit(withForce(newRename("/a.tmp", "/a"))).ResolveIdentity())
	require.Equal(t, temporary.Inode, alice.requireCommit(withForce(newCreate("/a", 3))).ResolveIdentity())
	require.NotEqual(t, temporary.Inode, alice.requireCommit(newRestore("/a.tmp", 0)).ResolveIdentity())
}
