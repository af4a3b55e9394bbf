package cowstore

import (
	"cmp"
	"io/fs"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Version identifies one state of a file. It is unique in the cluster and grows with each commit. As an argument, 0
// selects the current version.
type Version uint64

// FileType is the kind of a directory entry.
type FileType string

// The kinds of directory entries.
const (
	TypeFile      FileType = "file"
	TypeDirectory FileType = "directory"
	TypeSymlink   FileType = "symlink"
)

// FileInfo describes a directory entry at one version.
type FileInfo struct {
	Path    string   `json:"path"`
	Type    FileType `json:"type"`
	Version Version  `json:"version"`
	Size    int64    `json:"size"`
	// Inode identifies the entry across versions and renames.
	Inode uint64 `json:"inode"`
	// Identity is the inode number in the sense of POSIX: a file that is renamed over another one keeps its Identity,
	// whereas it continues the Inode and the history of the destination.
	Identity uint64 `json:"identity"`
	// Mode holds the permission, setuid, setgid and sticky bits. The store records them and does not enforce them.
	Mode         fs.FileMode `json:"mode"`
	ModifiedTime time.Time   `json:"modified_time"`
	Ownership
	// ChangedTime is when the content, the attributes, the name or a directory's entries last changed, and CommitTime
	// when this version was committed. No client can set them.
	ChangedTime time.Time `json:"changed_time"`
	CommitTime  time.Time `json:"commit_time"`
	// Owner created the entry, and Author this version of it.
	Owner         string `json:"owner"`
	Author        string `json:"author"`
	SymlinkTarget string `json:"symlink_target,omitempty"`
	// BlockSize is the unit in which a file is uploaded, shared and merged.
	BlockSize int `json:"block_size,omitempty"`
	// ExtendedAttributes is filled by Stat and Open, and not in listings or commit results.
	ExtendedAttributes map[string][]byte `json:"extended_attributes,omitempty"`
	// OmitsExtendedAttributes is set by ReadDir and ReadDirPage if the entry has any.
	OmitsExtendedAttributes bool `json:"-"`
	// IsDeleted is set by ReadDirWithDeleted.
	IsDeleted bool `json:"deleted,omitempty"`
	// WriteAccess is filled by Stat and Open. That of a directory applies to new entries in it.
	WriteAccess WriteAccess `json:"-"`
}

func decodeFileType(fileType protocol.FileType) FileType {
	switch fileType {
	case protocol.FileType_FILE_TYPE_DIRECTORY:
		return TypeDirectory
	case protocol.FileType_FILE_TYPE_SYMLINK:
		return TypeSymlink
	default:
		return TypeFile
	}
}

func decodeFileInfo(file *protocol.FileInfo) FileInfo {
	info := FileInfo{
		Path:          file.GetPath(),
		Type:          decodeFileType(file.GetType()),
		Version:       Version(file.GetVersion()),
		Size:          int64(file.GetRoot().GetSize()),
		Inode:         file.GetInode(),
		Mode:          filemode.Decode(file.GetMode()),
		ModifiedTime:  time.Unix(0, file.GetModifiedTime()),
		ChangedTime:   time.Unix(0, cmp.Or(file.GetChangedTime(), file.GetModifiedTime())),
		CommitTime:    time.Unix(0, cmp.Or(file.GetCommitTime(), file.GetModifiedTime())),
		Ownership:     decodeOwnership(file.GetOwnership()),
		IsDeleted:     file.GetIsDeleted(),
		Identity:      file.ResolveIdentity(),
		WriteAccess:   decodeWriteAccess(file.GetWriteAccess()),
		Owner:         file.GetOwner(),
		Author:        file.GetAuthor(),
		SymlinkTarget: file.GetSymlinkTarget(),
		BlockSize:     int(file.GetRoot().GetBlockSize()),
	}
	info.OmitsExtendedAttributes = file.GetOmitsExtendedAttributes()
	if attributes := file.GetExtendedAttributes(); len(attributes) > 0 {
		info.ExtendedAttributes = make(map[string][]byte, len(attributes))
		for _, attribute := range attributes {
			info.ExtendedAttributes[attribute.Name] = append([]byte{}, attribute.Value...)
		}
	}
	return info
}

// checkRegularFile returns an error unless file has content.
func checkRegularFile(file *protocol.FileInfo) error {
	switch file.GetType() {
	case protocol.FileType_FILE_TYPE_DIRECTORY:
		return errcode.IsDirectory.Errorf("%q is a directory", file.Path)
	case protocol.FileType_FILE_TYPE_SYMLINK:
		return errcode.InvalidArgument.Errorf("%q is a symbolic link to %q", file.Path, file.SymlinkTarget)
	default:
		return nil
	}
}
