package mirror

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// requireConflict runs a mirror, which must name expectedPath and change nothing.
func (f *fixture) requireConflict(expectedPath string) {
	f.t.Helper()
	before := f.destination.describeTree(f.destination.client, "/shows", true)
	_, err := f.tryMirror(Options{})
	conflict, ok := errors.AsType[*ConflictError](err)
	require.True(f.t, ok, "unexpected result: %v", err)
	require.Equal(f.t, expectedPath, conflict.Path)
	require.Equal(f.t, before, f.destination.describeTree(f.destination.client, "/shows", true))
}

func (f *fixture) removeMirror() {
	cluster := f.newWorker(Options{})
	defer cluster.closeClusters()
	require.NoError(f.t, Remove(f.t.Context(), cluster.destination, showPath))
}

func TestFirstRunRefusesADestinationWithEntries(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.destination.client.PutFile(showPath+"/local", []byte("local"))
		f.requireConflict(showPath + "/local")
		require.Equal(t, "not_started", f.getStatus().State)
		f.destination.removeEntry(showPath + "/local")
		f.runMirror()
	})
}

func TestForeignChangeStopsTheMirrorUntilItIsUndone(t *testing.T) {
	setMode := func(mode fs.FileMode) func(*site) {
		return func(s *site) {
			s.update(func(transaction *cowstore.Transaction) error {
				return transaction.SetAttributes(scenePath, cowstore.WithMode(mode))
			})
		}
	}
	for name, test := range map[string]struct {
		change, undo func(*site)
		expectedPath string
	}{
		"addition": {
			func(s *site) { s.client.PutFile(showPath+"/shot/local", nil) },
			func(s *site) { s.removeEntry(showPath + "/shot/local") }, showPath + "/shot/local",
		},
		"attributes": {setMode(0o600), setMode(0o644), scenePath},
		"rename out": {
			func(s *site) { s.renameEntry(scenePath, "/elsewhere") },
			func(s *site) { s.renameEntry("/elsewhere", scenePath) }, scenePath,
		},
		"rename above": {
			func(s *site) { s.renameEntry("/shows", "/old") }, func(s *site) { s.renameEntry("/old", "/shows") }, showPath,
		},
		"patch": {func(s *site) { s.patchFile(scenePath, 9, []byte("local")) }, nil, scenePath},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, f *fixture) {
				f.putScene()
				f.runMirror()
				test.change(f.destination)
				f.source.patchFile(scenePath, 0, []byte("new"))
				// The destination's log has expired by then.
				f.collectGarbage()
				f.requireConflict(test.expectedPath)
				require.Contains(t, f.destination.listAlerts(), "mirror_stopped")
				require.Equal(t, test.expectedPath, f.getStatus().ForeignPath)
				if test.undo != nil {
					test.undo(f.destination)
				}
				statistics, err := f.tryMirror(Options{Overwrites: test.undo == nil})
				require.NoError(t, err)
				// An overwritten file needs the changed block, and its tree again.
				require.Less(t, statistics.SentBytes, int64(4*blockSize))
				f.requireEqualSites()
				require.NotContains(t, f.destination.listAlerts(), "mirror_stopped")
			})
		})
	}
}

func TestForeignChangeBeforeAnyCommitOfAStepIsKept(t *testing.T) {
	// A step commits its target, its contents and its result.
	for commitIndex := range 3 {
		runWithSites(t, func(t *testing.T, f *fixture) {
			f.putScene()
			f.runMirror()
			f.source.patchFile(scenePath, 0, []byte("new"))
			commitCount := 0
			f.wrapCommit = func(deliver func()) {
				if commitCount++; commitCount == commitIndex+1 {
					f.destination.client.PutFile(scenePath, []byte("local"))
				}
				deliver()
			}
			_, err := f.tryMirror(Options{})
			require.ErrorIs(t, err, errcode.Conflict)
			f.destination.client.RequireContent(scenePath, []byte("local"))
		})
	}
}

func TestDelayedCommitOfAReplacedWorkerHasNoEffect(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		f.source.client.PutFile(scenePath, []byte("second"))
		commitCount, isHeld, released := 0, make(chan *faultyLink), make(chan struct{})
		f.wrapCommit = func(deliver func()) {
			if commitCount++; commitCount == 3 {
				close(isHeld)
				<-released
			}
			deliver()
		}
		paused := f.startWorker(Options{})
		<-isHeld
		paused.destinationLink.isCut.Store(true)
		f.wrapCommit = nil
		f.source.client.PutFile(scenePath, []byte("third"))
		f.runMirror()
		close(released)
		require.Error(t, paused.killProcess())
		f.destination.client.RequireContent(scenePath, []byte("third"))
	})
}

func TestAnotherSourceIsRefused(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		f.source = newSite(t, "c", protocol.Grant_READ)
		f.source.client.PutFile(showPath+"/other", nil)
		f.requireConflict(showPath)
	})
}

func TestRemovalStopsARunningWorker(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		w := f.startWorker(Options{Follows: true, Overwrites: true})
		time.Sleep(time.Minute)
		f.removeMirror()
		require.ErrorContains(t, <-w.done, "has been removed")
		f.requireEqualSites()
		require.Len(t, f.destination.describeTree(f.destination.client, "/", false), 5, "the staging directory remains")
	})
}

func TestFailbackSendsOnlyTheDifference(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.source.patchFile(scenePath, 5, []byte("slice"))
		f.source.copyFile(scenePath, showPath+"/unchanged")
		f.source.createSnapshot(showPath, "before")
		f.runMirror()
		f.source.client.PutFile(showPath+"/lost", []byte("never mirrored"))
		for round := range int64(2) {
			f.removeMirror()
			f.reverseDirection()
			f.source.patchFile(scenePath, (100+round)*blockSize, clienttest.GenerateBlocks(2, 1))
			f.source.copyFile(showPath+"/unchanged", fmt.Sprint(showPath, "/clone-", round))
			f.source.createSnapshot(showPath+"/shot", fmt.Sprint("after-", round))
			_, err := f.tryMirror(Options{})
			require.ErrorIs(t, err, errcode.Conflict)
			statistics, err := f.tryMirror(Options{Overwrites: true})
			require.NoError(t, err)
			require.Less(t, statistics.SentBytes, int64(8*blockSize))
			f.collectGarbage()
			f.requireEqualSites()
		}
	})
}

func TestDeletionStaysRestorableAtTheDestination(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.destination.changeSetting("retention=1h")
		f.putScene()
		f.runMirror()
		f.source.removeEntry(showPath + "/shot")
		f.runMirror()
		f.collectGarbage()
		f.destination.update(func(transaction *cowstore.Transaction) error {
			return transaction.Restore(showPath+"/shot", cowstore.Recursive())
		})
		f.destination.client.RequireContent(scenePath, clienttest.GenerateBlocks(1, sceneBlockCount))
	})
}

func TestStoppedMirrorReleasesTheSourceAndRaisesAnAlert(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const hold = 3 * time.Minute
		f.putScene()
		f.source.client.PutFile(showPath+"/kept", clienttest.GenerateBlocks(2, 1))
		w := f.startWorker(Options{Follows: true, Hold: hold, MaxLag: time.Minute})
		time.Sleep(2*hold + 7*time.Second)
		require.Len(t, f.source.listPositions(), 1)
		require.NotContains(t, f.destination.listAlerts(), "mirror_lagging")
		require.Equal(t, "current", f.getStatus().State)
		require.Error(t, w.killProcess())

		f.source.removeEntry(scenePath)
		f.collectGarbageOfSource()
		require.Greater(t, f.source.CountStoredBytes(), sceneBlockCount*blockSize)
		require.Contains(t, f.destination.listAlerts(), "mirror_lagging")
		require.Greater(t, f.getStatus().LagSeconds, 60.0)
		time.Sleep(hold)
		f.collectGarbageOfSource()
		require.Empty(t, f.source.listPositions())
		require.Equal(t, blockSize, f.source.CountStoredBytes())
		require.Zero(t, f.runMirror())
		require.NotContains(t, f.destination.listAlerts(), "mirror_lagging")
	})
}

func TestPositionAboveTheReaderSnapshotLimitDoesNotStopTheMirror(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.source.changeSetting("reader_snapshot_limit=1KiB")
		f.putScene()
		f.runMirror()
		f.source.removeEntry(scenePath)
		f.collectGarbageOfSource()
		f.runMirror()
		require.Empty(t, f.source.listPositions())
	})
}

func TestGrantsMustCoverTheWholeDirectory(t *testing.T) {
	for _, isSource := range []bool{true, false} {
		runWithSites(t, func(t *testing.T, f *fixture) {
			f.putScene()
			if isSource {
				f.source.setGrant(protocol.Grant_NONE, scenePath)
			} else {
				f.destination.setGrant(protocol.Grant_READ, scenePath)
			}
			_, err := f.tryMirror(Options{Follows: true})
			require.ErrorIs(t, err, errcode.PermissionDenied)
			require.Len(t, f.destination.describeTree(f.destination.client, "/", false), 1)
		})
	}
}

func TestNoGrantCoversAStagingDirectory(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		w := f.startWorker(Options{Follows: true})
		time.Sleep(time.Minute)
		staging, err := w.destinationTree.findPath(t.Context(), w.stagingPath)
		require.NoError(t, err)
		require.NotNil(t, staging)
		client := f.destination.client
		for _, path := range []string{staging.Path, cowstore.JoinInodePath(staging.Inode, "")} {
			_, err = client.Stat(t.Context(), path)
			require.ErrorIs(t, err, fs.ErrPermission)
		}
		_, err = client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Mkdir(staging.Path + "/other")
		})
		require.ErrorIs(t, err, fs.ErrPermission)
		require.Error(t, w.killProcess())
	})
}

func TestChangeOfAFileThatHasLeftTheGrantIsNotMissed(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		f.source.patchFile(scenePath, 0, []byte("new"))
		f.source.createSnapshot(showPath, "patched")
		f.source.renameEntry(scenePath, outsidePath)
		f.runMirror()
	})
}

func TestMirrorThatCannotPublishReleasesTheSource(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const hold = time.Minute
		f.putScene()
		w := f.startWorker(Options{Follows: true, Hold: hold, BytesPerSecond: 10 << 10})
		time.Sleep(10 * time.Second)
		w.destinationLink.isCut.Store(true)
		f.source.removeEntry(scenePath)
		time.Sleep(2 * hold)
		f.collectGarbageOfSource()
		require.Zero(t, f.source.CountStoredBytes())
		w.destinationLink.isCut.Store(false)
		time.Sleep(time.Minute)
		f.requireEqualSites()
		require.Error(t, w.killProcess())
	})
}

func TestDestinationsQuotaBoundsTheMirror(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		setQuota := func(limit uint64) {
			_, err := catalogclient.Call(t.Context(), f.destination.newAdminCatalog(), protocol.SetQuota,
				&protocol.Quota{Path: "/shows", LimitBytes: &limit})
			require.NoError(t, err)
		}
		f.destination.changeSetting("retention=1h")
		f.putScene()
		for _, test := range []struct {
			limit           uint64
			expectedMessage string
		}{{blockSize, "would stage"}, {sceneBlockCount*blockSize - 1, "would hold"}} {
			setQuota(test.limit)
			_, err := f.tryMirror(Options{})
			require.ErrorIs(t, err, errcode.QuotaExceeded)
			require.ErrorContains(t, err, test.expectedMessage)
		}
		setQuota(sceneBlockCount * blockSize)
		require.Zero(t, f.runMirror())
		// Each replaced version counts only what its patch has overwritten.
		for index := range int64(10) {
			f.source.patchFile(scenePath, index, []byte{0, 1})
			f.runMirror()
		}
	})
}

func TestSnapshotThatTheMirrorMayNotReadIsSkipped(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.source.setGrant(protocol.Grant_READ, outsidePath+"/public")
		f.source.client.PutFile(outsidePath+"/public/file", nil)
		f.source.createSnapshot(outsidePath, "partly-readable")
		f.source.renameEntry(outsidePath, showPath+"/arrived")
		_, err := f.tryMirror(Options{})
		require.NoError(t, err)
		require.Empty(t, f.destination.describeSnapshots())
		f.destination.client.RequireContent(showPath + "/arrived/public/file")
		require.Equal(t, "current", f.getStatus().State)
	})
}
