package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

const (
	conflictLabel = "conflict"
	recoveryLabel = "recovered"
	// maxExtensionLength bounds the suffix that a diverted name keeps at its end, so that applications can open the file.
	maxExtensionLength    = 32
	recoveryRetryInterval = time.Second
)

var errWriterKilled = errors.New("a process was killed while it was writing the file")

// diversion redirects an inode's commits to another name in its directory.
type diversion struct {
	name  string
	cause error
}

// divertInode leaves n's name to the committed version, and gives n's draft a new one. It requires n's mutex.
func (p *publisher) divertInode(n *kernelInode, label string, cause error) {
	if n.diversion == nil && !n.isUnlinked {
		_, name := p.inodes.getLocation(n)
		n.diversion, n.info.Version = &diversion{name: formatDivertedName(name, label), cause: cause}, 0
		p.inodes.detachInode(n)
	}
}

// formatDivertedName turns scene.blend into scene.LABEL-HOST-TIME-RANDOM.blend.
func formatDivertedName(name, label string) string {
	extension := path.Ext(name)
	if extension == name || len(extension) > maxExtensionLength {
		extension = ""
	}
	hostName, _ := os.Hostname()
	hostName, _, _ = strings.Cut(hostName, ".")
	suffix := fmt.Sprintf(".%s-%s-%s-%06x%s", label, hostName, time.Now().Format("20060102-150405"),
		rand.N(1<<24), extension)
	stem := strings.TrimSuffix(name, extension)
	return strings.ToValidUTF8(stem[:min(len(stem), limits.MaxNameLength-len(suffix))], "") + suffix
}

func (v *volume) logDiversion(intendedPath, actualPath string, cause error) {
	v.logger.Warn("saved under another name", "path", intendedPath, "saved_as", actualPath, "cause", cause)
}

// recoverInBackground retries the commit of a diverted draft until the catalog answers. A handle of its own keeps the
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
