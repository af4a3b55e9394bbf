package content

import (
	"bytes"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// Each pattern reads a whole file. On a virtual clock, the elapsed time counts the round trips that did not overlap.
func TestReadAheadOverlapsRoundTripsAndLoadsEachBlockOnce(t *testing.T) {
	const blockCount, size, roundTrip = 512, 512 * testBlockSize, 500 * time.Microsecond
	readPieces := func(reader *Reader, output []byte, length int, getOrder func(i int) int) (err error) {
		for i := 0; i < size/length && err == nil; i++ {
			offset := getOrder(i) * length
			_, err = reader.ReadAt(ctx, output[offset:][:length], int64(offset))
		}
		return err
	}
	patterns := map[string]func(*Reader, []byte) error{
		"range": func(reader *Reader, output []byte) error {
			_, err := reader.WriteRange(ctx, bytes.NewBuffer(output[:0]), 0, size)
			return err
		},
		"small reads": func(reader *Reader, output []byte) error {
			return readPieces(reader, output, testBlockSize/4, func(i int) int { return i })
		},
		"reordered reads": func(reader *Reader, output []byte) error {
			return readPieces(reader, output, 2*testBlockSize, func(i int) int { return i ^ min(i/4, 1) })
		},
		"interleaved halves": func(reader *Reader, output []byte) error {
			return readPieces(reader, output, testBlockSize, func(i int) int { return i/2 + i%2*blockCount/2 })
		},
		"concurrent ranges": func(reader *Reader, output []byte) error {
			group := sched.NewGroup(sched.System, 0)
			for offset := 0; offset < size; offset += size / 4 {
				group.Go(func() error {
					_, err := reader.WriteRange(ctx, bytes.NewBuffer(output[offset:offset]), int64(offset), size/4)
					return err
				})
			}
			return group.Wait()
		},
	}
	for name, readFile := range patterns {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, defaultMemoryLimits)
				content, output := h.generateBytes(size), make([]byte, size)
				reader := h.openReader(h.createFile(content))
				defer reader.Close()
				h.setFaults(blocklayer.Fault{Delay: roundTrip})
				start := time.Now()
				traffic := h.measureTraffic(func() { require.NoError(t, readFile(reader, output)) })
				require.True(t, bytes.Equal(content, output))
				require.LessOrEqual(t, traffic.GetCount, uint64(blockCount+maxWindowBlocks))
				require.Less(t, time.Since(start), blockCount/16*roundTrip)
			})
		})
	}
}

func TestRandomBlockReadsAreNeitherPrefetchedNorCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		reader := h.openReader(h.createFile(h.generateBytes(64 * testBlockSize)))
		indexes := []int64{0, 7, 7, 30, 31, 7, 0}
		traffic := h.measureTraffic(func() {
			for _, index := range indexes {
				_, err := reader.ReadAt(ctx, make([]byte, testBlockSize), index*testBlockSize)
				require.NoError(t, err)
			}
		})
		require.EqualValues(t, len(indexes), traffic.GetCount)
	})
}

func TestReadOfCollectedVersionFails(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	reader := h.openReader(h.createFile([]byte("content")))
	h.cluster.DeleteBlocks(h.cluster.ListBlocks()[0])
	count, err := reader.ReadAt(ctx, make([]byte, 3), 0)
	require.Zero(t, count)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestIdleReaderLosesItsReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := defaultMemoryLimits
		limits.readAhead = 2 * testBlockSize
		h := newHarness(t, limits)
		root := h.createFile(h.generateBytes(8 * testBlockSize))
		for index := range int64(8) {
			reader := h.openReader(root)
			traffic := h.measureTraffic(func() {
				for i := range int64(2) {
					_, err := reader.ReadAt(ctx, make([]byte, 1), index*testBlockSize+testBlockSize/2+i)
					require.NoError(t, err)
				}
			})
			require.EqualValues(t, 1, traffic.GetCount)
			require.LessOrEqual(t, h.readAhead.size, int64(limits.readAhead))
			time.Sleep(readAheadIdleTimeout)
		}
	})
}
