package mirror

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func (s *site) setQuota(limitBytes uint64) {
	_, err := catalogclient.Call(s.t.Context(), s.newAdminCatalog(), protocol.SetQuota,
		&protocol.Quota{Path: "/shows", LimitBytes: &limitBytes})
	require.NoError(s.t, err)
}

func TestFailbackDoesNotRevertTheDestinationToAnOlderSnapshot(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const newPath = showPath + "/written-after-failover"
		f.putScene()
		f.runMirror()
		f.removeMirror()
		f.destination.client.PutFile(newPath, clienttest.GenerateBlocks(2, sceneBlockCount))
		expected, err := f.destination.client.Stat(t.Context(), newPath)
		require.NoError(t, err)
		f.source.createSnapshot(showPath, "before-failback")
		f.reverseDirection()
		_, err = f.tryMirror(Options{Overwrites: true})
		require.NoError(t, err)
		f.removeMirror()
		f.reverseDirection()

		statistics, err := f.tryMirror(Options{Overwrites: true})
		require.NoError(t, err)
		require.Zero(t, statistics.SentBytes)
		actual, err := f.destination.client.Stat(t.Context(), newPath)
		require.NoError(t, err)
		require.Equal(t, expected.Version, actual.Version)
		f.collectGarbage()
		f.requireEqualSites()
	})
}

func TestRefusalOfAStagedTreeEndsTheRun(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const fileCount = 20
		// The delay lets runTimeout end a mirror that repeats the step.
		f.operationLimit, f.delay = fileCount/2, time.Second
		for index := range fileCount {
			f.source.client.PutFile(fmt.Sprint(showPath, "/shot/", index), make([]byte, blockSize))
		}
		f.destination.setQuota(fileCount*blockSize - 1)
		_, err := f.tryMirror(Options{})
		require.ErrorIs(t, err, errcode.QuotaExceeded)
	})
}

func TestDeletionAtTheSourceEndsARefusalForQuota(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.runMirror()
		f.destination.setQuota(sceneBlockCount*blockSize - 1)
		f.putScene()
		_, err := f.tryMirror(Options{})
		require.ErrorIs(t, err, errcode.QuotaExceeded)
		f.source.removeEntry(scenePath)
		f.runMirror()

		f.putScene()
		w := f.startWorker(Options{Follows: true})
		time.Sleep(2 * time.Minute)
		require.LessOrEqual(t, len(f.source.listPositions()), 2, "the snapshots of refused targets remain")
		f.source.removeEntry(scenePath)
		f.source.client.PutFile(showPath+"/small", []byte("small"))
		time.Sleep(time.Minute)
		f.requireEqualSites()
		require.Error(t, w.killProcess())
	})
}
