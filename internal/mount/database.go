package mount

import (
	"bytes"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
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

// findDatabaseHolder returns the holder of SQLite's locks, by the process, on the database that n belongs to, or nil.
func (v *volume) findDatabaseHolder(n *kernelInode, processID int) *lockHolder {
	database := v.getDatabaseName(n)
	database.name = strings.TrimSuffix(database.name, rollbackJournalSuffix)
	for _, holder := range v.listRangeHolders(processID, database) {
		if held, _ := holder.ListRanges(); slices.ContainsFunc(held, isDatabaseLock) {
			return holder
		}
	}
	return nil
}

// canRollBack reports whether the handle is that of an SQLite connection with a journal file or a write-ahead log.
func (v *volume) canRollBack(handle *fileHandle) bool {
	holder := v.findDatabaseHolder(handle.inode, handle.GetOpener().ProcessID)
	if holder == nil {
		return false
	}
	database := v.inodes.getEntryName(holder.handle.inode)
	journals := []entryName{database.addSuffix(rollbackJournalSuffix), database.addSuffix(logSuffix)}
	return slices.ContainsFunc(v.files.listHandles(),
		func(h *fileHandle) bool {
			return h.IsWriter() && slices.Contains(journals, v.inodes.getEntryName(h.inode))
		})
}

// isDatabaseLock reports whether held is within the bytes that SQLite's file format reserves for locks.
func isDatabaseLock(held cowstore.LockInfo) bool {
	const lockBytesOffset, lockByteCount = 1 << 30, 512
	return held.Offset >= lockBytesOffset && getLockEnd(held.Range) <= lockBytesOffset+lockByteCount
}

// isDatabaseFile reports whether n is a file of a database that the process uses in WAL mode. It requires n's mutex.
func (v *volume) isDatabaseFile(n *kernelInode, processID int) bool {
	_, name := v.inodes.getLocation(n)
	return (n.locking.usesPOSIXLocks || strings.HasSuffix(name, logSuffix)) &&
		len(v.listRangeHolders(processID, v.getDatabaseName(n).addSuffix(sharedMemorySuffix))) > 0
}

// commitIndexedFiles precedes a commit of n. If that is NAME-shm, it commits the writes that n describes: while a dead
// mount's locks last, SQLite trusts that file. It returns only a transient error. It requires n's mutex.
func (p *publisher) commitIndexedFiles(n *kernelInode) error {
	parent, name := p.inodes.getLocation(n)
	databaseName, isIndex := strings.CutSuffix(name, sharedMemorySuffix)
	if !isIndex || !n.save.UsesWriteAheadLog() || n.save.GetDiversion() != nil {
		return nil
	}
	for _, name := range []string{databaseName + logSuffix, databaseName} {
		if file := p.inodes.getChild(parent, name); file != nil && file.save.UsesWriteAheadLog() {
			file.mutex.Lock()
			err := p.runEvent(file, file.save.CommitBeforeIndex())
			// That inode keeps any other error for its writers.
			if file.mutex.Unlock(); isTransient(err) {
				return errcode.Unavailable.Errorf("commit %q: %s", name, err.Error())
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
	for _, processID := range n.save.ListEditors() {
		holder := v.findDatabaseHolder(n, processID)
		if holder != nil && holder.hasPartialLock() && !slices.Contains(locks, holder.Lock) {
			locks = append(locks, holder.Lock)
		}
	}
	return locks
}

// publishRollbackJournal follows the commit of a database before holder releases an exclusive range of it.
func (h *lockHandler) publishRollbackJournal(holder *lockHolder) error {
	parent, name := h.inodes.getLocation(holder.handle.inode)
	journal := h.inodes.getChild(parent, name+rollbackJournalSuffix)
	if journal == nil || !holder.hasPartialLock() || h.mayBeKilled(holder) {
		return nil
	}
	defer h.lockBetweenAppends(journal)()
	return h.publisher.runEvent(journal, journal.save.EndTransaction(holder.describe()))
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
	holder := p.findDatabaseHolder(handle.inode, handle.GetOpener().ProcessID)
	if holder != nil && holder.hasPartialLock() {
		return (&lockHandler{p.volume, p}).publishWrites(holder, cowstore.Range{}, true)
	}
	return nil
}
