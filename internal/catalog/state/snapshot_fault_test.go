package state

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// singleFault fails one write operation, and keeps the disk as a power loss at that moment would leave it.
type singleFault struct {
	disk    *vfs.MemFS
	failure error
	random  *rand.Rand

	mutex sync.Mutex
	// remainingCount counts down to the operation that fails. 0 disables the fault.
	remainingCount int
	crashedDisk    *vfs.MemFS
}

func (f *singleFault) interceptOperation(operation errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.remainingCount == 0 || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	if f.remainingCount--; f.remainingCount > 0 {
		return nil
	}
	f.crashedDisk = f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.random})
	if strings.Contains(operation.Path, "MANIFEST") {
		// Pebble ends the process when a write of its manifest fails, and crashedDisk covers that.
		return nil
	}
	return f.failure
}

// linkGuard keeps Link from overlapping CrashClone. MemFS.Link takes its two locks in the opposite order of the other
// methods, which deadlocks with a compaction and a CrashClone that waits.
type linkGuard struct {
	vfs.FS
	fault *singleFault
}

func (g linkGuard) Link(oldName, newName string) error {
	g.fault.mutex.Lock()
	defer g.fault.mutex.Unlock()
	return g.FS.Link(oldName, newName)
}

// resetCountdown returns the disk of the previous countdown, or nil if that did not reach its operation.
func (f *singleFault) resetCountdown(count int) (crashedDisk *vfs.MemFS) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	crashedDisk, f.crashedDisk, f.remainingCount = f.crashedDisk, nil, count
	return crashedDisk
}

func installStream(machine *Machine, stream []byte) error {
	if err := machine.StageSnapshot(bytes.NewReader(stream)); err != nil {
		return err
	}
	return machine.InstallSnapshot()
}

// An error or a power loss at any write of a snapshot's installation leaves the old state or the new one.
func TestScenario10SnapshotSurvivesAFailureAtEveryOperation(t *testing.T) {
	source := openMachine(t, vfs.NewMem())
	applyEntries(t, source, 100, 10)
	stream, newState := readStream(t, source), describeState(source)
	for _, failure := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		for number := 1; ; number++ {
			fault := &singleFault{
				disk: vfs.NewCrashableMem(), failure: failure, random: rand.New(rand.NewPCG(uint64(failure), uint64(number))),
			}
			target := openMachine(t, errorfs.Wrap(linkGuard{fault.disk, fault}, errorfs.InjectorFunc(fault.interceptOperation)))
			applyEntries(t, target, 20, 10)
			require.NoError(t, target.Sync())
			oldState := describeState(target)

			fault.resetCountdown(number)
			err := installStream(target, stream)
			crashedDisk := fault.resetCountdown(0)
			if crashedDisk == nil {
				require.NoError(t, err)
				require.Greater(t, number, 5, "the installation has too few write operations")
				break
			}
			require.Contains(t, []string{oldState, newState}, describeState(openMachine(t, crashedDisk)), "operation=%d", number)
			if err != nil {
				require.Equal(t, oldState, describeState(target), "operation=%d", number)
				require.NoError(t, installStream(target, stream), "operation=%d", number)
			}
			require.Equal(t, newState, describeState(openMachine(t, fault.disk.CrashClone(vfs.CrashCloneCfg{}))),
				"operation=%d", number)
		}
	}
}
