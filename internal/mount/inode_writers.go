package mount

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const writerPollInterval = time.Minute

// An open shares the uncommitted writes of the inode that is attached at its name. The functions of this file keep an
// inode with writers attached through those changes by other machines that are no conflict.

// attachMovedWriters attaches the inode with writers of a file that another machine has moved to name, and reports
// whether there is one.
func (r *resolver) attachMovedWriters(entry cowstore.FileInfo, parent *kernelInode, name string) bool {
	return slices.ContainsFunc(r.inodes.listFileInodes(entry.Identity), func(n *kernelInode) bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.save.HasWriters() && n.save.GetDiversion() == nil && n.save.GetFailure() == nil &&
			(n.matchesEntry(entry) || r.publisher.followWriters(n, entry)) && r.inodes.attachInode(n, parent, name)
	})
}

// attachInode moves n to name, unless name has an inode or n has been released.
func (t *inodeTable) attachInode(n, parent *kernelInode, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if parent.link.children[name] != nil || n.link.referenceCount == 0 {
		return false
	}
	removeLink(n)
	addLink(n, parent, name)
	return true
}

// followWriters moves n to entry if that is a newer version of its file, with which its writers have no conflict. It
// reports whether it did. It requires n's mutex.
func (p *publisher) followWriters(n *kernelInode, entry cowstore.FileInfo) bool {
	if p.followAppends(n, entry) {
		return true
	}
	// Another machine's touch does not conflict with the creation of the file.
	isTouched := n.info.Version == 0 && entry.Type == cowstore.TypeFile && entry.Size == 0
	isSameFile := entry.Identity == n.identity.Load() || isTouched
	if entry.Version <= n.info.Version || !isSameFile || !n.save.HasWriters() || n.save.IsInterrupted() ||
		n.draft != nil && n.draft.isUnresolved || n.save.KeepsVersion() {
		return false
	}
	mayMerge := entry.Inode != n.info.Inode || p.locks.hasPartialLock(n)
	return mayMerge && p.rebaseAfterConflict(p.ctx, n, p.inodes.getFilePath(n), cowstore.ErrConflict) == nil
}

// pollWriters calls followMovedWriters until ctx ends.
func (p *publisher) pollWriters(ctx context.Context) {
	for sched.Sleep(ctx, sched.System, writerPollInterval) == nil {
		p.followMovedWriters(ctx)
	}
}

// followMovedWriters finds the files with idle writers that were renamed over other files. The catalog knows where such
// a file is only until the retention ends.
func (p *publisher) followMovedWriters(ctx context.Context) {
	for _, handle := range p.files.listHandles() {
		n := handle.inode
		if !handle.IsWriter() || n.identity.Load() == 0 {
			continue
		}
		inode := n.getInfo().Inode
		if entry, err := p.client.Stat(ctx, cowstore.JoinInodePath(inode, "")); err == nil && entry.Inode != inode {
			n.mutex.Lock()
			if n.save.GetDiversion() == nil && n.save.GetFailure() == nil && !n.save.IsUnlinked() {
				p.followWriters(n, entry)
			}
			n.mutex.Unlock()
		}
	}
}

// hasOnlyMoved reports whether newest has the content of base, which may be nil, and results from a rename over another
// file. It returns only a transient error.
func hasOnlyMoved(base, newest *cowstore.Reader) (bool, error) {
	if base == nil || newest.Info().Inode == base.Info().Inode || base.Size() != newest.Size() {
		return false, nil
	}
	differences, err := base.Diff(newest)
	if isTransient(err) {
		return false, err
	}
	return err == nil && len(differences) == 0, nil
}

// hasDraftOnOtherInode reports whether another inode of n's file has uncommitted writes. The caller holds no mutex.
func (v *volume) hasDraftOnOtherInode(n *kernelInode) bool {
	return slices.ContainsFunc(v.inodes.listFileInodes(n.identity.Load()), func(other *kernelInode) bool {
		other.mutex.RLock()
		defer other.mutex.RUnlock()
		return other != n && other.draft != nil
	})
}

// propagateUnlink marks the other inodes of n's file as unlinked, if n is. It accepts nil. The caller holds no mutex.
func (v *volume) propagateUnlink(n *kernelInode) {
	if n == nil {
		return
	}
	for _, other := range v.inodes.listFileInodes(n.identity.Load()) {
		unlock := lockInodes(n, other)
		// A newer version is that of a file which another machine has put at n's name since.
		if n.save.IsUnlinked() && other.save.GetDiversion() == nil && other.kind == kindEntry &&
			other.info.Version <= n.info.Version {
			v.inodes.markUnlinked(other)
		}
		unlock()
	}
}
