package slotfile_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/slotfile"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
)

const slotSize = 128

func newFile(disk *logtest.Disk) *slotfile.File {
	return &slotfile.File{FS: disk, Path: "/directory/value", SlotSize: slotSize}
}

func TestPowerLossesLeaveTheLastSavedValueOrALaterOne(t *testing.T) {
	for seed := range uint64(200) {
		random, disk, expected := rand.New(rand.NewPCG(seed, 0)), logtest.NewDisk(), []string{""}
		for index := range 20 {
			file := newFile(disk)
			loaded, err := file.Load()
			require.NoError(t, err)
			require.Contains(t, expected, string(loaded))
			remainingCount := random.IntN(7)
			disk.Fault = func(logtest.Operation) error {
				if remainingCount--; remainingCount < 0 {
					return syscall.EIO
				}
				return nil
			}
			value := fmt.Sprintf("%0100d", index)
			if file.Save([]byte(value)) == nil {
				expected = nil
			}
			expected, disk = append(expected, value), disk.Crash(random)
		}
	}
}

func TestOnlyTheFirstSaveNeedsFreeSpace(t *testing.T) {
	disk := logtest.NewDisk()
	file := newFile(disk)
	require.NoError(t, file.Save([]byte("a")))
	disk.Fault = func(operation logtest.Operation) error {
		require.NotEqual(t, logtest.Extend, operation)
		return nil
	}
	require.NoError(t, file.Save(make([]byte, 100)))
	require.ErrorIs(t, file.Save(make([]byte, slotSize)), errcode.LimitExceeded)
}

func TestOneDamagedCopyIsToleratedAndTwoAreReported(t *testing.T) {
	disk := logtest.NewDisk()
	require.NoError(t, newFile(disk).Save([]byte("value")))
	disk.FlipBit("value", 9)
	loaded, err := newFile(disk).Load()
	require.NoError(t, err)
	require.Equal(t, "value", string(loaded))
	disk.FlipBit("value", slotSize+9)
	_, err = newFile(disk).Load()
	require.ErrorIs(t, err, errcode.Corrupt)
}
