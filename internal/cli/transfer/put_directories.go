package transfer

import (
	"path/filepath"
	"slices"

	"github.com/timbrel-animation/cowstore"
)

// trackDirectories takes the entries of an upload in preorder. It adds to l.postorder each directory whose
// modification time must be set again, because the upload changes its entries.
func (l *listing) trackDirectories(added *entry) error {
	if err := l.leaveDirectories(filepath.Dir(added.LocalPath)); err != nil {
		return err
	}
	if len(l.ancestors) > 0 && !added.IsIdentical && added.Info.Type != typeSpecial {
		l.ancestors[len(l.ancestors)-1].HasChangedEntries = true
	}
	if added.Info.Type == cowstore.TypeDirectory {
		l.ancestors = append(l.ancestors, &entry{LocalPath: added.LocalPath, Info: added.Info, IsIdentical: true})
	}
	return nil
}

// leaveDirectories pops l.ancestors until the last one is at localPath, or none remains.
func (l *listing) leaveDirectories(localPath string) error {
	for _, directory := range slices.Backward(l.ancestors) {
		if directory.LocalPath == localPath {
			break
		}
		l.ancestors = l.ancestors[:len(l.ancestors)-1]
		if !directory.HasChangedEntries {
			continue
		}
		if err := l.postorder.appendEntry(directory); err != nil {
			return err
		}
	}
	return nil
}
