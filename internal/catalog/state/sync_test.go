package state

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

func TestSyncReportsAFullDiskAndIsDurableOnceItSucceeds(t *testing.T) {
	disk := storetest.NewDisk()
	machine := openMachine(t, disk)
	machine.Apply(1, [][]byte{nil}, nil)
	disk.SetFault(func(operation storetest.Operation) error {
		if operation.Kind == storetest.Create && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, machine.Sync(), syscall.ENOSPC)
	disk.SetFault(nil)
	// A flush that was in progress may still fail.
	if err := machine.Sync(); err != nil {
		require.NoError(t, machine.Sync())
	}
	index, _ := openMachine(t, disk.Crash(nil)).GetApplied()
	require.EqualValues(t, 1, index)
}
