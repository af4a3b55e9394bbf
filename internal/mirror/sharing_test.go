package mirror

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const (
	scenePath = showPath + "/shot/scene"
	// sceneBlockCount gives a tree of two levels.
	sceneBlockCount = 200
)

func (f *fixture) putScene() {
	f.source.client.PutFile(scenePath, clienttest.GenerateBlocks(1, sceneBlockCount))
}

// requireProportionalTransfer mirrors what change has committed, which must send no more than the source has stored.
func (f *fixture) requireProportionalTransfer(change func()) {
	f.t.Helper()
	before := f.source.CountStoredBytes()
	change()
	stored := f.source.CountStoredBytes() - before
	require.LessOrEqual(f.t, f.runMirror(), int64(stored))
}

func TestClonesAndRenamesSendNoData(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.requireProportionalTransfer(f.putScene)
		for _, change := range []func(){
			func() { f.source.copyFile(scenePath, showPath+"/copy") },
			func() { f.source.renameEntry(showPath+"/copy", showPath+"/other/copy") },
			func() { f.source.renameEntry(showPath+"/other", showPath+"/shot/other") },
			func() {
				_, err := f.source.client.CloneDirectory(t.Context(), showPath+"/shot", showPath+"/take")
				require.NoError(t, err)
			},
			func() {
				f.source.copyFile(scenePath, showPath+"/last")
				f.source.removeEntry(showPath + "/shot")
				f.source.removeEntry(showPath + "/take")
			},
		} {
			change()
			require.Zero(t, f.runMirror())
		}
	})
}

func TestRenameKeepsTheDestinationsInodeAndIsOneChange(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		cursor, err := f.destination.client.GetCursor(t.Context(), showPath)
		require.NoError(t, err)
		f.source.renameEntry(showPath+"/shot", showPath+"/final")
		f.runMirror()
		var operations []cowstore.ChangeOperation
		for change, err := range f.destination.client.Changes(t.Context(), showPath, cowstore.ChangeOptions{After: cursor}) {
			require.NoError(t, err)
			if change.Operation != cowstore.ChangeAttributes {
				operations = append(operations, change.Operation)
			}
		}
		require.Equal(t, []cowstore.ChangeOperation{cowstore.ChangeRenamed}, operations)
	})
}

func TestPatchesSendOnlyTheirChanges(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		f.runMirror()
		// Each patch overlaps the last, so its slices need narrower capabilities.
		for index := range int64(6) {
			f.requireProportionalTransfer(func() {
				f.source.patchFile(scenePath, 70*blockSize+30*index, bytes.Repeat([]byte{byte(1 + index)}, 50))
			})
		}
		// The clone derives from a version that the destination never has.
		f.requireProportionalTransfer(func() {
			f.source.patchFile(scenePath, 0, clienttest.GenerateBlocks(2, 8))
			f.source.copyFile(scenePath, showPath+"/clone")
			f.source.patchFile(showPath+"/clone", 100*blockSize+1, []byte("clone"))
			f.source.patchFile(scenePath, 150*blockSize+1, []byte("original"))
		})
		f.collectGarbage()
		f.requireEqualSites()
	})
}

func TestFirstCopySharesBlocksAmongClonesWithDifferentPatches(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		f.putScene()
		for index := range 20 {
			clonePath := fmt.Sprint(showPath, "/clone-", index)
			f.source.copyFile(scenePath, clonePath)
			f.source.patchFile(clonePath, int64(index)*9*blockSize+5, clienttest.GenerateBlocks(byte(2+index), 4))
			f.source.patchFile(scenePath, int64(index)*7*blockSize, clienttest.GenerateBlocks(byte(100+index), 1))
		}
		f.source.removeEntry(scenePath)
		f.collectGarbageOfSource()
		require.LessOrEqual(t, f.runMirror(), int64(f.source.CountStoredBytes()))
	})
}

func (f *fixture) collectGarbageOfSource() {
	time.Sleep(2*leaseTTL + 10*epochInterval)
	f.source.CollectGarbage(f.t)
}

func TestSaveThatShiftsTheContentSendsOnlyItsChange(t *testing.T) {
	original := clienttest.GenerateBlocks(1, sceneBlockCount)
	for name, saved := range map[string][]byte{
		"insertion": slices.Concat([]byte("header"), original),
		"deletion":  original[70*blockSize+3:],
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, f *fixture) {
				f.putScene()
				f.runMirror()
				f.requireProportionalTransfer(func() {
					f.source.update(func(transaction *cowstore.Transaction) error {
						file, err := transaction.Replace(t.Context(), scenePath)
						if err == nil {
							_, err = file.Write(saved)
						}
						return err
					})
				})
			})
		})
	}
}

func TestKilledFirstCopyShowsNothingAndResumes(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const fileCount, blockCount = 4, leafSize / blockSize
		for index := range fileCount {
			f.source.client.PutFile(fmt.Sprint(showPath, "/", index), clienttest.GenerateBlocks(byte(index), blockCount))
		}
		totalSize, rate := int64(f.source.CountStoredBytes()), int64(leafSize/8)
		w := f.startWorker(Options{BytesPerSecond: rate, BufferSize: minContentSize})
		elapsed := 6 * time.Duration(totalSize/rate) * time.Second / 10
		time.Sleep(elapsed)
		require.InEpsilon(t, elapsed.Seconds()*float64(rate), w.GetStatistics().SentBytes, 0.1)
		require.Error(t, w.killProcess())
		require.Empty(t, f.destination.describeTree(f.destination.client, showPath, false))
		pendingBytes := *f.getStatus().PendingBytes
		require.InEpsilon(t, totalSize/2, pendingBytes, 0.01)
		require.InEpsilon(t, pendingBytes, f.runMirror(), 0.01)
	})
}

func TestWorkersDivideTheFamilies(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const workerCount, blockCount = 3, leafSize / blockSize
		for index := range workerCount {
			f.source.client.PutFile(fmt.Sprint(showPath, "/", index), clienttest.GenerateBlocks(byte(index), blockCount))
		}
		var workers []*worker
		for range workerCount {
			workers = append(workers, f.startWorker(Options{BytesPerSecond: leafSize / 8, BufferSize: minContentSize}))
		}
		for _, w := range workers {
			require.NoError(t, <-w.done)
			require.InEpsilon(t, f.source.CountStoredBytes()/workerCount, w.GetStatistics().SentBytes, 0.01)
		}
		f.requireEqualSites()
	})
}

func TestLargeFileIsDividedAndResumed(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const partCount = 4
		f.partSize = leafSize
		f.source.client.PutFile(scenePath, clienttest.GenerateBlocks(1, partCount*leafSize/blockSize))
		f.source.copyFile(scenePath, showPath+"/clone")
		f.source.patchFile(showPath+"/clone", 5, []byte("patch"))
		partBytes := f.source.CountStoredBytes() / partCount
		options := Options{BytesPerSecond: leafSize / 10, BufferSize: minContentSize}
		workers := []*worker{f.startWorker(options), f.startWorker(options)}
		time.Sleep(15 * time.Second)
		for _, w := range workers {
			require.Greater(t, w.GetStatistics().SentBytes, int64(partBytes))
			w.destinationLink.isCut.Store(true)
		}
		for _, w := range workers {
			require.Error(t, w.killProcess())
		}
		require.InEpsilon(t, 2*partBytes, f.runMirror(), 0.02)
		f.collectGarbage()
		f.requireEqualSites()
	})
}

func TestPatchedCloneIsComparedOnlyWithItsBase(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		const cloneCount = 20
		f.putScene()
		for index := range int64(cloneCount) {
			f.source.copyFile(scenePath, fmt.Sprint(scenePath, index))
			f.source.patchFile(fmt.Sprint(scenePath, index), index*blockSize, []byte("patch"))
		}
		f.runMirror()
		f.source.copyFile(scenePath+"7", showPath+"/clone")
		f.source.patchFile(showPath+"/clone", 0, []byte("clone"))
		w := f.startWorker(Options{})
		require.NoError(t, <-w.done)
		require.EqualValues(t, 2, w.destination.blocks.Statistics().GetCount, "expected the base's root and one leaf")
		f.requireEqualSites()
	})
}

func TestBlockThatTheDestinationHasInPiecesIsSentAgain(t *testing.T) {
	runWithSites(t, func(t *testing.T, f *fixture) {
		// The files are equal, but only the destination's has slices.
		content := clienttest.GenerateBlocks(1, 2)
		f.source.client.PutFile(scenePath, content)
		f.destination.client.PutFile(scenePath, slices.Concat(content[:100], make([]byte, 9), content[109:]))
		f.destination.patchFile(scenePath, 100, content[100:109])
		statistics, err := f.tryMirror(Options{Overwrites: true})
		require.NoError(t, err)
		require.Zero(t, statistics.SentBytes)
		f.source.patchFile(scenePath, 2000, []byte("patch"))
		f.runMirror()
	})
}
