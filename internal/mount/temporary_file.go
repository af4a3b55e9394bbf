package mount

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

// If two machines save through one temporary name, the second can overwrite the file before the first one's rename.
// The first one's work then goes to a conflict name, and its rename fails.

// maxTemporaryPinCount leaves most of the lease's pins to open files. Further versions depend on the retention.
const maxTemporaryPinCount = 256

var errTemporaryReplaced = fmt.Errorf("another machine has replaced the temporary file: %w", cowstore.ErrConflict)

// temporaryPin keeps the inode and the version of a temporary file until its rename, or for saveTimeout.
type temporaryPin struct {
	// reader is nil if the version is not pinned.
	reader *cowstore.Reader
	timer  *time.Timer
	free   func()
}

// pinTemporaryFile follows a commit of n. It requires n's mutex.
func (v *volume) pinTemporaryFile(n *kernelInode) {
	defer n.provenance.pin.release()
	_, name := v.inodes.getLocation(n)
	if n.provenance.pin = nil; !n.provenance.isTemporary() || !temporaryNamePattern.MatchString(name) {
		return
	}
	pin := &temporaryPin{}
	if fixedTemporaryPattern.MatchString(name) && v.pinBudget.TryAcquire(1) {
		var err error
		if pin.reader, err = v.client.OpenVersion(v.ctx, v.inodes.getFilePath(n), n.info.Version); err != nil {
			v.pinBudget.Release(1)
		}
	}
	v.inodes.addReference(n)
	pin.free = sync.OnceFunc(func() {
		if v.inodes.releaseInode(n, 1); pin.reader != nil {
			pin.reader.Close()
			v.pinBudget.Release(1)
		}
	})
	pin.timer, n.provenance.pin = time.AfterFunc(saveTimeout, pin.free), pin
}

// release is idempotent, and accepts nil.
func (p *temporaryPin) release() {
	if p != nil {
		p.timer.Stop()
		p.free()
	}
}

// divertOverwrittenSave examines an inode that another machine has outdated. If that has overwritten a temporary file,
// rather than moved or continued it, it copies the overwritten version to a conflict name.
func (r *resolver) divertOverwrittenSave(n *kernelInode) {
	parent, name := r.inodes.getLocation(n)
	targetName, version, origin := fixedTemporaryPattern.ReplaceAllString(name, ""), n.getInfo().Version, n.getProvenance()
	defer origin.pin.release()
	if targetName == name || origin.pin == nil || !origin.isTemporary() {
		return
	}
	// The other machine may already have moved the file, and with it the history, to the target.
	atName, _ := r.findNewestVersion(r.inodes.getChildName(parent, name))
	atTarget, _ := r.findNewestVersion(r.inodes.getChildName(parent, targetName))
	own := origin.pin.reader
	for _, entry := range []cowstore.FileInfo{atName, atTarget} {
		if own == nil && entry.Version != 0 {
			if own, _ = r.client.OpenVersion(r.ctx, entry.Path, version); own != nil {
				defer own.Close()
			}
		}
	}
	isIntact := func(entry cowstore.FileInfo) bool {
		return entry.Identity == n.identity.Load() && (entry.Version == version || r.isExtendedBy(own, entry))
	}
	if isIntact(atName) {
		return
	}
	isReplaced := atName.Version > version
	if isReplaced {
		parent.directory.overwrites.Store(atName.Version, nil)
	}
	moved, _ := r.client.Stat(r.ctx, cowstore.JoinInodePath(n.getInfo().Inode, ""))
	if isIntact(atTarget) || isIntact(moved) || !isReplaced && atTarget.Identity != n.identity.Load() {
		return
	}
	n.wasOverwritten.Store(true)
	copied, err := r.commitOperations(func(transaction *cowstore.Transaction) error {
		if own == nil {
			return os.ErrNotExist
		}
		conflictName := filename.FormatDiverted(targetName, string(save.LabelConflict))
		_, err := transaction.CloneReader(own, r.inodes.getChildPath(parent, conflictName),
			cowstore.WithOwnership(own.Info().Ownership))
		return err
	})
	if err != nil {
		r.logger.Error("no conflict copy was saved", "path", r.inodes.getPath(n), "version", version, "error", err)
		return
	}
	r.logDiversion(r.inodes.getPath(n), copied.Path, errTemporaryReplaced)
}

// isExtendedBy reports whether the version entry is known to begin with the content of older, which may be nil.
func (v *volume) isExtendedBy(older *cowstore.Reader, entry cowstore.FileInfo) bool {
	if older == nil {
		return false
	}
	newer, err := v.client.OpenVersion(v.ctx, entry.Path, entry.Version)
	if err != nil {
		return false
	}
	defer newer.Close()
	return isPrefixOf(older, newer)
}

// hasDisplacedFile reports whether another machine has committed the operand's name while this mount is still writing a
// new file there. The caller holds no mutex.
func (v *volume) hasDisplacedFile(o operand) bool {
	return slices.ContainsFunc(v.files.listHandles(), func(handle *fileHandle) bool {
		n := handle.inode
		if n == o.inode || n.identity.Load() != 0 {
			return false
		}
		if parent, name := v.inodes.getLocation(n); parent != o.parent || name != o.name {
			return false
		}
		n.mutex.RLock()
		defer n.mutex.RUnlock()
		return n.draft != nil && n.save.GetDiversion() == nil && !n.save.IsUnlinked() && !n.save.HasOnlyAppends()
	})
}
