package namespace

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (c *client) setQuota(path string, limit uint64) {
	_, err := c.SetQuota(c.ctx, &protocol.Quota{Path: path, LimitBytes: &limit})
	require.NoError(c.t, err)
}

func TestQuotaCoversEveryWayToAddBytes(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/shows/a/old", 11), newRemove("/shows", true), newCreate("/other/a/large", 11))
	alice.setQuota("/shows/a", 10)
	for _, operation := range []*protocol.Operation{
		newCreate("/shows/a/b/c", 11), newClone("/other/a/large", "/shows/a/b", 0),
		newRename("/other/a/large", "/shows/a/b"), newRename("/other/a", "/shows/a"), newRename("/other", "/shows"),
		newRestore("/shows/a/old", 0), newRestore("/shows", 0),
	} {
		alice.requireRefusal(errcode.QuotaExceeded, operation)
	}
	for _, path := range []string{"/shows", "/shows/a/b"} {
		result := alice.cloneDirectory(&protocol.CloneDirectoryRequest{
			Attempt: alice.newAttempt(), SourcePath: "/other", Path: path,
		})
		require.ErrorIs(t, result.Refusal.Decode(), errcode.QuotaExceeded)
	}
	alice.requireCommit(newCreate("/shows/a/exact", 10), newCreate("/shows/ab", 11))
}

func TestCommitWithoutNetGrowthPassesOverQuota(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	alice.requireCommit(newCreate("/show/a", 20), newCreate("/show/b", 20))
	alice.setQuota("/show", 10)
	alice.requireCommit(newRename("/show/a", "/show/shot/a"))
	alice.requireCommit(newCreate("/show/c", 20), newRemove("/show/b", false))
	alice.requireCommit(newRemove("/show/c", false))
	alice.requireRefusal(errcode.QuotaExceeded, newCreate("/show/d", 1))
}

func TestQuotaBoundsEntriesAndAttributes(t *testing.T) {
	for _, attributeSize := range []int{0, 127 << 10} {
		f := newFixture(t)
		user := f.newClient("mira")
		_, err := f.SetQuota(user.ctx, &protocol.Quota{Path: "/own", LimitBytes: new(uint64(1 << 20))})
		require.NoError(t, err)
		user.requireCommit(newMakeDirectory("/own/tree/entry"), newSetAttributes("/own/tree/entry",
			&protocol.AttributeChanges{
				SetExtendedAttributes: []*protocol.ExtendedAttribute{{Name: "user.value", Value: make([]byte, attributeSize)}},
			}))
		var entryCount int
		for index := 0; err == nil && index < 17; index++ {
			entryCount = countRows(f, entries)
			result, callError := f.CloneDirectory(user.ctx, &protocol.CloneDirectoryRequest{
				Attempt: user.newAttempt(), SourcePath: "/own/tree", Path: fmt.Sprint("/own/tree/", index),
			})
			require.NoError(t, callError)
			err = result.Refusal.Decode()
		}
		require.ErrorIs(t, err, errcode.QuotaExceeded)
		require.Equal(t, entryCount, countRows(f, entries), "a refused clone copies nothing")
		metadataBytes := entryCount*entryOverhead + (entryCount-2)/2*attributeSize
		require.InDelta(t, 0.75*minMetadataLimit, metadataBytes, 0.25*minMetadataLimit)
		user.requireCommit(newRemove("/own/tree", true))
		require.Equal(t, usage{metadataBytes: entryOverhead}, query(f, func(reader state.Reader) usage {
			return measureQuotaUsage(reader, &protocol.Quota{Path: "/own"})
		}))
	}
}
