package mount

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
)

// maxFileRecordCount bounds the memory of the fileRecords.
const maxFileRecordCount = 1 << 18

// provenance is what this mount knows about the origin of a file's version.
type provenance struct {
	// committedAt is when this mount committed the current version. It is zero for a version from elsewhere.
	committedAt time.Time
	openedAt    time.Time
	// startVersion is the cluster's latest version when this mount created the file, until the file is renamed.
	startVersion cowstore.Version
	// startTime is the catalog's time at the creation. firstInodeID is the ID of the inode that was created.
	startTime    time.Time
	firstInodeID uint64
	// startRevision is the index in the catalog's log at the creation.
	startRevision uint64
	// This mount's last changes of attributes took ChangedTime from priorChangedTime to attributesChangedTime.
	priorChangedTime, attributesChangedTime time.Time
	// overwritesTarget means that a new file is written to the one that it was renamed over, because the user may
	// create no other name in that directory.
	overwritesTarget bool
	// writtenAt was st_ctime before the commit. It stays that while the entry's ChangedTime is commitChangedTime.
	writtenAt, commitChangedTime time.Time
	// pin is nil unless the version is that of a temporary file.
	pin *temporaryPin
	// failedSave is nil unless writes to the file have not reached it.
	failedSave *failedSave
}

// failedSave keeps an error for later calls, because many programs never see the result of their last close.
type failedSave struct {
	cause    error
	failedAt time.Time
	// version is the one that stayed current.
	version     cowstore.Version
	wasReported atomic.Bool
}

// fileRecord holds what outlasts the inodes of a file that this mount has changed.
type fileRecord struct {
	inodeNumber uint64
	version     cowstore.Version
	provenance  provenance
}

// saveRecord requires n's mutex.
func (t *inodeTable) saveRecord(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if identity := n.identity.Load(); identity != 0 && n.fileType == cowstore.TypeFile {
		t.records.Add(identity, fileRecord{n.inodeNumber, n.info.Version, n.provenance})
	}
}

// getChangedTime returns st_ctime, which a commit does not change. It requires the mutex.
func (n *kernelInode) getChangedTime() time.Time {
	if p := n.provenance; !p.writtenAt.IsZero() && p.commitChangedTime.Equal(n.info.ChangedTime) {
		return p.writtenAt
	}
	return cmp.Or(n.directory.entriesChangedAt, n.info.ChangedTime, n.info.ModifiedTime)
}

// getPriorChangedTime returns ChangedTime as it was before this mount's changes of attributes. It requires the mutex.
func (n *kernelInode) getPriorChangedTime() time.Time {
	if n.info.ChangedTime.Equal(n.provenance.attributesChangedTime) {
		return n.provenance.priorChangedTime
	}
	return n.info.ChangedTime
}

// recordSave notes that n's draft has become entry, the current version of its file. It requires n's mutex.
func (v *volume) recordSave(n *kernelInode, entry cowstore.FileInfo) {
	p := &n.provenance
	p.writtenAt, p.commitChangedTime = n.getChangedTime(), entry.ChangedTime
	if n.draft.changes.isTruncated() {
		p.failedSave = nil
	}
	n.recordCommit(entry)
	v.inodes.registerIdentity(n, entry.Identity)
	v.pinTemporaryFile(n)
	v.inodes.saveRecord(n)
}

// recordRename notes that n is no temporary file any more. It requires n's mutex.
func (v *volume) recordRename(n *kernelInode) {
	n.provenance.pin.release()
	n.provenance.startVersion, n.provenance.pin = 0, nil
	v.inodes.saveRecord(n)
}

// recordFailedSave notes that n's draft will not be committed. A killed writer's exit status tells that already, and
// after a conflict n's version is not current. It requires n's mutex.
func (v *volume) recordFailedSave(n *kernelInode, cause error) {
	if errors.Is(cause, save.ErrWriterKilled) || errors.Is(cause, cowstore.ErrConflict) {
		return
	}
	n.provenance.failedSave = &failedSave{cause: cause, failedAt: time.Now(), version: n.info.Version}
	v.inodes.saveRecord(n)
}

// takeSaveError returns, once, the error of a save through an earlier inode of the file. It requires the mutex.
func (n *kernelInode) takeSaveError() error {
	if s := n.provenance.failedSave; s != nil && s.version == n.info.Version && !s.wasReported.Swap(true) {
		return s.cause
	}
	return nil
}

// checkComplete fails for a temporary file that lacks the writes of a recent save.
func (p provenance) checkComplete() error {
	if s := p.failedSave; s != nil && p.startVersion != 0 && time.Since(s.failedAt) < saveTimeout {
		return s.cause
	}
	return nil
}
