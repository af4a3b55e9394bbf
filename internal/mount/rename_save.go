package mount

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

// saveTimeout is how long after its last commit a new file counts as the temporary file of a save. A later rename is an
// ordinary move, which replaces any version of its target.
const saveTimeout = 10 * time.Minute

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

// isSaveConflict reports whether another machine has committed target, which may be nil, or renamed it to its name,
// since this mount began to save it by creating temporary. It requires the mutexes of both.
func (v *volume) isSaveConflict(temporary, target *kernelInode) bool {
	save := temporary.provenance
	if target == nil || target.fileType != cowstore.TypeFile || !save.isTemporary() ||
		!target.provenance.committedAt.IsZero() {
		return false
	}
	return target.info.Version > save.startVersion || v.wasRenamedDuringSave(save, target)
}

// divertSave moves a temporary file to a conflict name beside target, because an application deletes its temporary file
// after a failed rename. It returns the conflict. It requires the mutexes of both inodes.
func (h *renameHandler) divertSave(temporary, target operand) error {
	n := temporary.inode
	if err := h.publishBeforeRename(n); err != nil {
		return err
	}
	name := filename.FormatDiverted(target.name, string(save.LabelConflict))
	path := h.inodes.getChildPath(target.parent, name)
	moved, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
		return transaction.Rename(temporary.path, path, cowstore.SourceVersion(temporary.getVersion()))
	})
	if err != nil {
		return err
	}
	conflict := fmt.Errorf("%s committed version %d during this save: %w",
		target.inode.info.Author, target.getVersion(), cowstore.ErrConflict)
	n.save.RecordRenameConflict(name, conflict)
	h.recordRename(n)
	h.inodes.detachInode(n)
	h.logDiversion(h.inodes.getPath(target.inode), moved.Path, conflict)
	return conflict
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
		if sibling.wasOverwritten.Load() {
			return true, errTemporaryReplaced
		}
		if current != sibling {
			continue
		}
		defer lockInodes(sibling, source.inode)()
		if h.isSaveConflict(sibling, source.inode) {
			path := h.inodes.getChildPath(source.parent, name)
			err = h.divertSave(operand{parent: source.parent, name: name, path: path, inode: sibling}, source)
		}
		return true, err
	}
	// Vim and Emacs write the new file after this rename.
	return target.name == source.name+"~", nil
}

// addRename adds the operations of a rename to transaction. A backup leaves the history at the source's path, where the
// save continues it. A rename over a file does that, so it first copies the source to an absent target. It requires the
// mutexes of both inodes.
func addRename(transaction *cowstore.Transaction, source, target operand, isBackup bool) error {
	from, onto := cowstore.SourceVersion(source.getVersion()), cowstore.IfVersion(target.getVersion())
	if !isBackup || target.getInfo().Type == cowstore.TypeFile {
		return transaction.Rename(source.path, target.path, from, onto)
	}
	return cmp.Or(transaction.Copy(source.path, target.path, from, onto),
		transaction.Rename(source.path, target.path, from, cowstore.Force()))
}

// isTemporaryNameOf reports whether name is original with a marker that applications give to temporary files.
func isTemporaryNameOf(name, original string) bool {
	prefix, suffix, found := strings.Cut(name, original)
	return found && temporaryNamePattern.MatchString(prefix+suffix)
}
