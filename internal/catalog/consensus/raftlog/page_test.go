package raftlog

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
)

const testPageSize = 512

func newPaddedOptions() (Options, *logtest.Disk) {
	options, disk := newTestOptions()
	options.PageSize, options.SegmentSize = testPageSize, 16*testPageSize
	return options, disk
}

// failSyncAfterWrite fails the first fsync that follows a write to the disk.
func failSyncAfterWrite(disk *logtest.Disk) {
	hasWritten := false
	disk.Fault = func(operation logtest.Operation) error {
		if operation == logtest.Sync && hasWritten {
			return syscall.EIO
		}
		hasWritten = hasWritten || operation == logtest.Overwrite || operation == logtest.Extend
		return nil
	}
}

func TestTornPageHoldsNoAcknowledgedRecord(t *testing.T) {
	for _, precedingEvent := range []string{"none", "restart", "reboot", "reboot and restart"} {
		for entryCount := uint64(1); entryCount <= 20; entryCount++ {
			options, disk := newPaddedOptions()
			log, _ := openLog(t, options)
			writeEntries(t, log, 1, entryCount)
			failSyncAfterWrite(disk)
			if precedingEvent == "reboot" || precedingEvent == "reboot and restart" {
				options.MarkerFS = vfs.NewMem()
				log, _ = openLog(t, options)
			}
			if precedingEvent == "restart" || precedingEvent == "reboot and restart" {
				log, _ = openLog(t, options)
			}
			err := log.Write(Batch{State: State{Incarnation: 7, Term: 1}, Entries: buildEntries(1, entryCount+1, 1, 10)})
			require.ErrorIs(t, err, syscall.EIO)
			disk.ZeroUnsyncedPages(testPageSize)
			options.FS = disk.Crash(rand.New(rand.NewPCG(0, 0)))
			_, contents := openLog(t, options)
			require.Len(t, contents.Entries, int(entryCount), "preceding_event=%s", precedingEvent)
		}
	}
}

func TestOpenRewritesAnUnverifiedRecordWhoseSyncFailed(t *testing.T) {
	options, disk := newPaddedOptions()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 1)
	options.MarkerFS = vfs.NewMem()
	log, _ = openLog(t, options)
	failSyncAfterWrite(disk)
	require.ErrorIs(t,
		log.Write(Batch{State: State{Incarnation: 8, Term: 1}, Entries: buildEntries(1, 2, 1, 10)}), syscall.EIO)
	disk.MarkPagesClean()
	disk.Fault = logtest.NewDisk().Fault
	openLog(t, options)
	options.FS = disk.Crash(rand.New(rand.NewPCG(0, 0)))
	_, contents := openLog(t, options)
	require.Len(t, contents.Entries, 2)
}
