package mount

import (
	"errors"
	"os"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// wasRenamedDuringSave reports whether target may have got its name since the creation of the file with save. The entry
// and the directorySnapshot decide only if the replica's record does not. It requires target's mutex.
func (v *volume) wasRenamedDuringSave(save provenance, target *kernelInode) bool {
	// An inode from before the save has had its name throughout.
	if target.id <= save.firstInodeID || target.identity.Load() == 0 {
		isListed, isCovered := v.searchSnapshot(save, target)
		return isCovered && !isListed
	}
	// A rename to an absent name changes only ChangedTime, which feature level 1 lacks.
	changedTime, hasStartTime := target.getPriorChangedTime(), !save.startTime.IsZero()
	if hasStartTime && (!changedTime.After(save.startTime) || changedTime.Equal(target.info.CommitTime)) {
		return false
	}
	if save.startRevision != 0 {
		last, err := v.client.FindLastRename(v.ctx, v.inodes.getFilePath(target))
		if isTransient(err) || last.Revision > save.startRevision {
			return true
		}
		if last.CompleteAfter <= save.startRevision {
			return false
		}
	}
	// An undecidable order counts as a conflict, which keeps both saves.
	isListed, _ := v.searchSnapshot(save, target)
	return hasStartTime || !isListed
}

// wasReplacedAtLevel1 reports whether a replica knows that another file has been renamed over n's, whose identity it
// then has below feature level 2. It returns only a transient error. It requires n's mutex.
func (v *volume) wasReplacedAtLevel1(n *kernelInode) (bool, error) {
	last, err := v.client.FindLastRename(v.fileCtx, v.inodes.getFilePath(n))
	if isTransient(err) {
		return false, err
	}
	return last.Version > n.info.Version, nil
}

// findMovedFile follows a commit of n at filePath that has failed with err. If n's file was renamed over another one,
// and the retention has ended, it returns that file's path and the conflict of a commit there. It requires n's mutex.
func (v *volume) findMovedFile(n *kernelInode, filePath string, err error) (string, error) {
	if !errors.Is(err, cowstore.ErrStale) || n.reader == nil || n.identity.Load() == 0 {
		return filePath, err
	}
	moved, statError := v.client.StatMovedFile(v.fileCtx, n.reader)
	switch {
	case isTransient(statError):
		return filePath, statError
	case statError != nil || moved.Inode == n.info.Inode:
		return filePath, err
	}
	return cowstore.JoinInodePath(moved.Inode, ""), errcode.Conflict.Errorf("the file is now %q", moved.Path)
}

// commitAtCurrentPath commits n's draft at filePath, or where findUnchangedFile finds the file.
func (v *volume) commitAtCurrentPath(n *kernelInode, filePath string) (*cowstore.Reader, error) {
	reader, err := n.draft.commit(filePath)
	if currentPath := v.findUnchangedFile(n, filePath, err); currentPath != filePath {
		return n.draft.commit(currentPath)
	}
	return reader, err
}

// findUnchangedFile follows a commit at filePath with the result err. Below feature level 2, where a commit cannot name
// an inode, it returns the path to which another machine has moved n's version. Otherwise it returns filePath. It
// requires n's mutex.
func (v *volume) findUnchangedFile(n *kernelInode, filePath string, err error) string {
	if !errors.Is(err, cowstore.ErrConflict) && !errors.Is(err, os.ErrNotExist) || n.info.Inode == 0 ||
		v.inodes.supportsInodePaths() {
		return filePath
	}
	moved, err := v.client.Stat(v.fileCtx, cowstore.JoinInodePath(n.info.Inode, ""))
	if err != nil || moved.Version != n.info.Version {
		return filePath
	}
	return moved.Path
}
