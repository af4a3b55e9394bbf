package mount

import (
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

const (
	conflictLabel         = "conflict"
	recoveryLabel         = "recovered"
	recoveryRetryInterval = time.Second
)

var errWriterKilled = errors.New("a process that was writing the file was killed, or its exit could not be inspected")

// diversion redirects an inode's commits to another name in its directory.
type diversion struct {
	name  string
	cause error
}

// divertInode leaves n's name to the committed version, and gives n's draft a new one. It requires n's mutex.
func (p *publisher) divertInode(n *kernelInode, label string, cause error) {
	if n.diversion == nil && !n.isUnlinked {
		_, name := p.inodes.getLocation(n)
		n.diversion, n.info.Version = &diversion{name: filename.FormatDiverted(name, label), cause: cause}, 0
		p.inodes.detachInode(n)
	}
}

func (v *volume) logDiversion(intendedPath, actualPath string, cause error) {
	v.logger.Warn("saved under another name", "path", intendedPath, "saved_as", actualPath, "cause", cause)
}

// recoverInBackground retries the commit of a closed draft until the catalog answers. A handle of its own keeps the
// draft alive, and visible to shutDown. It requires n's mutex.
func (p *publisher) recoverInBackground(n *kernelInode) {
	for _, handle := range n.handles {
		handle.isDirty = false
	}
	handle := p.attachHandle(n, false)
	id := p.files.addHandle(handle)
	go func() {
		for hasDraft := true; hasDraft; {
			select {
			case <-p.stopping:
				return
			case <-time.After(recoveryRetryInterval):
			}
			unlock := p.lockPathAndInode(n)
			if err := p.commitDraft(n); err != nil {
				p.logger.Error("recovery failed", "path", p.inodes.getPath(n), "will_retry", n.draft != nil, "error", err)
			}
			hasDraft = n.draft != nil
			unlock()
		}
		p.releaseAndLog(handle)
		p.files.removeHandle(id)
	}()
}
