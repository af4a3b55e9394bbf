package mount

import (
	"errors"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// wasRenamedDuringSave reports whether target may have got its name since the creation of the file with save. It
// requires target's mutex.
func (v *volume) wasRenamedDuringSave(save provenance, target *kernelInode) bool {
	// An inode from before the save has had its name throughout.
	if target.id <= save.firstInodeID || target.identity.Load() == 0 {
		return false
	}
	// A rename to an absent name changes only ChangedTime.
	if changedTime := target.getPriorChangedTime(); !changedTime.After(save.startTime) ||
		changedTime.Equal(target.info.CommitTime) {
		return false
	}
	last, err := v.client.FindLastRename(v.ctx, v.inodes.getFilePath(target))
	// An undecidable order counts as a conflict, which keeps both saves.
	return err != nil || max(last.Revision, last.CompleteAfter) > save.startRevision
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
