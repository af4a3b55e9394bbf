package backup

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

func TestNoFlippedBitChangesTheTimeOfABackup(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	var output bytes.Buffer
	require.NoError(t, state.NewDatabase(machine, nil).ReadLocal(func(reader state.Reader) error {
		return NewService(Options{Scheduler: fixedClock{sched.System}}).writeBackup(t.Context(), &output, reader, nil)
	}))
	headerOffset := len(fileMagic) + 2
	for bit := range 8 * int(output.Bytes()[headerOffset-1]) {
		damaged := slices.Clone(output.Bytes())
		damaged[headerOffset+bit/8] ^= 1 << (bit % 8)
		if header, _, err := readHeader(bufio.NewReader(bytes.NewReader(damaged))); err == nil {
			require.Equal(t, fixedClock{}.WallTime().UnixNano(), header.CreatedTime, "bit=%d", bit)
		}
	}
}

type fixedClock struct{ sched.Scheduler }

func (fixedClock) WallTime() time.Time { return time.Unix(1_800_000_000, 123_456_789) }
