package mount

import (
	"bytes"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore"
)

// SQLite in WAL mode keeps one state in the files NAME, NAME-wal and NAME-shm, and recovers it after any kill. To
// withhold the writes to one of them would corrupt it.
const logSuffix, sharedMemorySuffix = "-wal", "-shm"

// rollbackJournalSuffix ends the name of a rollback journal, which must stay readable after a refused write.
const rollbackJournalSuffix = "-journal"

func (v *volume) getDatabaseName(n *kernelInode) entryName {
	entry := v.inodes.getEntryName(n)
	return entryName{entry.directory, trimDatabaseSuffix(entry.name)}
}

func (e entryName) addSuffix(suffix string) entryName { return entryName{e.directory, e.name + suffix} }

func trimDatabaseSuffix(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, logSuffix), sharedMemorySuffix)
}

// listRangeHolders returns the process's holders of a part of file.
func (v *volume) listRangeHolders(processID int, file entryName) []*lockHolder {
	return slices.DeleteFunc(v.locks.listPartialHolders(processID),
		func(holder *lockHolder) bool { return v.inodes.getEntryName(holder.handle.inode) != file })
}

// findDatabaseHolder returns the holder of SQLite's locks, by the handle's opener, on the database that the handle's
// file belongs to, or nil.
func (v *volume) findDatabaseHolder(handle *fileHandle) *lockHolder {
	database := v.getDatabaseName(handle.inode)
	database.name = strings.TrimSuffix(database.name, rollbackJournalSuffix)
	for _, holder := range v.listRangeHolders(handle.opener.processID, database) {
		if held, _ := holder.ListRanges(); slices.ContainsFunc(held, isDatabaseLock) {
			return holder
		}
	}
	return nil
}

// canRollBack reports whether the handle is that of an SQLite connection with a journal file or a write-ahead log.
func (v *volume) canRollBack(handle *fileHandle) bool {
	holder := v.findDatabaseHolder(handle)
	if holder == nil {
		return false
	}
	database := v.inodes.getEntryName(holder.handle.inode)
	journals := []entryName{database.addSuffix(rollbackJournalSuffix), database.addSuffix(logSuffix)}
	return slices.ContainsFunc(v.files.listHandles(),
		func(h *fileHandle) bool {
			return h.isWriter && slices.Contains(journals, v.inodes.getEntryName(h.inode))
		})
}

// isDatabaseLock reports whether held is within the bytes that SQLite's file format reserves for locks.
func isDatabaseLock(held cowstore.LockInfo) bool {
	const lockBytesOffset, lockByteCount = 1 << 30, 512
	return held.Offset >= lockBytesOffset && getLockEnd(held.Range) <= lockBytesOffset+lockByteCount
}

// detectWriteAheadLog precedes the first change of a draft through the handle. It requires the inode's mutex.
func (v *volume) detectWriteAheadLog(handle *fileHandle) {
	n := handle.inode
	_, name := v.inodes.getLocation(n)
	handle.usesWriteAheadLog = (n.usesPOSIXLocks || strings.HasSuffix(name, logSuffix)) &&
		len(v.listRangeHolders(handle.opener.processID, v.getDatabaseName(n).addSuffix(sharedMemorySuffix))) > 0
	if handle.usesWriteAheadLog || !n.draft.changes.hasEdits {
		n.usesWriteAheadLog.Store(handle.usesWriteAheadLog)
	}
}

// commitIndexedFiles precedes a commit of n. If that is NAME-shm, it commits the writes that n describes: while a dead
// mount's locks last, SQLite trusts that file. It returns only a transient error. It requires n's mutex.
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

// listJournalLocks returns, if n is NAME-journal, the exclusive locks on NAME of the connections that have edited n's
// draft. A journal that is committed after their lapse would roll back later transactions. It requires n's mutex.
func (v *volume) listJournalLocks(n *kernelInode) (locks []*cowstore.Lock) {
	if _, name := v.inodes.getLocation(n); !strings.HasSuffix(name, rollbackJournalSuffix) {
		return nil
	}
	for _, handle := range n.draft.changes.editors {
		holder := v.findDatabaseHolder(handle)
		if holder != nil && holder.hasPartialLock() && !slices.Contains(locks, holder.Lock) {
			locks = append(locks, holder.Lock)
		}
	}
	return locks
}

// publishRollbackJournal follows the commit of a database before holder releases an exclusive range of it. SQLite may
// end a transaction by an unsynced change of its open journal, without which the next holder would roll it back.
func (h *lockHandler) publishRollbackJournal(holder *lockHolder) error {
	parent, name := h.inodes.getLocation(holder.handle.inode)
	journal := h.inodes.getChild(parent, name+rollbackJournalSuffix)
	if journal == nil || !holder.hasPartialLock() || holder.mayBeKilled() {
		return nil
	}
	defer journal.lockBetweenAppends()()
	if journal.isInterrupted() || !slices.ContainsFunc(journal.listDirtyHandles(), holder.ownsHandle) {
		return nil
	}
	return h.publisher.publishDraft(journal)
}

// rollbackJournalHeaderSize is how many bytes SQLite zeroes to invalidate a journal that it keeps.
const rollbackJournalHeaderSize = 28

func isJournalInvalidation(data []byte, offset uint64) bool {
	return offset == 0 && bytes.Equal(data, make([]byte, rollbackJournalHeaderSize))
}

// publishTransaction follows a change by which SQLite would end a transaction, if the handle's file is its journal. It
// commits as the release of the database's lock would, which locking_mode=EXCLUSIVE omits. The caller holds no mutex.
func (p *publisher) publishTransaction(handle *fileHandle) error {
	if _, name := p.inodes.getLocation(handle.inode); !strings.HasSuffix(name, rollbackJournalSuffix) {
		return nil
	}
	if holder := p.findDatabaseHolder(handle); holder != nil && holder.hasPartialLock() {
		return (&lockHandler{p.volume, p}).publishWrites(holder, cowstore.Range{}, p.publishDraft)
	}
	return nil
}
