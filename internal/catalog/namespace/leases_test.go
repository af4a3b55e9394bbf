package namespace

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (c *client) setSettings(assignments ...string) {
	_, err := c.SetSettings(c.ctx, &protocol.SetSettingsRequest{Assignments: assignments, Force: true})
	require.NoError(c.t, err)
}

// R3: the epoch in which a period starts does not count.
func TestRetentionLastsWholeEpochs(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	superseded, deleted := alice.requireCommit(newCreate("/a", 1)), alice.requireCommit(newCreate("/d/b", 1))
	alice.requireCommit(newPatch("/a", superseded, 2), newRemove("/d", true))
	alice.advanceEpochs(retentionEpochs)
	for _, file := range []*protocol.FileInfo{superseded, deleted} {
		require.NotNil(t, alice.lookupFile(file.Path, file.Version))
	}

	alice.advanceEpochs(1)
	alice.setSettings("retention=1h")
	alice.advanceEpochs(1)
	for _, file := range []*protocol.FileInfo{superseded, deleted} {
		require.Nil(t, alice.lookupFile(file.Path, file.Version))
		alice.requireRefusal(errcode.NotFound, newRestore(file.Path, file.Version))
		alice.requireRefusal(errcode.NotFound, newClone(file.Path, "/clone", file.Version))
		// A retired version is still a valid base until it is purged.
		alice.requireCommit(withForce(newPatch("/derived", file, 3)))
	}
}

// R4: a call in flight, such as a commit with an unknown outcome, holds the observed epoch and so the version.
func TestPurgeWaitsForObservedEpochAboveRetiredEpoch(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	file := alice.requireCommit(newCreate("/a", 1), newRemove("/a", false))
	f.advanceEpochs(retentionEpochs+1, alice, bob)
	retiredEpoch := query(f, GetEpoch)

	for range purgeEpochs {
		f.advanceEpochs(1, alice)
		bob.renewLease(&protocol.RenewLeaseRequest{ObservedEpoch: retiredEpoch})
	}
	require.False(t, f.isPurged(file))
	bob.renewLease(&protocol.RenewLeaseRequest{ObservedEpoch: retiredEpoch + 1})
	f.advanceEpochs(1)
	require.True(t, f.isPurged(file))
}

// R4: a pin holds one version until the last lease releases it or ends.
func TestPinsHoldOneVersion(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.newClient("alice"), f.newClient("bob")
	pinned, other := alice.requireCommit(newCreate("/d/a", 1)), alice.requireCommit(newCreate("/d/b", 1))
	alice.pinnedVersions, bob.pinnedVersions = []uint64{pinned.Version, pinned.Version}, []uint64{pinned.Version}
	alice.requireCommit(newRemove("/d", true))
	f.advanceEpochs(2*leaseEpochs, alice, bob)
	require.True(t, f.isPurged(other))
	require.Equal(t, []uint64{other.Version},
		bob.renewLease(&protocol.RenewLeaseRequest{PinnedVersions: []uint64{other.Version}}).RejectedPins)

	alice.pinnedVersions = nil
	f.advanceEpochs(leaseEpochs, alice)
	require.False(t, f.isPurged(pinned))
	f.advanceEpochs(2, alice)
	f.requireEmptyNamespace()
	require.Zero(t, countRows(f, pins))
}

func TestDelayedRenewalIsIgnored(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newCreate("/a", 1), newRemove("/a", false))
	alice.pinnedVersions = []uint64{file.Version}
	alice.advanceEpochs(purgeEpochs, alice)

	alice.pinnedVersions = nil
	alice.renewLease(&protocol.RenewLeaseRequest{Sequence: alice.sequence})
	alice.advanceEpochs(purgeEpochs)
	require.False(t, alice.isPurged(file))
}

func TestRenewalWithOldObservedEpochDoesNotExtendLease(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	request := &protocol.RenewLeaseRequest{ObservedEpoch: query(alice.fixture, GetEpoch)}
	alice.advanceEpochs(leaseEpochs)
	grant := alice.renewLease(request).Grant
	require.False(t, grant.ObservedEpochTooOld)
	require.NoError(t, alice.options.TokenKey.Verify("alice", block.LeaseID(alice.lease), grant.Token))

	for range leaseEpochs {
		alice.advanceEpochs(1)
		grant = alice.renewLease(request).Grant
		require.True(t, grant.ObservedEpochTooOld)
		require.Equal(t, query(alice.fixture, GetEpoch), grant.Epoch)
	}
	alice.advanceEpochs(1)
	_, err := alice.RenewLease(alice.ctx, &protocol.RenewLeaseRequest{Lease: alice.lease})
	require.ErrorIs(t, err, errcode.LeaseExpired)
}

func TestFrontierCoversEndedLeasesAndClosedTransactions(t *testing.T) {
	f := newFixture(t)
	released, live, expired := f.newClient("alice"), f.newClient("alice"), f.newClient("alice")
	open, abandoned := live.newAttempt().Transaction, live.newAttempt().Transaction
	live.renewLease(&protocol.RenewLeaseRequest{AbandonedTransactions: []uint64{abandoned}})
	for range 2 {
		_, err := f.ReleaseLease(released.ctx, &protocol.ReleaseLeaseRequest{Lease: released.lease})
		require.NoError(t, err)
	}
	// A shorter lease_ttl does not shorten a lease that is already granted.
	live.setSettings("lease_ttl=10m")
	f.advanceEpochs(leaseEpochs, live)
	require.False(t, f.isClosed(expired.nextTransaction))
	f.advanceEpochs(1, live)

	require.True(t, f.isClosed(released.nextTransaction))
	require.True(t, f.isClosed(expired.nextTransaction))
	require.True(t, f.isClosed(abandoned))
	require.False(t, f.isClosed(open))
	require.False(t, f.isClosed(live.nextTransaction))
	require.False(t, f.isClosed(expired.nextTransaction+block.TransactionsPerLease))
}

func TestRenewalBetweenScanAndAdvanceEpochKeepsLease(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.advanceEpochs(leaseEpochs)
	alice.log.beforePropose = func([]byte) error {
		alice.log.beforePropose = nil
		alice.renewLease(&protocol.RenewLeaseRequest{})
		return nil
	}
	alice.advanceEpochs(1)
	require.False(t, alice.isClosed(alice.nextTransaction))
}

// R3: a proposal that is delayed past its epoch must not end the next one early.
func TestRepeatedAdvanceEpochHasNoEffect(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		require.NoError(t, f.advanceEpoch(t.Context(), 1))
	}
	require.EqualValues(t, 2, query(f, GetEpoch))
}

func TestLeaderExpiresLeaseAndPurges(t *testing.T) {
	alice := newFixture(t, "epoch_interval=100ms", "retention=0s", "lease_ttl=1s").newClient("alice")
	file := alice.requireCommit(newCreate("/a", 1), newRemove("/a", false))
	ctx, cancel := context.WithCancel(t.Context())
	var leader sync.WaitGroup
	defer leader.Wait()
	defer cancel()
	start := time.Now()
	leader.Go(func() { alice.RunLeader(ctx) })

	require.Eventually(t, func() bool { return alice.isPurged(file) }, time.Minute, 20*time.Millisecond)
	require.Greater(t, time.Since(start), time.Second)
}
