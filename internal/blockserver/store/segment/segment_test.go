package segment

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// TestSpaceMatchesBitmap frees records in random order, with punches that finish after further records were freed, and
// compares the accounting with a flag per byte and per page.
func TestSpaceMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var space, punching Space
		var records []Extent
		for range 30 {
			records = append(records, Extent{space.Length, space.Length + 1 + random.Int64N(3*PageSize)})
			space.Length = records[len(records)-1].End
		}
		isLive, punchedPages := bytes.Repeat([]byte{1}, int(space.Length)), map[int64]bool{}
		for _, position := range random.Perm(len(records)) {
			space.MarkDead(records[position])
			clear(isLive[records[position].Start:records[position].End])
			if random.IntN(3) == 0 {
				for _, hole := range punching.ListHolesToPunch(0) {
					require.Equal(t, -1, bytes.IndexByte(isLive[hole.Start:hole.End], 1))
					for offset := hole.Start; offset < hole.End; offset += PageSize {
						punchedPages[offset] = true
					}
				}
				space.MarkPunched(punching, 0)
				punching = space.Clone()
			}
			listed := make([]byte, space.Length)
			for _, extent := range space.ListLiveExtents() {
				copy(listed[extent.Start:], bytes.Repeat([]byte{1}, int(extent.Length())))
			}
			require.True(t, bytes.Equal(isLive, listed))
			require.Equal(t, RoundUp(space.Length)-int64(len(punchedPages))*PageSize, space.CountAllocatedBytes())
		}
		require.Len(t, space.Dead, 1)
	}
}

func TestFileStaysOpenDuringReadAfterEviction(t *testing.T) {
	directory := NewDirectory(vfs.NewMem(), "/")
	defer directory.Close()
	createSegment := func(id ID) {
		writer, err := directory.Create(id)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writer.Append([][]byte{{1}}, true), writer.Close()))
	}
	readPage := func(file io.ReaderAt) error {
		_, err := file.ReadAt(make([]byte, PageSize), 0)
		return err
	}
	createSegment(1)
	require.NoError(t, directory.Read(1, func(file io.ReaderAt) error {
		require.NoError(t, directory.Remove(1))
		for id := ID(2); id < 2*maxOpenReaders; id++ {
			createSegment(id)
			require.NoError(t, directory.Read(id, readPage))
		}
		return readPage(file)
	}))
	require.Len(t, directory.readers, maxOpenReaders)
	require.ErrorIs(t, directory.Read(1, readPage), fs.ErrNotExist)
}
