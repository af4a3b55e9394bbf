package mirror

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func (s *site) getInode(path string) uint64 {
	info, err := s.client.Stat(s.t.Context(), path)
	require.NoError(s.t, err)
	return info.Inode
}

func (s *site) countEntries(directory string) (count int) {
	for _, err := range s.client.ReadDir(s.t.Context(), directory) {
		require.NoError(s.t, err)
		count++
	}
	return count
}

func TestLargestCommitOfTheSourceIsOneCommit(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		inode := f.destination.getInode(showPath + "/shot")
		f.source.update(func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < limits.MaxOperationsPerCommit && err == nil; index++ {
				err = transaction.Copy(scenePath, fmt.Sprint(scenePath, index))
			}
			return err
		})
		f.source.createSnapshot(showPath, "large")
		counts := map[int]bool{}
		f.wrapCommit = func(deliver func()) {
			deliver()
			counts[f.destination.countEntries(showPath+"/shot")] = true
		}
		statistics, err := f.tryMirror(Options{})
		require.NoError(t, err)
		require.Zero(t, statistics.SentBytes)
		require.Equal(t, []int{1, 1 + limits.MaxOperationsPerCommit}, slices.Sorted(maps.Keys(counts)))
		require.Equal(t, inode, f.destination.getInode(showPath+"/shot"))
		view, err := f.destination.client.OpenSnapshot(t.Context(), showPath, "large")
		require.NoError(t, err)
		defer view.Close()
		_, err = view.Stat(t.Context(), fmt.Sprint(scenePath, limits.MaxOperationsPerCommit-1))
		require.NoError(t, err)
	})
}

func TestBacklogAboveOneCommit(t *testing.T) {
	for _, hasLog := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLog=", hasLog), func(t *testing.T) {
			runWithSites(t, func(t *testing.T, f *fixture) {
				f.operationLimit = 16
				f.putScene()
				f.source.client.PutFile(showPath+"/other/file", nil)
				f.runMirror()
				shot, other := f.destination.getInode(showPath+"/shot"), f.destination.getInode(showPath+"/other")
				for index := range 2 * f.operationLimit {
					f.source.copyFile(scenePath, fmt.Sprint(scenePath, index))
				}
				if !hasLog {
					f.collectGarbageOfSource()
				}
				require.Zero(t, f.runMirror())
				// With the log it advances through retained revisions. Otherwise it replaces only the changed directory.
				require.Equal(t, hasLog, shot == f.destination.getInode(showPath+"/shot"))
				require.Equal(t, other, f.destination.getInode(showPath+"/other"))
			})
		})
	}
}

func TestSnapshotsOlderThanTheFirstCopy(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.source.client.PutFile(showPath+"/gone/deep/file", clienttest.GenerateBlocks(2, 3))
		for index, directory := range []string{"/shot", "", "/gone/deep", "/shot", "", "/shot"} {
			f.source.createSnapshot(showPath+directory, fmt.Sprint("s", index))
			f.source.patchFile(scenePath, int64(index)*blockSize, clienttest.GenerateBlocks(byte(3+index), 1))
		}
		f.source.removeEntry(showPath + "/gone")
		f.collectGarbageOfSource()
		require.LessOrEqual(t, f.runMirror(), int64(f.source.CountStoredBytes()))
		f.collectGarbage()
		f.requireEqualSites()

		f.source.renameEntry(showPath+"/shot", showPath+"/sequence/shot")
		require.Zero(t, f.runMirror())
		for snapshot, err := range f.source.client.ListSnapshots(t.Context(), showPath) {
			require.NoError(t, err)
			if !isPosition(snapshot.Name) {
				require.NoError(t, f.source.client.RemoveSnapshot(t.Context(), snapshot.Path, snapshot.Name))
			}
		}
		f.runMirror()
		f.collectGarbage()
		require.Equal(t, f.source.CountStoredBytes(), f.destination.CountStoredBytes())
	})
}

func TestDestinationsOwnSnapshotsStay(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		f.destination.createSnapshot(showPath, "local")
		f.source.removeEntry(scenePath)
		_, err := f.tryMirror(Options{})
		require.NoError(t, err)
		require.Len(t, f.destination.describeSnapshots(), 1)
		f.source.createSnapshot(showPath, "local")
		f.requireConflict(showPath)
	})
}

func TestStatusReportsTheOldestMissingChange(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.source.changeSetting("retention=1h")
		f.putScene()
		require.Equal(t, int64(f.source.CountStoredBytes()), *f.getStatus().PendingBytes)
		f.runMirror()
		time.Sleep(time.Minute)
		status := f.getStatus()
		require.Equal(t, []any{"current", 0.0, int64(0)}, []any{status.State, status.LagSeconds, *status.PendingBytes})

		f.source.patchFile(scenePath, 0, clienttest.GenerateBlocks(2, 2))
		time.Sleep(20 * time.Second)
		f.source.copyFile(scenePath, showPath+"/copy")
		status = f.getStatus()
		require.Equal(t, "behind", status.State)
		require.InDelta(t, 20, status.LagSeconds, 1)
		require.Equal(t, *status.PendingBytes, f.runMirror())

		f.source.StopLeader()
		status = f.getStatus()
		require.Nil(t, status.PendingBytes)
		require.Positive(t, status.LagSeconds)
		f.source.StartLeader()
	})
}

// TestChangesWithinOneStep has the orders of renames that the operations of one commit must reproduce.
func TestChangesWithinOneStep(t *testing.T) {
	const a, b, c, outside = showPath + "/a", showPath + "/b", showPath + "/c", outsidePath
	renameEach := func(s *site, paths ...string) {
		for pair := range slices.Chunk(paths, 2) {
			s.renameEntry(pair[0], pair[1])
		}
	}
	for name, change := range map[string]func(*site){
		"two directories swap":         func(s *site) { renameEach(s, a, c, b, a, c, b) },
		"parent and child swap":        func(s *site) { renameEach(s, a+"/sub", c, a, c+"/parent", c, a) },
		"a name is reused":             func(s *site) { renameEach(s, a, c); s.client.PutFile(a, nil) },
		"a survivor leaves its parent": func(s *site) { renameEach(s, a+"/sub/file", c); s.removeEntry(a) },
		"a child replaces the root": func(s *site) {
			renameEach(s, a, outside)
			s.removeEntry(showPath)
			renameEach(s, outside, showPath)
		},
		"changed outside, then renamed inside": func(s *site) {
			renameEach(s, a, outside)
			s.patchFile(outside+"/sub/file", 0, []byte("outside"))
			renameEach(s, outside, a, a+"/sub", c)
		},
		"changed and renamed outside": func(s *site) {
			renameEach(s, a, outside, outside+"/sub", outside+"/other")
			s.patchFile(outside+"/other/file", 0, []byte("outside"))
			renameEach(s, outside, a)
		},
		"moved into a staged directory": func(s *site) {
			s.update(func(transaction *cowstore.Transaction) (err error) {
				for index := 0; index < 20 && err == nil; index++ {
					err = transaction.Mkdir(fmt.Sprint(c, "/", index))
				}
				return errors.Join(err, transaction.Rename(b, c+"/0/b"))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, f *fixture) {
				f.source.client.PutFile(a+"/sub/file", []byte("a"))
				f.source.client.PutFile(b+"/file", []byte("b"))
				f.runMirror()
				change(f.source)
				time.Sleep(time.Second)
				f.operationLimit = map[bool]int{true: 16}[name == "moved into a staged directory"]
				f.runMirror()
			})
		})
	}
}

func TestPurgedVersionIsNotRead(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.source.changeSetting("retention=1h")
		f.operationLimit = 12
		f.runMirror()
		secret := clienttest.GenerateBlocks(9, 3)
		f.source.client.PutFile(showPath+"/secret", secret)
		for index := range f.operationLimit {
			f.source.client.PutFile(fmt.Sprint(showPath, "/", index), nil)
		}
		f.source.removeEntry(showPath + "/secret")
		_, err := catalogclient.Call(t.Context(), f.source.newAdminCatalog(), protocol.Purge,
			&protocol.PurgeRequest{Path: showPath + "/secret"})
		require.NoError(t, err)
		require.Zero(t, f.runMirror())
	})
}

func TestRelocatedSnapshotHoldsItsData(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"a", "b", "c"} {
			f.source.client.PutFile(showPath+"/old/"+name+"/file", []byte(name))
		}
		f.source.createSnapshot(showPath+"/old/b", "only")
		f.runMirror()
		// The destination never sees the rename: it deletes b in old, and then relocates the snapshot.
		f.source.renameEntry(showPath+"/old/b", showPath+"/new/b")
		for _, removed := range []string{"/new", "/old/a", "/old/c"} {
			f.source.removeEntry(showPath + removed)
		}
		f.runMirror()
		f.collectGarbage()
		f.requireEqualSites()
	})
}

func TestSnapshotsOfOneDestinationDirectoryGoToDifferentPaths(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const shot = showPath + "/shot"
		f.putScene()
		_, err := f.tryMirror(Options{Hold: epochInterval})
		require.NoError(t, err)
		f.source.createSnapshot(shot, "first")
		_, err = f.tryMirror(Options{Hold: epochInterval})
		require.NoError(t, err)
		// Without its position, the mirror takes the new directory at that path for the old one.
		f.source.removeEntry(shot)
		f.source.client.PutFile(scenePath, nil)
		f.collectGarbageOfSource()
		f.runMirror()
		f.source.changeSetting("retention=1h")
		f.source.createSnapshot(shot, "second")
		f.runMirror()
		f.source.renameEntry(shot, showPath+"/renamed")
		f.source.removeEntry(showPath + "/renamed")
		f.runMirror()
	})
}
