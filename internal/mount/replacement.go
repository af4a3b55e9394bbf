package mount

import (
	"cmp"
	"crypto/rand"
	"path"

	"github.com/timbrel-animation/cowstore"
)

// replacement describes the operations that a draft's transaction has after its file. The zero value stands for none.
type replacement struct{ temporaryPath, targetPath string }

// isReplacement reports whether the inode is a new file that was renamed over a committed one. It requires the mutex.
func (n *kernelInode) isReplacement() bool {
	return n.identity.Load() == 0 && n.info.Version != 0 && n.save.GetDiversion() == nil && !n.provenance.overwritesTarget
}

// prepareDestination is prepareFile for a commit at filePath, and returns the path at which the file is written. A
// replacement is written under another name and renamed, because a write would give it the replaced file's identity.
func (d *draft) prepareDestination(filePath string) (string, error) {
	if !d.inode.isReplacement() || d.replacement.targetPath != filePath {
		d.cancelReplacement()
	}
	if err := d.prepareFile(); err != nil || !d.inode.isReplacement() {
		return filePath, err
	}
	if d.replacement.targetPath != "" {
		return d.replacement.temporaryPath, nil
	}
	d.replacement = replacement{path.Join(path.Dir(filePath), rand.Text()), filePath}
	// The history of the removed file stays at its path, where the new file continues it.
	return d.replacement.temporaryPath, cmp.Or(d.transaction.Remove(filePath, cowstore.IfVersion(d.inode.info.Version)),
		d.transaction.Rename(d.replacement.temporaryPath, filePath))
}

// cancelReplacement makes the draft move to a new transaction, if its own has the operations of a replacement.
func (d *draft) cancelReplacement() {
	d.hasLostTransaction = d.hasLostTransaction || d.replacement.targetPath != ""
}
