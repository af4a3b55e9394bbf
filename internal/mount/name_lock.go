package mount

import (
	"syscall"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// A new file is only on this mount until its first commit: an empty one would mislead other machines, and stay if the
// writer dies. Meanwhile a lock on its name makes their O_EXCL, mkdir, symlink, rename and rmdir respect it.

// getNameLockMode returns the mode for a call that does or does not require the name to be absent.
func getNameLockMode(requiresAbsence bool) cowstore.LockMode {
	if requiresAbsence {
		return cowstore.LockExclusive
	}
	return cowstore.LockShared
}

// claimName learns what a new file needs to know of its name, and locks that.
func (v *volume) claimName(created, parent *kernelInode, name string, mode cowstore.LockMode) error {
	if err := v.moveNameLock(created, parent, name, mode); err != nil {
		return err
	}
	lock := created.nameLock
	created.provenance.startVersion, created.info.WriteAccess = lock.LatestVersion, lock.Entry.WriteAccess
	created.provenance.startTime, created.provenance.startRevision = lock.GrantedTime, lock.Revision
	return nil
}

// moveNameLock locks name for n, and releases its previous name. It requires n's mutex.
func (v *volume) moveNameLock(n, parent *kernelInode, name string, mode cowstore.LockMode) error {
	var lock *cowstore.NameLock
	err := v.retryWhileClosing(v.ctx, cowstore.LockKindName, func() (err error) {
		lock, err = v.client.TryLockName(v.ctx, parent.identity.Load(), name, mode)
		return err
	})
	// Another machine may have committed the name since the kernel's lookup.
	switch {
	case err != nil:
		return replaceError(err, cowstore.ErrLocked, syscall.EEXIST)
	case lock.Entry.Version != 0 && mode == cowstore.LockExclusive:
		err = syscall.EEXIST
	case lock.Entry.Type == cowstore.TypeDirectory:
		err = syscall.EISDIR
	case lock.Entry.WriteAccess.RefusesNewEntry:
		err = errcode.QuotaExceeded.Errorf("a quota or user_metadata_limit admits no new entry at %q", lock.Entry.Path)
	default:
		n.releaseName()
		n.nameLock = lock
		return nil
	}
	go lock.Close()
	return err
}

// hasExclusiveName requires the mutex.
func (n *kernelInode) hasExclusiveName() bool {
	return n.nameLock != nil && n.nameLock.Mode == cowstore.LockExclusive
}

// releaseName requires the mutex. The client repeats a release that fails.
func (n *kernelInode) releaseName() {
	if n.nameLock != nil {
		go n.nameLock.Close()
		n.nameLock = nil
	}
}

// requireNoNewFiles keeps transaction from removing n, if that is a directory with a new file of another mount.
func requireNoNewFiles(transaction *cowstore.Transaction, n *kernelInode) error {
	if !n.isDirectory() {
		return nil
	}
	return transaction.RequireUnlockedName(n.identity.Load(), "")
}
