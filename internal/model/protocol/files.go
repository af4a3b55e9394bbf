package protocol

import "cmp"

// ResolveIdentity returns the file's identity, which is its inode unless the field is set.
func (x *FileInfo) ResolveIdentity() uint64 { return cmp.Or(x.GetIdentity(), x.GetInode()) }

// GetSourcePath returns the source of a clone or a rename, and otherwise "".
func (x *Operation) GetSourcePath() string {
	return cmp.Or(x.GetClone().GetSourcePath(), x.GetRename().GetSourcePath())
}
