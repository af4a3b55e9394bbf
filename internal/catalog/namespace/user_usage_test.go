package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// requireExactUserUsage compares the stored sums with the rows that they count.
func (f *fixture) requireExactUserUsage() {
	expected, actual := map[string]uint64{}, map[string]uint64{}
	addFile := func(file *protocol.FileInfo) {
		if file.ChangedTime != 0 {
			expected[file.Owner] += measureMetadata(file)
		}
	}
	f.readLocal(func(reader state.Reader) {
		for _, file := range entries.Scan(reader, nil, nil) {
			addFile(file)
		}
		for _, row := range trash.Scan(reader, nil, nil) {
			addFile(row.File)
		}
		for _, record := range changeRecords.Scan(reader, nil, nil) {
			if record.MetadataBytes > 0 {
				expected[record.User] += record.MetadataBytes
			}
		}
		for _, task := range purgeQueue.tasks.Scan(reader, nil, nil) {
			for _, charge := range task.Charges {
				expected[charge.User] += charge.Bytes
			}
		}
		for key, row := range userUsage.Scan(reader, nil, nil) {
			if row.MetadataBytes > 0 {
				actual[key.Text(0)] = row.MetadataBytes
			}
		}
	})
	require.Equal(f.t, expected, actual)
}

func newSetAttribute(path string, size int) *protocol.Operation {
	return newSetAttributes(path, &protocol.AttributeChanges{
		SetExtendedAttributes: []*protocol.ExtendedAttribute{{Name: "user.a", Value: make([]byte, size)}},
	})
}

func TestMetadataOfOneUserIsLimitedUntilItIsPurged(t *testing.T) {
	f := newFixture(t, "user_metadata_limit=1KiB")
	alice, bob := f.newClient("alice"), f.newClient("bob")
	file := alice.requireCommit(newCreate("/d/a", 1), newSetAttribute("/d/a", 300))
	for _, operation := range []*protocol.Operation{
		newCreate("/b", 1), newClone("/d/a", "/b", 0), newMakeDirectory("/b"), newMakeSymlink("/b", "a"),
		newSetAttribute("/d/a", 600), newRename("/d/a", "/b/a"),
	} {
		result := alice.requireRefusal(errcode.QuotaExceeded, operation)
		require.ErrorContains(t, result.Refusal.Decode(), "user_metadata_limit")
	}
	result, err := alice.CloneDirectory(alice.ctx, &protocol.CloneDirectoryRequest{
		Attempt: alice.newAttempt(), SourcePath: "/d", Path: "/e",
	})
	require.NoError(t, err)
	require.ErrorIs(t, result.Refusal.Decode(), errcode.QuotaExceeded)

	bob.requireCommit(newCreate("/b", 1), newSetAttribute("/b", 9), newCreate("/c", 1), withForce(newRename("/b", "/c")))
	alice.requireCommit(newPatch("/d/a", file, 2), newRemove("/d", true))
	f.requireExactUserUsage()
	alice.requireRefusal(errcode.QuotaExceeded, newCreate("/e", 1))
	f.advanceEpochs(purgeEpochs, alice, bob)
	alice.requireCommit(newCreate("/e/f/g/h", 1))
	f.requireExactUserUsage()
}

func TestRetainedChangesCountTowardTheMetadataLimit(t *testing.T) {
	f := newFixture(t, "user_metadata_limit=4KiB")
	alice, bob := f.newClient("alice"), f.newClient("bob")
	alice.requireCommit(newCreate("/removed", 1), newCreate("/other", 1))
	file := alice.requireCommit(newCreate("/a", 1))
	for range defaultRangeBounds.minChangeCount {
		file = alice.requireCommit(newPatch("/a", file, 2))
	}
	require.NoError(t, f.indexChanges(t.Context(), defaultRangeBounds))
	f.requireExactUserUsage()
	for _, operation := range []*protocol.Operation{newPatch("/a", file, 2), newRename("/a", "/b")} {
		result := alice.requireRefusal(errcode.QuotaExceeded, operation)
		require.ErrorContains(t, result.Refusal.Decode(), "user_metadata_limit")
	}
	alice.requireCommit(newRemove("/removed", false))
	bob.requireCommit(newRename("/other", "/renamed"))
	f.advanceEpochs(purgeEpochs, alice, bob)
	f.requireExactUserUsage()
	alice.requireCommit(newPatch("/a", file, 2), newCreate("/b", 1))
}

func TestEndedLeasesBeyondTheMetadataLimitAreKeptBriefly(t *testing.T) {
	const keptCount = 1024 / entryOverhead
	f := newFixture(t, "user_metadata_limit=1KiB", "epoch_interval=1m", "lease_ttl=3m", "retention=0")
	for range 3 * keptCount {
		f.newClient("alice")
	}
	f.newClient("bob")
	f.advanceEpochs(12)
	require.Equal(t, keptCount+1, countRows(f, endedLeases))
	f.advanceEpochs(int(endedLeaseRetention / time.Minute))
	require.Zero(t, countRows(f, endedLeases))
	require.Zero(t, countRows(f, userUsage))
}

func TestLeasesOfOneUserAreLimitedUntilTheyEnd(t *testing.T) {
	f := newFixture(t, "user_lease_limit=1")
	alice := f.newClient("alice")
	f.newClient("bob")
	for _, endLease := range []func(){
		func() {
			_, err := f.ReleaseLease(alice.ctx, &protocol.ReleaseLeaseRequest{Lease: alice.lease})
			require.NoError(t, err)
		},
		func() { f.advanceEpochs(leaseEpochs + 1) },
	} {
		_, err := f.OpenLease(alice.ctx, nil)
		require.ErrorIs(t, err, errcode.LimitExceeded)
		endLease()
		_, err = f.OpenLease(alice.ctx, nil)
		require.NoError(t, err)
	}
}

func TestUserLimitsCountRowsOfLevel1FromTheirFirstChange(t *testing.T) {
	f := newFixtureAtLevel(t, feature.Level1)
	alice := f.newClient("alice")
	alice.requireCommit(newCreate("/d/a", 1), newCreate("/d/b", 1), newSetAttribute("/d/b", 100))
	request := &protocol.SetSettingsRequest{Assignments: []string{"user_metadata_limit=1"}}
	_, err := f.SetSettings(alice.ctx, request)
	require.ErrorContains(t, err, "finalize")
	require.Zero(t, countRows(f, userUsage))

	require.NoError(t, f.options.Database.RaiseLevel(t.Context(), feature.Level2))
	_, err = f.SetSettings(alice.ctx, request)
	require.NoError(t, err)
	alice.requireCommit(newRemove("/d/a", false), newSetAttribute("/d/b", 50))
	f.advanceEpochs(leaseEpochs + purgeEpochs)
	f.requireExactUserUsage()
	_, err = f.OpenLease(alice.ctx, nil)
	require.NoError(t, err)
}
