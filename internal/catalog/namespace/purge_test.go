package namespace

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// purgePath returns the number of retired versions.
func (c *client) purgePath(path string) (versionCount int) {
	return c.continuePurge(&protocol.PurgeRequest{Path: path, Run: c.newAttempt().Transaction})
}

// continuePurge returns the count of request's whole run.
func (c *client) continuePurge(request *protocol.PurgeRequest) (versionCount int) {
	for {
		page, err := c.Purge(c.ctx, request)
		require.NoError(c.t, err)
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return int(page.VersionCount)
		}
	}
}

func TestPurgedVersionWaitsForEveryLeaseAndPin(t *testing.T) {
	alice := newFixtureAtLevel(t, feature.Level2, "retention=1h").newClient("alice")
	reader := alice.newClient("reader")
	earlier, pinned := alice.requireCommit(newCreate("/d/a", 1)), alice.requireCommit(newCreate("/d/b", 1))
	alice.requireCommit(withForce(newCreate("/d/a", 2)), newCreate("/other", 1), newRemove("/other", false))
	_, err := alice.Purge(alice.ctx, &protocol.PurgeRequest{Path: "/d"})
	require.ErrorContains(t, err, "purging a path requires feature level 3")
	require.NoError(t, alice.options.Database.RaiseLevel(alice.ctx, feature.Level3))
	alice.requireCommit(newRemove("/d/b", false))

	require.Equal(t, 2, alice.purgePath("/d"))
	require.Equal(t, []uint64{2}, alice.listHistorySizes("/d/a"))
	require.Equal(t, []uint64{1}, alice.listHistorySizes("/other"))
	alice.requireRefusal(errcode.NotFound, newRestore("/d/b", 0))
	alice.requireRefusal(errcode.NotFound, newClone("/d/a", "/copy", earlier.Version))
	alice.advanceEpochs(purgeEpochs, alice)
	require.False(t, alice.isPurged(earlier), "a lease that may have opened it has not renewed")

	reader.pinnedVersions = []uint64{pinned.Version}
	alice.advanceEpochs(2, alice, reader)
	require.True(t, alice.isPurged(earlier))
	require.False(t, alice.isPurged(pinned))
	reader.pinnedVersions = nil
	alice.advanceEpochs(1, alice, reader)
	require.True(t, alice.isPurged(pinned))
	alice.setSettings("retention=0")
	alice.advanceEpochs(leaseEpochs+2, alice)
	alice.requireNoLeak()
}

func TestPurgeSkipsAFileThatIsRestoredAfterItsScan(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	file := alice.requireCommit(newCreate("/d/a", 1))
	alice.requireCommit(newRemove("/d", true))
	alice.log.beforePropose = func([]byte) error {
		alice.log.beforePropose = nil
		alice.requireCommit(newRestore("/d", 0))
		return nil
	}
	require.Zero(t, alice.purgePath("/"))
	alice.advanceEpochs(purgeEpochs, alice)
	require.False(t, alice.isPurged(file))
	require.NotNil(t, alice.lookupFile("/d/a", file.Version))
}

func TestPurgeSpansPagesAndResumesAfterAFailure(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	const count = pageEntryCount + 10
	operations := make([]*protocol.Operation, count)
	for index := range operations {
		operations[index] = withForce(newCreate("/d/a", 1))
	}
	alice.requireCommit(operations...)
	alice.createFiles("/d/frames", count)
	alice.requireCommit(newRemove("/d", true))
	var proposalCount atomic.Int32
	alice.log.beforePropose = func([]byte) error {
		if proposalCount.Add(1) == 2 {
			return errcode.NotLeader
		}
		return nil
	}
	request := &protocol.PurgeRequest{Path: "/d", Run: 1}
	_, err := alice.Purge(alice.ctx, request)
	require.ErrorIs(t, err, errcode.NotLeader)
	require.Equal(t, 2*count, alice.continuePurge(request), "the count of the failed attempt is lost")
	alice.advanceEpochs(3, alice)
	require.Zero(t, countRows(alice.fixture, versionRoots))
	alice.requireNoLeak()
}

func TestPurgeResetsTheRetainedBytesOfAQuota(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	for range 12 {
		alice.requireCommit(withForce(newCreate("/home/a", 500)))
	}
	alice.advanceEpochs(retentionEpochs, alice)
	alice.requireRefusal(errcode.QuotaExceeded, withForce(newCreate("/home/a", 500)))
	require.Equal(t, 11, alice.purgePath("/home"))
	alice.requireCommit(withForce(newCreate("/home/a", 500)))
	alice.advanceEpochs(purgeEpochs-retentionEpochs, alice)
	require.EqualValues(t, 500, alice.getRetainedBytes(), "the purged commits were subtracted twice")
	alice.requireNoLeak()
}

func TestRepeatedPurgeOfADeletedFileKeepsItsCount(t *testing.T) {
	alice := newFixture(t, "epoch_interval=1h", "lease_ttl=4h").newClient("alice")
	alice.requireCommit(newCreate("/a", 1), newRemove("/a", false))
	for range 2 {
		require.Equal(t, 1, alice.continuePurge(&protocol.PurgeRequest{Path: "/a", Run: 1}))
	}
	alice.advanceEpochs(int(purgeTotalsRetention/time.Hour)+1, alice)
	require.Zero(t, countRows(alice.fixture, purgeTotals))
}

func TestPurgeOfAPartOfAQuotaLowersItsRetainedBytes(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	for _, directory := range []string{"/home/purged", "/home/kept"} {
		alice.requireCommit(newCreate(directory+"/a", 100), newCreate(directory+"/d/deleted", 30))
		file := alice.requireCommit(withForce(newCreate(directory+"/a", 200)))
		alice.requireCommit(withUploadedBytes(7, newPatch(file.Path, file, 200)), newRemove(directory+"/d", true))
	}
	require.EqualValues(t, 2*137, alice.getRetainedBytes())
	require.Equal(t, 3, alice.purgePath("/home/purged"))
	require.EqualValues(t, 137, alice.getRetainedBytes())
	alice.advanceEpochs(retentionEpochs, alice)
	alice.requireCommit(withForce(newCreate("/home/kept/a", 1)))
	alice.advanceEpochs(purgeEpochs-retentionEpochs, alice)
	require.EqualValues(t, 200, alice.getRetainedBytes(), "the purged versions were subtracted twice")
	alice.requireNoLeak()
}
