package mount

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// operand is the source or the target of a rename.
type operand struct {
	parent     *node
	name, path string
	// node is nil if the name is absent.
	node *node
}

// getInfo returns zero for an absent name. It requires the node's mutex.
func (o operand) getInfo() cowstore.FileInfo {
	if o.node == nil {
		return cowstore.FileInfo{}
	}
	return o.node.info
}

func (o operand) getVersion() cowstore.Version { return o.getInfo().Version }

// Rename implements fuse.RawFileSystem.
func (fs *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	source := operand{parent: fs.nodes.getNode(in.NodeId), name: oldName}
	target := operand{parent: fs.nodes.getNode(in.Newdir), name: newName}
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	lock := fs.pathLock.RLocker()
	if fs.nodes.getChild(source.parent, oldName).isDirectory() || fs.nodes.getChild(target.parent, newName).isDirectory() {
		lock = &fs.pathLock
	}
	lock.Lock()
	defer lock.Unlock()
	err := cmp.Or(fs.resolveOperand(&source), fs.resolveOperand(&target))
	defer fs.nodes.releaseNode(source.node, 1)
	defer fs.nodes.releaseNode(target.node, 1)
	if err == nil {
		err = fs.renameEntry(source, target, in.Flags)
	}
	return fs.convertError(err)
}

// resolveOperand sets the operand's path, and its node with a reference.
func (fs *fileSystem) resolveOperand(o *operand) (err error) {
	if getChildKind(o.parent, o.name) != kindEntry {
		return syscall.EROFS
	}
	o.path = fs.nodes.getChildPath(o.parent, o.name)
	if o.node, err = fs.lookUpChild(o.parent, o.name); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// renameEntry returns ESTALE, which makes the kernel repeat the call, if an operand has changed since its lookup.
func (fs *fileSystem) renameEntry(source, target operand, flags uint32) error {
	switch isExchange := flags&unix.RENAME_EXCHANGE != 0; {
	case source.node == nil || isExchange && target.node == nil:
		return syscall.ENOENT
	case isExchange:
		return fs.exchangeEntries(source, target)
	case target.node != nil && flags&unix.RENAME_NOREPLACE != 0:
		return syscall.EEXIST
	case target.node != nil:
		if err := fs.checkRemovable(target.node, source.node.isDirectory()); err != nil {
			return err
		}
	}
	isBackup, err := fs.checkBackup(source, target)
	if err != nil {
		return err
	}
	defer lockNodes(source.node, target.node)()
	if !fs.isAttached(source) || !fs.isAttached(target) {
		return syscall.ESTALE
	}
	if _, wasOverwritten := source.parent.overwrites.LoadAndDelete(source.getVersion()); wasOverwritten {
		return errTemporaryReplaced
	}
	if source.getVersion() == 0 && target.getInfo().Type != cowstore.TypeSymlink {
		err = fs.renameNewFile(source, target)
	} else {
		err = fs.renameCommittedEntry(source, target, isBackup)
	}
	if err != nil {
		return err
	}
	if target.node != nil {
		target.node.isUnlinked = true
	}
	source.node.provenance.startVersion = 0
	fs.nodes.moveNode(source.node, target.parent, target.name)
	return nil
}

func (fs *fileSystem) isAttached(o operand) bool {
	return fs.nodes.getChild(o.parent, o.name) == o.node
}

// renameNewFile changes no entry of the catalog: the file is still being written, and its commit will replace target.
// Until then the node stands for target's entry, which must therefore be absent or a regular file.
func (fs *fileSystem) renameNewFile(source, target operand) error {
	if isSaveConflict(source.node, target.node) {
		return fs.divertSave(source, target)
	}
	if n := source.node; target.node != nil {
		n.info.Version = target.getVersion()
		n.draft.attributeChanges = listAttributeChanges(target.node.info, n.info)
	}
	return nil
}

func (fs *fileSystem) renameCommittedEntry(source, target operand, isBackup bool) error {
	if err := fs.publishBeforeRename(source.node); err != nil {
		return err
	}
	if isSaveConflict(source.node, target.node) {
		return fs.divertSave(source, target)
	}
	moved, err := fs.commitOperations(func(transaction *cowstore.Transaction) error {
		from, onto := cowstore.SourceVersion(source.getVersion()), cowstore.IfVersion(target.getVersion())
		if isBackup {
			// The history of a removed file stays at its path, where the new file continues it.
			info := source.getInfo()
			options := append(listAttributeChanges(target.getInfo(), info), from, onto,
				cowstore.WithModifiedTime(info.ModifiedTime))
			return cmp.Or(transaction.Copy(source.path, target.path, options...),
				transaction.Remove(source.path, cowstore.IfVersion(info.Version)))
		}
		return transaction.Rename(source.path, target.path, from, onto)
	})
	if err != nil {
		return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
	}
	source.node.recordCommit(moved.Version)
	return nil
}

// publishBeforeRename commits n's draft, because the rename would otherwise publish older content under the new name.
func (fs *fileSystem) publishBeforeRename(n *node) error {
	if n.isInterrupted() {
		return errWriterKilled
	}
	return fs.publishDraft(n)
}

// exchangeEntries swaps two entries by three renames in one commit.
func (fs *fileSystem) exchangeEntries(first, second operand) error {
	defer lockNodes(first.node, second.node)()
	if err := cmp.Or(fs.publishBeforeRename(first.node), fs.publishBeforeRename(second.node)); err != nil {
		return err
	}
	temporaryPath := path.Join(path.Dir(first.path), rand.Text())
	_, err := fs.commitOperations(func(transaction *cowstore.Transaction) error {
		return cmp.Or(
			transaction.Rename(first.path, temporaryPath, cowstore.SourceVersion(first.getVersion())),
			transaction.Rename(second.path, first.path, cowstore.SourceVersion(second.getVersion())),
			transaction.Rename(temporaryPath, second.path))
	})
	if err != nil {
		return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
	}
	fs.nodes.moveNode(first.node, second.parent, second.name)
	fs.nodes.moveNode(second.node, first.parent, first.name)
	return nil
}
