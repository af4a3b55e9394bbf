package namespace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const retainedTestQuota = 1000

// newQuotaClient has a quota on /home and on /other, each of which may retain 5,000 bytes.
func newQuotaClient(t *testing.T, level feature.Level) *client {
	alice := newFixtureAtLevel(t, level).newClient("alice")
	for _, path := range []string{"/home", "/other"} {
		_, err := alice.SetQuota(alice.ctx, &protocol.Quota{Path: path, LimitBytes: new(uint64(retainedTestQuota))})
		require.NoError(t, err)
	}
	return alice
}

func withUploadedBytes(size uint64, operation *protocol.Operation) *protocol.Operation {
	operation.GetWrite().UploadedBytes = &size
	return operation
}

func (c *client) getRetainedBytes() uint64 {
	list, err := c.ListQuotas(c.ctx, nil)
	require.NoError(c.t, err)
	return list.Quotas[0].RetainedBytes
}

func TestEveryWayToRetainUploadsIsBounded(t *testing.T) {
	for name, newRound := range map[string]func(*client) [][]*protocol.Operation{
		"replace": func(*client) [][]*protocol.Operation {
			return [][]*protocol.Operation{{withForce(newCreate("/home/a", 500))}}
		},
		"overwrite": func(c *client) [][]*protocol.Operation {
			return [][]*protocol.Operation{{withUploadedBytes(500, newPatch("/home/a", c.lookupFile("/home/a", 0), 500))}}
		},
		"delete a directory": func(*client) [][]*protocol.Operation {
			return [][]*protocol.Operation{{newCreate("/home/d/b", 500)}, {newRemove("/home/d", true)}}
		},
		"rename over a file": func(*client) [][]*protocol.Operation {
			return [][]*protocol.Operation{{newCreate("/home/b", 500)}, {withForce(newRename("/home/b", "/home/a"))}}
		},
		"delete below another quota": func(*client) [][]*protocol.Operation {
			return [][]*protocol.Operation{
				{newCreate("/other/b", 500)}, {newRename("/other/b", "/home/b")}, {newRemove("/home/b", false)},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			alice := newQuotaClient(t, feature.Level3)
			first := alice.requireCommit(newCreate("/home/a", 500))
			var refusal error
			for roundCount := 0; refusal == nil; roundCount++ {
				require.LessOrEqual(t, roundCount, 11)
				for _, operations := range newRound(alice) {
					if refusal = alice.sendCommit(alice.newCommit(operations...)).Refusal.Decode(); refusal != nil {
						break
					}
				}
			}
			require.ErrorIs(t, refusal, errcode.QuotaExceeded)
			require.ErrorContains(t, refusal, `"/home" retains 5.4 KiB of replaced and deleted versions`)
			require.Equal(t, refusal.Error(), alice.lookupFile("/home/a", 0).WriteAccess.UploadRefusal)

			// History stays, and nothing that needs no space is refused.
			alice.requireCommit(newRestore("/home/a", first.Version), newClone("/home/a", "/home/c", 0))
			alice.requireCommit(newRename("/home/c", "/home/e"), newRemove("/home/e", false))
			kept := newRemove("/home/kept", false)
			kept.GetRemove().KeptBytes = 100
			alice.requireCommit(newCreate("/home/kept", 100), kept)

			alice.advanceEpochs(purgeEpochs, alice)
			require.Zero(t, alice.getRetainedBytes())
			alice.requireCommit(withForce(newCreate("/home/a", 500)))
			alice.requireNoLeak()
		})
	}
}

func TestSharedAndMovedBytesAreNotCharged(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	file := alice.requireCommit(newCreate("/home/a", 400))
	for range 100 {
		file = alice.requireCommit(withUploadedBytes(2, newPatch(file.Path, file, 400)))
		file = alice.requireCommit(withUploadedBytes(1, newPatch(file.Path, file, 401)))
	}
	require.EqualValues(t, 100*2+99, alice.getRetainedBytes(), "an append displaces nothing")

	for range 100 {
		alice.requireCommit(withUploadedBytes(2, newPatch("/home/clone", file, 401)))
		alice.requireCommit(newRemove("/home/clone", false))
	}
	require.Less(t, alice.getRetainedBytes(), uint64(2*retainedTestQuota))

	alice.advanceEpochs(purgeEpochs, alice)
	for index := range 100 {
		alice.requireCommit(newCreate("/home/staged", 500), newRename("/home/staged", fmt.Sprint("/published/", index)))
	}
	require.Zero(t, alice.getRetainedBytes())
}

func TestRetainedBytesAreNotBoundedAtLevel2(t *testing.T) {
	alice := newQuotaClient(t, feature.Level2)
	for range 20 {
		alice.requireCommit(withForce(newCreate("/home/a", 500)))
	}
	require.Zero(t, countRows(alice.fixture, quotaTurnover))
	_, err := alice.SetSettings(alice.ctx, &protocol.SetSettingsRequest{Assignments: []string{"retained_quota_factor=9"}})
	require.ErrorContains(t, err, "retained_quota_factor requires feature level 3")
}

func TestShorterRetentionNeedsForceIfItErasesHistory(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		alice := newFixtureAtLevel(t, level, "retention=10m").newClient("alice")
		setRetention := func(value string, force bool) error {
			_, err := alice.SetSettings(alice.ctx,
				&protocol.SetSettingsRequest{Assignments: []string{"retention=" + value}, Force: force})
			return err
		}
		first := alice.requireCommit(newCreate("/d/a", 1<<20), newCreate("/d/b", 1<<20), newCreate("/a", 1<<20))
		alice.requireCommit(withForce(newCreate("/a", 1)), newRemove("/d", true))
		alice.requireCommit(newMakeDirectory("/e"), newRemove("/e", false), newRestore("/e", 0))
		alice.advanceEpochs(4, alice)
		alice.requireCommit(withForce(newCreate("/a", 2)))

		require.NoError(t, setRetention("5m", false))
		err := setRetention("4m", false)
		require.ErrorIs(t, err, errcode.Conflict)
		require.ErrorContains(t, err, "erase 1 earlier versions and 1 deleted files or directories for good, with 3.0 MiB")
		require.ErrorContains(t, setRetention("0", false), "erase 2 earlier versions")
		alice.readLocal(func(reader state.Reader) {
			updated := GetSettings(reader)
			updated.Retention = 0
			require.ErrorContains(t, checkRetentionChange(reader, updated, 2), "erase more than 1 earlier versions")
		})
		alice.advanceEpochs(1, alice)
		require.NotNil(t, alice.lookupFile("/a", first.Version))

		require.NoError(t, setRetention("0", true))
		alice.advanceEpochs(1, alice)
		require.Len(t, alice.listHistorySizes("/a"), 1)
	}
}

func TestKeptUploadsHaveALimitOfTheirOwn(t *testing.T) {
	alice := newQuotaClient(t, feature.Level3)
	newKeptUpload := func() []*protocol.Operation {
		removal := newRemove("/home/kept", false)
		removal.GetRemove().KeptBytes = minKeptLimit / 2
		return []*protocol.Operation{newCreate("/home/kept", minKeptLimit/2), removal}
	}
	for range 3 {
		alice.requireCommit(newKeptUpload()...)
	}
	refused := alice.requireRefusal(errcode.QuotaExceeded, newKeptUpload()...)
	require.ErrorContains(t, refused.Refusal.Decode(), "96 MiB of refused uploads")
	alice.requireCommit(newCreate("/home/a", 1))
	alice.advanceEpochs(purgeEpochs, alice)
	alice.requireCommit(newKeptUpload()...)
	alice.requireNoLeak()
}
