package mount

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// Fsync implements fuse.RawFileSystem. A writer's fsync also publishes the writes of a killed process that shared the
// file: a database calls it after it has rolled them back.
func (fs *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	handle := fs.files.getHandle(in.Fh)
	n := handle.node
	defer fs.lockPathAndNode(n)()
	if n.isInterrupted() && !handle.hasWrittenData(int(in.Pid)) {
		return fs.convertError(errWriterKilled)
	}
	return fs.convertError(fs.publishDraft(n))
}

// lockPathAndNode takes the locks that a commit of n requires, and returns the function that releases them.
func (fs *fileSystem) lockPathAndNode(n *node) (unlock func()) {
	fs.pathLock.RLock()
	n.mutex.Lock()
	return func() {
		n.mutex.Unlock()
		fs.pathLock.RUnlock()
	}
}

// publishDraft is commitDraft, but returns nil only if all writes to n are stored under the name that the
// application used.
func (fs *fileSystem) publishDraft(n *node) error {
	if err := fs.commitDraft(n); err != nil || n.diversion == nil {
		return err
	}
	return n.diversion.cause
}

// commitDraft stores n's draft, if it has one: under a conflict name if another machine has committed first. After a
// transient error the draft remains. It requires pathLock and n's mutex.
func (fs *fileSystem) commitDraft(n *node) error {
	if n.draft == nil || n.isUnlinked {
		return n.failure
	}
	parent, name := fs.nodes.getLocation(n)
	if n.diversion != nil {
		if name = n.diversion.name; n.draft.size == 0 {
			// There is no work to keep.
			fs.failNode(n, n.diversion.cause)
			return nil
		}
	}
	path := fs.nodes.getChildPath(parent, name)
	reader, err := n.draft.commit(path)
	switch {
	case errors.Is(err, cowstore.ErrConflict) && n.diversion == nil:
		fs.divertNode(n, conflictLabel, err)
		return fs.commitDraft(n)
	case isTransient(err):
		return err
	case err != nil:
		fs.failNode(n, err)
		return err
	}
	n.dropDraft()
	n.setReader(reader)
	n.recordCommit(reader.Info().Version)
	if n.diversion != nil {
		fs.logDiversion(fs.nodes.getPath(n), path, n.diversion.cause)
	}
	return nil
}

// failNode moves n's draft to the local disk. The kernel's pages of n then match no version, so its name gets a new
// node. It requires n's mutex.
func (fs *fileSystem) failNode(n *node, cause error) {
	n.failure = cmp.Or(n.failure, cause)
	fs.saveLocalCopy(n, cause)
	n.dropDraft()
	fs.nodes.detachNode(n)
}

// commitOperations commits the operations that build adds, and returns the entry that the last one wrote.
func (fs *fileSystem) commitOperations(build func(*cowstore.Transaction) error) (cowstore.FileInfo, error) {
	result, err := fs.client.Update(fs.ctx, build)
	if unknown, ok := errors.AsType[*cowstore.OutcomeUnknownError](err); ok {
		result, err = fs.client.Resolve(fs.ctx, unknown.Transaction)
	}
	if err != nil {
		return cowstore.FileInfo{}, err
	}
	return result.Files[len(result.Files)-1], nil
}
