package backup

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

var fillerTable = state.NewTable[protocol.BackupRecord](254)

type chainFixture struct {
	*Service
	t         *testing.T
	machine   *state.Machine
	directory string
}

func openMemoryMachine(t *testing.T) *state.Machine {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	return machine
}

func newChainFixture(t *testing.T, keepCount uint32) *chainFixture {
	f := &chainFixture{t: t, machine: openMemoryMachine(t), directory: t.TempDir()}
	namespace.RegisterCommands(f.machine)
	RegisterCommands(f.machine)
	database := state.NewDatabase(f.machine, state.NewLocalLog(f.machine))
	require.NoError(t, namespace.Initialize(t.Context(), database, settings.Default()))
	f.Service = NewService(Options{
		Scheduler: sched.System, Database: database, Logger: slog.New(slog.DiscardHandler), ClusterID: "c",
	})
	// The epoch never advances, so only an interval of 0 makes each backup due.
	_, err := setScheduleCommand.Propose(t.Context(), database,
		&protocol.BackupSchedule{Directory: f.directory, KeepCount: keepCount})
	require.NoError(t, err)
	return f
}

// changeAndBackUp rewrites rowCount rows, and returns the path and the size of the next backup, which it has restored.
func (f *chainFixture) changeAndBackUp(rowCount uint64) (string, int64) {
	index, _ := f.machine.GetApplied()
	f.machine.Rewrite(index+1, func(tx *state.Tx) {
		for key := range rowCount {
			fillerTable.Put(tx, state.NewKey(key), &protocol.BackupRecord{Path: rand.Text()})
		}
	})
	_, expectedDigest := f.machine.ComputeHash()
	require.NoError(f.t, f.options.Database.ReadLocal(func(reader state.Reader) error {
		return f.writeDueBackup(f.t.Context(), reader)
	}))
	paths := f.listFiles()
	path := paths[len(paths)-1]
	digest, err := f.restoreFile(path)
	require.NoError(f.t, err)
	require.Equal(f.t, expectedDigest, digest)
	info, err := os.Stat(path)
	require.NoError(f.t, err)
	return path, info.Size()
}

func (f *chainFixture) listFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.directory, "*"+fileSuffix))
	require.NoError(f.t, err)
	return paths
}

func (f *chainFixture) restoreFile(path string) (digest []byte, err error) {
	file, err := os.Open(path)
	require.NoError(f.t, err)
	defer file.Close()
	restored := openMemoryMachine(f.t)
	_, err = Load(restored, file, f.directory, "", "c", nil)
	_, digest = restored.ComputeHash()
	return digest, err
}

func TestScheduledBackupHasTheSizeOfItsChanges(t *testing.T) {
	f := newChainFixture(t, 24)
	_, fullSize := f.changeAndBackUp(10_000)
	for _, rowCount := range []uint64{1000, 100, 1000} {
		_, size := f.changeAndBackUp(rowCount)
		require.InEpsilon(t, fullSize*int64(rowCount)/10_000, size, 0.3)
	}
	f.changeAndBackUp(9000)
	_, size := f.changeAndBackUp(1)
	require.InEpsilon(t, fullSize, size, 0.1, "the increments have outgrown the full backup")
}

func TestRotationKeepsTheAncestorsOfKeptBackups(t *testing.T) {
	const keepCount = 3
	f := newChainFixture(t, keepCount)
	f.changeAndBackUp(1000)
	var fileCounts []int
	for range 7 {
		f.changeAndBackUp(1)
		fileCounts = append(fileCounts, len(f.listFiles()))
		for _, path := range f.listFiles() {
			_, err := f.restoreFile(path)
			require.NoError(t, err)
		}
	}
	require.Equal(t, []int{2, 3, 4, 5, 3, 4, 5}, fileCounts)
}

func TestBrokenChainIsNamedAndReplacedByAFullBackup(t *testing.T) {
	for name, breakFile := range map[string]func(path string, size int64) error{
		"missing":   func(path string, _ int64) error { return os.Remove(path) },
		"truncated": func(path string, size int64) error { return os.Truncate(path, size/2) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newChainFixture(t, 24)
			fullPath, fullSize := f.changeAndBackUp(1000)
			incrementPath, _ := f.changeAndBackUp(1)
			require.NoError(t, breakFile(fullPath, fullSize))
			_, err := f.restoreFile(incrementPath)
			require.ErrorContains(t, err, map[string]string{"missing": filepath.Base(fullPath), "truncated": "incomplete"}[name])
			_, size := f.changeAndBackUp(1)
			require.InEpsilon(t, fullSize, size, 0.1)
		})
	}
}

func TestEveryFlippedBitOfAHeaderIsRefused(t *testing.T) {
	f := newChainFixture(t, 24)
	path, _ := f.changeAndBackUp(1)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	zstdMagic, restored := []byte{0x28, 0xb5, 0x2f, 0xfd}, openMemoryMachine(t)
	headerSize := bytes.LastIndex(content[:100], zstdMagic)
	require.Greater(t, headerSize, len(fileMagic))
	for bit := range 8 * headerSize {
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := Load(restored, bytes.NewReader(damaged), f.directory, "", "c", nil)
		require.Error(t, err, "bit %d", bit)
	}
}

func TestBackupOfAnotherClusterIsRefused(t *testing.T) {
	f := newChainFixture(t, 24)
	path, _ := f.changeAndBackUp(1)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = Load(openMemoryMachine(t), bytes.NewReader(content), f.directory, "", "other", nil)
	require.ErrorContains(t, err, `the backup has cluster_id="c"`)
}
