package state

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

// writeOldState writes one table in the format of v0.1.0, and returns its path.
func writeOldState(t *testing.T) (options Options, tablePath string) {
	options = Options{FS: vfs.Default, Directory: t.TempDir()}
	db, err := pebble.Open(options.Directory, &pebble.Options{FormatMajorVersion: pebble.FormatColumnarBlocks})
	require.NoError(t, err)
	for key := range uint64(100) {
		require.NoError(t, db.Set(numbers.encodeKey(NewKey(key)), nil, pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
	return options, findFile(t, options.Directory, "*.sst")
}

func findFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func TestOldTableWithALoweredVersionIsRefused(t *testing.T) {
	options, tablePath := writeOldState(t)
	fileSystem := newPebbleOptions(options).FS
	file, err := fileSystem.Open(tablePath)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	content, err := os.ReadFile(tablePath)
	require.NoError(t, err)
	content[len(content)-12] ^= 1
	require.NoError(t, os.WriteFile(tablePath, content, 0o600))
	_, err = fileSystem.Open(tablePath)
	require.ErrorIs(t, err, pebble.ErrCorruption)
}

func TestTablesOutlastAMissingManifestMarker(t *testing.T) {
	options, tablePath := writeOldState(t)
	markerPath := findFile(t, options.Directory, "marker.manifest.*")
	require.NoError(t, os.Remove(markerPath))
	_, err := Open(options)
	require.Error(t, err)
	require.FileExists(t, tablePath)

	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	machine, err := Open(options)
	require.NoError(t, err)
	defer machine.Close()
	require.NoError(t, NewDatabase(machine, nil).ReadLocal(func(reader Reader) error {
		require.Len(t, readNumbers(reader), 100)
		return nil
	}))
}

func TestLocalReadReportsADamagedRow(t *testing.T) {
	database := openDamagedDatabase(t)
	require.NotPanics(t, func() {
		require.ErrorIs(t, database.ReadLocal(func(reader Reader) error {
			readNumbers(reader)
			return nil
		}), errcode.Unavailable)
	})
	require.Len(t, database.machine.Damage(), 1)
}

func TestInstallationOnAFailedDiskStopsTheReplica(t *testing.T) {
	source, disk := openMachine(t, vfs.NewMem()), storetest.NewDisk()
	applyEntries(t, source, 10, 10)
	// The target is not closed, because a process does not outlive this panic.
	target, err := Open(Options{FS: disk, Directory: "/state"})
	require.NoError(t, err)
	target.Apply(1, [][]byte{nil}, nil)
	require.NoError(t, target.StageSnapshot(bytes.NewReader(readStream(t, source))))
	remainingCount := 1000
	disk.SetFault(func(operation storetest.Operation) error {
		if operation.Kind != storetest.Write || !strings.HasSuffix(operation.Path, ".sst") || remainingCount == 0 {
			return nil
		}
		remainingCount--
		time.Sleep(time.Millisecond)
		return syscall.EIO
	})
	require.Panics(t, func() { _ = target.InstallSnapshot() })
}
