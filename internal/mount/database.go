package mount

import (
	"slices"
	"strings"
)

// SQLite in WAL mode keeps one state in the files NAME, NAME-wal and NAME-shm, and recovers it after any kill. To
// withhold the writes to one of them would corrupt it.
const logSuffix, sharedMemorySuffix = "-wal", "-shm"

// rollbackJournalSuffix ends the name of a rollback journal, which must stay readable after a refused write.
const rollbackJournalSuffix = "-journal"

func (v *volume) getDatabasePath(n *kernelInode) string {
	return strings.TrimSuffix(strings.TrimSuffix(v.inodes.getPath(n), logSuffix), sharedMemorySuffix)
}

func (v *volume) hasRangeLock(processID int, filePath string) bool {
	return slices.ContainsFunc(v.locks.listRangeLockedInodes(processID),
		func(locked *kernelInode) bool { return v.inodes.getPath(locked) == filePath })
}

// editsDatabase reports whether the handle's opener has range locks on the database that its file belongs to, and has
// not replaced the content by O_TRUNC. It requires the inode's mutex.
func (v *volume) editsDatabase(handle *fileHandle) bool {
	d, databasePath := handle.inode.draft, strings.TrimSuffix(v.getDatabasePath(handle.inode), rollbackJournalSuffix)
	return (d == nil || !d.changes.isTruncatedAtOpen) &&
		v.hasRangeLock(handle.opener.processID, databasePath)
}

// detectWriteAheadLog precedes the first change of a draft through the handle. It requires the inode's mutex.
func (v *volume) detectWriteAheadLog(handle *fileHandle) {
	n := handle.inode
	_, name := v.inodes.getLocation(n)
	handle.usesWriteAheadLog = (n.usesPOSIXLocks || strings.HasSuffix(name, logSuffix)) &&
		v.hasRangeLock(handle.opener.processID, v.getDatabasePath(n)+sharedMemorySuffix)
}
