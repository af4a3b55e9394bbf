package mount

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"syscall"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// lockName makes O_EXCL exclusive until the new file's first commit, by locking a hash of its directory and
// name. Committing an empty file instead would show it to other machines, and leave it behind if the writer dies.
// The result is nil if the cluster has no locks yet.
func (v *volume) lockName(parent *kernelInode, name string) (*cowstore.Lock, error) {
	directory := parent.identity.Load()
	hash := sha256.Sum256([]byte(cowstore.JoinInodePath(directory, name)))
	identity := nameIdentityBase + binary.BigEndian.Uint64(hash[:])%identityRangeSize
	lock := v.client.NewLock(cowstore.FileInfo{Inode: directory, Identity: identity},
		cowstore.LockOptions{Kind: cowstore.LockKindName})
	_, err := v.tryLock(v.ctx, lock, cowstore.LockKindName, cowstore.LockExclusive, cowstore.Range{})
	if errors.Is(err, errcode.UnsupportedVersion) {
		return nil, nil
	}
	if err != nil {
		return nil, replaceError(err, cowstore.ErrLocked, syscall.EEXIST)
	}
	// The previous holder may have committed since the kernel's lookup.
	if _, err = v.client.Stat(v.ctx, v.inodes.getChildPath(parent, name)); errors.Is(err, os.ErrNotExist) {
		return lock, nil
	}
	return nil, cmp.Or(err, lock.Close(), error(syscall.EEXIST))
}

// releaseName requires the mutex. The client repeats a release that fails.
func (n *kernelInode) releaseName() {
	if n.nameLock != nil {
		go n.nameLock.Close()
		n.nameLock = nil
	}
}
