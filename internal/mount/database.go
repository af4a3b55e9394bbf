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
	if handle.usesWriteAheadLog || !n.draft.changes.hasEdits {
		n.usesWriteAheadLog.Store(handle.usesWriteAheadLog)
	}
}

// commitIndexedFiles precedes a commit of n. If that is NAME-shm, it commits the writes that n describes: while a dead
// mount's locks last, SQLite trusts that file. It returns only a transient error. It requires pathLock and n's mutex.
func (p *publisher) commitIndexedFiles(n *kernelInode) (err error) {
	parent, name := p.inodes.getLocation(n)
	databaseName, isIndex := strings.CutSuffix(name, sharedMemorySuffix)
	if !isIndex || !n.usesWriteAheadLog.Load() || n.diversion != nil {
		return nil
	}
	for _, name := range []string{databaseName + logSuffix, databaseName} {
		if file := p.inodes.getChild(parent, name); file != nil && file.usesWriteAheadLog.Load() {
			file.mutex.Lock()
			if !file.isInterrupted() {
				err = p.commitDraft(file)
			}
			// That inode keeps any other error for its writers.
			if file.mutex.Unlock(); isTransient(err) {
				return err
			}
		}
	}
	return nil
}

// publishRollbackJournal follows the commit of a database before holder releases an exclusive range of it. SQLite may
// end a transaction by an unsynced change of its open journal, without which the next holder would roll it back.
func (h *lockHandler) publishRollbackJournal(holder *lockHolder) error {
	parent, name := h.inodes.getLocation(holder.handle.inode)
	journal := h.inodes.getChild(parent, name+rollbackJournalSuffix)
	if journal == nil || !holder.hasPartialLock() || holder.mayBeKilled() {
		return nil
	}
	defer h.lockBetweenAppends(journal)()
	if journal.isInterrupted() || !slices.ContainsFunc(journal.listDirtyHandles(), holder.ownsHandle) {
		return nil
	}
	return h.publisher.publishDraft(journal)
}
