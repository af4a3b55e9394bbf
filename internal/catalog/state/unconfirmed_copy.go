package state

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

// A state that was installed from a snapshot has every defect of its source. It is an unconfirmed copy, and no evidence
// that the source is correct, until all of it has been compared with other replicas.

// copyFileName exists in the directory of an unconfirmed copy.
const copyFileName = "UNCONFIRMED"

func (m *Machine) getCopyFilePath() string { return m.dbOptions.FS.PathJoin(m.directory, copyFileName) }

// installCopy durably marks the state as an unconfirmed copy, and then runs install.
func (m *Machine) installCopy(install func() error) error {
	m.copyMutex.Lock()
	defer m.copyMutex.Unlock()
	file, err := m.dbOptions.FS.Create(m.getCopyFilePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	m.copyIndex.Store(math.MaxUint64)
	defer m.updateCopyIndex()
	err = errors.Join(file.Sync(), file.Close(), atomicfile.SyncDirectory(m.dbOptions.FS.OpenDir, m.directory))
	if err != nil {
		return err
	}
	return install()
}

func (m *Machine) updateCopyIndex() {
	index, _ := m.GetApplied()
	m.copyIndex.Store(max(index, 1))
}

// GetCopyIndex returns 0 unless the state is an unconfirmed copy. Only comparisons after that log index confirm it.
func (m *Machine) GetCopyIndex() uint64 { return m.copyIndex.Load() }

// ConfirmCopy makes GetCopyIndex return 0, unless a snapshot has been installed since it returned copyIndex.
func (m *Machine) ConfirmCopy(copyIndex uint64) error {
	if !m.copyMutex.TryLock() {
		return nil
	}
	defer m.copyMutex.Unlock()
	if copyIndex == 0 || !m.copyIndex.CompareAndSwap(copyIndex, 0) {
		return nil
	}
	return m.dbOptions.FS.Remove(m.getCopyFilePath())
}

// IsUnconfirmedCopy reports whether Machine.GetCopyIndex is nonzero.
func (d *Database) IsUnconfirmedCopy() bool { return d.machine.GetCopyIndex() != 0 }
