package mount

import (
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore"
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
	hasChangedTimes, requestTime := v.inodes.supportsInodePaths(), time.Now()
	if err := v.moveNameLock(created, parent, name, mode); err != nil {
		return err
	}
	lock := created.nameLock
	created.provenance.startVersion, created.info.WriteAccess = lock.LatestVersion, lock.Entry.WriteAccess
	created.provenance.startTime, created.provenance.startRevision = lock.GrantedTime, lock.Revision
	if lock.GrantedTime.IsZero() && hasChangedTimes {
		// A leader of v0.2.0 does not report its time.
		created.provenance.startTime = requestTime
	}
	return nil
}

// tryLockName is TryLockName in parent, which below feature level 2 is whichever directory has its path.
func (v *volume) tryLockName(parent *kernelInode, name string, mode cowstore.LockMode) (*cowstore.NameLock, error) {
	if v.inodes.supportsInodePaths() {
		return v.client.TryLockName(v.ctx, parent.identity.Load(), name, mode)
	}
	directory, latestVersion, err := v.client.StatWithLatestVersion(v.ctx, v.inodes.getCatalogPath(parent))
	if err != nil {
		return nil, err
	}
	lock, err := v.client.TryLockName(v.ctx, directory.Inode, name, mode)
	if err == nil && lock.LatestVersion == 0 {
		lock.LatestVersion, lock.Entry.WriteAccess = latestVersion, directory.WriteAccess
	}
	return lock, err
}

// moveNameLock locks name for n, and releases its previous name. It requires n's mutex.
func (v *volume) moveNameLock(n, parent *kernelInode, name string, mode cowstore.LockMode) error {
	var lock *cowstore.NameLock
	err := v.retryWhileClosing(v.ctx, cowstore.LockKindName, func() (err error) {
		lock, err = v.tryLockName(parent, name, mode)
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
