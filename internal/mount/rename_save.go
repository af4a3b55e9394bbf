package mount

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

// saveTimeout is how long after its last commit a new file counts as the temporary file of a save. A later rename is an
// ordinary move, which replaces any version of its target.
const saveTimeout = 10 * time.Minute

var errTemporaryReplaced = fmt.Errorf("another machine has replaced the temporary file: %w", cowstore.ErrConflict)

var (
	// fixedTemporaryPattern matches the temporary names that are the same on every machine.
	fixedTemporaryPattern = regexp.MustCompile(`(?i)(\.(tmp|temp|new|part)|@)$`)
	// temporaryNamePattern matches the markers that applications give to the temporary file of a save.
	temporaryNamePattern = regexp.MustCompile(fixedTemporaryPattern.String() + `|tmp`)
)

// isTemporary reports whether the file may be the temporary file of a save in progress.
func (p provenance) isTemporary() bool {
	return p.startVersion != 0 && (p.committedAt.IsZero() || time.Since(p.committedAt) < saveTimeout)
}

// isSaveConflict reports whether another machine has committed target, which may be nil, since this mount began to save
// it by creating temporary. It requires the mutexes of both.
func isSaveConflict(temporary, target *kernelInode) bool {
	return target != nil && target.fileType == cowstore.TypeFile && temporary.provenance.isTemporary() &&
		target.info.Version > temporary.provenance.startVersion && target.provenance.committedAt.IsZero()
}

// divertSave moves a temporary file to a conflict name beside target, because an application deletes its temporary file
// after a failed rename. It returns the conflict. It requires pathLock and the mutexes of both inodes.
func (h *renameHandler) divertSave(temporary, target operand) error {
	n := temporary.inode
	if err := h.publishBeforeRename(n); err != nil {
		return err
	}
	name := filename.FormatDiverted(target.name, conflictLabel)
	path := h.inodes.getChildPath(target.parent, name)
	moved, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
		return transaction.Rename(temporary.path, path, cowstore.SourceVersion(temporary.getVersion()))
	})
	if err != nil {
		return err
	}
	conflict := fmt.Errorf("%s committed version %d during this save: %w",
		target.inode.info.Author, target.getVersion(), cowstore.ErrConflict)
	n.diversion = &diversion{name: name, cause: conflict}
	h.inodes.detachInode(n)
	h.logDiversion(h.inodes.getPath(target.inode), moved.Path, conflict)
	return conflict
}

// divertOverwrittenSave examines an inode that another machine has outdated. If two machines save through one temporary
// name, the second can overwrite the file between the first one's close and its rename. The overwritten version is then
// copied to a conflict name, and the rename fails.
func (r *resolver) divertOverwrittenSave(n *kernelInode) {
	parent, name := r.inodes.getLocation(n)
	targetName, version := fixedTemporaryPattern.ReplaceAllString(name, ""), n.getInfo().Version
	if targetName == name || version == 0 || !n.getProvenance().isTemporary() {
		return
	}
	// The other machine may already have moved the file, and with it the history, to the target.
	for _, sourceName := range []string{name, targetName} {
		source := r.inodes.getChildPath(parent, sourceName)
		newest, err := r.findNewestVersion(source)
		if err != nil || newest.Version == version {
			continue
		}
		if sourceName == name {
			parent.overwrites.Store(newest.Version, nil)
		}
		conflictPath := r.inodes.getChildPath(parent, filename.FormatDiverted(targetName, conflictLabel))
		copied, err := r.commitOperations(func(transaction *cowstore.Transaction) error {
			return transaction.Copy(source, conflictPath, cowstore.SourceVersion(version))
		})
		if err == nil {
			r.logDiversion(newest.Path, copied.Path, errTemporaryReplaced)
		} else if !errors.Is(err, os.ErrNotExist) {
			r.logger.Error("no conflict copy was saved", "path", source, "version", version, "error", err)
		}
	}
}

// checkBackup recognizes the middle step of a save that keeps a backup, as Blender's does: write scene.blend@, rename
// scene.blend to scene.blend1, rename scene.blend@ to scene.blend. The last step finds no target, so a conflict must be
// detected here.
func (h *renameHandler) checkBackup(source, target operand) (isBackup bool, err error) {
	if source.inode.fileType != cowstore.TypeFile || source.parent != target.parent ||
		!strings.HasPrefix(target.name, source.name) {
		return false, nil
	}
	for name, sibling := range h.inodes.listChildren(source.parent) {
		if name == target.name || !isTemporaryNameOf(name, source.name) || !sibling.getProvenance().isTemporary() {
			continue
		}
		current, _ := h.resolver.lookUpChild(source.parent, name)
		h.inodes.releaseInode(current, 1)
		if current != sibling {
			return true, errTemporaryReplaced
		}
		defer lockInodes(sibling, source.inode)()
		if isSaveConflict(sibling, source.inode) {
			path := h.inodes.getChildPath(source.parent, name)
			err = h.divertSave(operand{parent: source.parent, name: name, path: path, inode: sibling}, source)
		}
		return true, err
	}
	return false, nil
}

// isTemporaryNameOf reports whether name is original with a marker that applications give to temporary files.
func isTemporaryNameOf(name, original string) bool {
	prefix, suffix, found := strings.Cut(name, original)
	return found && temporaryNamePattern.MatchString(prefix+suffix)
}
