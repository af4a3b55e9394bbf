package mount

import (
	"fmt"
	"strings"
)

// Once one file of a database in WAL mode has failed, NAME-shm describes writes that the others lack. The database then
// stays as after a crash until its connections have closed, and the next one rebuilds NAME-shm.

// recordFailedDatabaseFile precedes the failure of n. It requires n's mutex.
func (v *volume) recordFailedDatabaseFile(n *kernelInode) {
	if n.save.UsesWriteAheadLog() && !n.save.IsUnlinked() {
		v.failedDatabaseFiles.Store(n, nil)
	}
}

// checkDatabaseLog precedes the open, change or removal of the entry name in parent. It fails if that is NAME-wal, and
// a connection still has a failed file of its database. The caller holds no inode's mutex.
func (v *volume) checkDatabaseLog(parent *kernelInode, name string) error {
	databaseName, isLog := strings.CutSuffix(name, logSuffix)
	if !isLog {
		return nil
	}
	for key := range v.failedDatabaseFiles.Range {
		failed, _ := key.(*kernelInode)
		failedParent, failedName := v.inodes.getLocation(failed)
		if failedParent != parent || trimDatabaseSuffix(failedName) != databaseName {
			continue
		}
		failed.mutex.RLock()
		cause, isOpen := failed.save.GetFailure(), failed.save.HasOpenWriter()
		if failed.mutex.RUnlock(); cause != nil && isOpen {
			return fmt.Errorf("close every connection to %q, because writes to %q have failed: %w",
				databaseName, failedName, cause)
		}
	}
	return nil
}

// copySharedMemory returns the content of n's draft if that is NAME-shm, or nil. It requires n's mutex.
func (v *volume) copySharedMemory(n *kernelInode) []byte {
	// That is the index of a log of 2 GiB.
	const maxSize = 4 << 20
	if _, name := v.inodes.getLocation(n); strings.HasSuffix(name, sharedMemorySuffix) && n.save.UsesWriteAheadLog() &&
		n.draft.size <= maxSize {
		if content, err := readPadded(n.draft, 0, int(n.draft.size)); err == nil {
			return content
		}
	}
	return nil
}

// getFailedSharedMemory returns the bytes from offset on that serve the mappings of a failed NAME-shm, in which an
// error would raise SIGBUS, or nil. It requires the mutex, at least for reading.
func (n *kernelInode) getFailedSharedMemory(offset int64) []byte {
	if n.save.GetFailure() == nil || offset >= int64(len(n.failedSharedMemory)) {
		return nil
	}
	return n.failedSharedMemory[offset:]
}
