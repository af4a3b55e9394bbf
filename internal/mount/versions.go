package mount

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/timbrel-animation/cowstore"
)

// versionIndexName is a read-only subdirectory of every directory, which listings omit. It has a history for each file:
// a directory of that file's versions, as in .cowstore-versions/scene.blend/1207.blend.
const versionIndexName = ".cowstore-versions"

// getChildKind returns the kind of the inode at name in parent.
func getChildKind(parent *kernelInode, name string) inodeKind {
	switch {
	case parent.kind == kindHistory:
		return kindVersion
	case parent.kind == kindVersionIndex:
		return kindHistory
	case name == versionIndexName:
		return kindVersionIndex
	}
	return kindEntry
}

// statVersionEntry describes a child of any kind but kindEntry.
func (r *resolver) statVersionEntry(parent *kernelInode, name string) (cowstore.FileInfo, error) {
	switch getChildKind(parent, name) {
	case kindVersionIndex:
		return describeVersionDirectory(parent.getInfo()), nil
	case kindHistory:
		newest, err := r.findNewestVersion(r.inodes.getChildName(parent, name))
		return describeVersionDirectory(newest), err
	}
	reader, info, err := r.openVersionEntry(parent, name)
	if err == nil {
		reader.Close()
	}
	return info, err
}

// findNewestVersion describes the last regular file that had the name. Unlike a lookup, it also finds a deleted one.
func (r *resolver) findNewestVersion(name entryName) (cowstore.FileInfo, error) {
	for token := []byte(nil); ; {
		page, err := r.namespace.listPage(r.ctx, cowstore.ListingHistory, name, token)
		for _, info := range page.Entries {
			if info.Type == cowstore.TypeFile {
				return info, nil
			}
		}
		if token = page.NextToken; len(token) == 0 {
			return cowstore.FileInfo{}, cmp.Or(err, os.ErrNotExist)
		}
	}
}

func (r *resolver) openVersionEntry(history *kernelInode, name string) (*cowstore.Reader, cowstore.FileInfo, error) {
	file := r.inodes.getEntryName(history)
	version, err := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(file.name)), 10, 64)
	if err != nil || version == 0 {
		return nil, cowstore.FileInfo{}, os.ErrNotExist
	}
	reader, err := r.namespace.openEntry(r.ctx, file, cowstore.Version(version))
	if err != nil {
		return nil, cowstore.FileInfo{}, err
	}
	return reader, describeVersion(reader.Info()), nil
}

// presentEntry returns the entry for info in a directory of the given kind, or false if that directory omits it.
func presentEntry(directoryKind inodeKind, info cowstore.FileInfo) (directoryEntry, bool) {
	name, isFile := path.Base(info.Path), info.Type == cowstore.TypeFile
	switch directoryKind {
	case kindVersionIndex:
		return directoryEntry{name: name, fileType: cowstore.TypeDirectory}, isFile
	case kindHistory:
		return directoryEntry{name: fmt.Sprint(uint64(info.Version), path.Ext(name)), fileType: info.Type}, isFile
	}
	return directoryEntry{name: name, fileType: info.Type, identity: info.Identity}, !isReservedName(name)
}

func isReservedName(name string) bool {
	return name == versionIndexName || snapshotIndexFormats[name] != nil
}

// describeVersionDirectory returns zero for a zero subject, which stands for an absent entry. The index of a directory
// shows its names, and so has its permissions.
func describeVersionDirectory(subject cowstore.FileInfo) cowstore.FileInfo {
	if subject.Type == "" {
		return subject
	}
	info := cowstore.FileInfo{
		Type: cowstore.TypeDirectory, Mode: 0o755, Ownership: subject.Ownership, ModifiedTime: subject.ModifiedTime,
	}
	if subject.Type == cowstore.TypeDirectory {
		info.Mode = subject.Mode.Perm()
	}
	return info
}

// describeVersion gives a version an inode number of its own, so that cp does not take it for the current file. It
// keeps the mode, so that a copy is writable; writes to the version fail with EROFS.
func describeVersion(info cowstore.FileInfo) cowstore.FileInfo {
	info.Inode, info.Identity = 0, 0
	return info
}
