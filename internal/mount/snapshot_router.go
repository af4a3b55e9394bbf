package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// snapshotRouter passes each request to the handler of its node: snapshots, or the embedded one of the live namespace.
type snapshotRouter struct {
	fuse.RawFileSystem
	snapshots *snapshotHandler
}

func (r *snapshotRouter) isSnapshotNode(id uint64) bool {
	return id > snapshotNodeBase || r.snapshots.isWholeMount
}

func (r *snapshotRouter) selectHandler(id uint64) fuse.RawFileSystem {
	if r.isSnapshotNode(id) {
		return r.snapshots
	}
	return r.RawFileSystem
}

// isSnapshotName reports whether name in the directory id is an index, or below one.
func (r *snapshotRouter) isSnapshotName(id uint64, name string) bool {
	return r.isSnapshotNode(id) || snapshotIndexFormats[name] != nil && r.snapshots.inodes.getInode(id).kind == kindEntry
}

// The remaining methods implement fuse.RawFileSystem.

func (r *snapshotRouter) Lookup(c cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !r.isSnapshotNode(in.NodeId) && r.isSnapshotName(in.NodeId, name) {
		return r.snapshots.lookUpIndex(r.snapshots.inodes.getInode(in.NodeId), name, out)
	}
	return r.selectHandler(in.NodeId).Lookup(c, in, name, out)
}

func (r *snapshotRouter) Rename(c cancellation, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if r.isSnapshotName(in.NodeId, oldName) || r.isSnapshotName(in.Newdir, newName) {
		return fuse.EROFS
	}
	return r.RawFileSystem.Rename(c, in, oldName, newName)
}

func (r *snapshotRouter) Rmdir(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	if r.isSnapshotName(in.NodeId, name) {
		return fuse.EROFS
	}
	return r.RawFileSystem.Rmdir(c, in, name)
}

func (r *snapshotRouter) Forget(id, lookupCount uint64) { r.selectHandler(id).Forget(id, lookupCount) }

func (r *snapshotRouter) ReleaseDir(in *fuse.ReleaseIn) { r.selectHandler(in.NodeId).ReleaseDir(in) }

func (r *snapshotRouter) Release(c cancellation, in *fuse.ReleaseIn) {
	r.selectHandler(in.NodeId).Release(c, in)
}

func (r *snapshotRouter) GetAttr(c cancellation, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return r.selectHandler(in.NodeId).GetAttr(c, in, out)
}

func (r *snapshotRouter) SetAttr(c cancellation, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return r.selectHandler(in.NodeId).SetAttr(c, in, out)
}

func (r *snapshotRouter) Mknod(c cancellation, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return r.selectHandler(in.NodeId).Mknod(c, in, name, out)
}

func (r *snapshotRouter) Mkdir(c cancellation, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return r.selectHandler(in.NodeId).Mkdir(c, in, name, out)
}

func (r *snapshotRouter) Unlink(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return r.selectHandler(in.NodeId).Unlink(c, in, name)
}

func (r *snapshotRouter) Symlink(
	c cancellation, in *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	return r.selectHandler(in.NodeId).Symlink(c, in, target, name, out)
}

func (r *snapshotRouter) Create(c cancellation, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return r.selectHandler(in.NodeId).Create(c, in, name, out)
}

func (r *snapshotRouter) Readlink(c cancellation, in *fuse.InHeader) ([]byte, fuse.Status) {
	return r.selectHandler(in.NodeId).Readlink(c, in)
}

func (r *snapshotRouter) Access(c cancellation, in *fuse.AccessIn) fuse.Status {
	return r.selectHandler(in.NodeId).Access(c, in)
}

func (r *snapshotRouter) GetXAttr(c cancellation, in *fuse.InHeader, name string, data []byte) (uint32, fuse.Status) {
	return r.selectHandler(in.NodeId).GetXAttr(c, in, name, data)
}

func (r *snapshotRouter) ListXAttr(c cancellation, in *fuse.InHeader, data []byte) (uint32, fuse.Status) {
	return r.selectHandler(in.NodeId).ListXAttr(c, in, data)
}

func (r *snapshotRouter) SetXAttr(c cancellation, in *fuse.SetXAttrIn, name string, data []byte) fuse.Status {
	return r.selectHandler(in.NodeId).SetXAttr(c, in, name, data)
}

func (r *snapshotRouter) RemoveXAttr(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return r.selectHandler(in.NodeId).RemoveXAttr(c, in, name)
}

func (r *snapshotRouter) Open(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return r.selectHandler(in.NodeId).Open(c, in, out)
}

func (r *snapshotRouter) Read(c cancellation, in *fuse.ReadIn, data []byte) (fuse.ReadResult, fuse.Status) {
	return r.selectHandler(in.NodeId).Read(c, in, data)
}

func (r *snapshotRouter) Lseek(c cancellation, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return r.selectHandler(in.NodeId).Lseek(c, in, out)
}

func (r *snapshotRouter) GetLk(c cancellation, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return r.selectHandler(in.NodeId).GetLk(c, in, out)
}

func (r *snapshotRouter) SetLk(c cancellation, in *fuse.LkIn) fuse.Status {
	return r.selectHandler(in.NodeId).SetLk(c, in)
}

func (r *snapshotRouter) SetLkw(c cancellation, in *fuse.LkIn) fuse.Status {
	return r.selectHandler(in.NodeId).SetLkw(c, in)
}

func (r *snapshotRouter) Flush(c cancellation, in *fuse.FlushIn) fuse.Status {
	return r.selectHandler(in.NodeId).Flush(c, in)
}

func (r *snapshotRouter) Fsync(c cancellation, in *fuse.FsyncIn) fuse.Status {
	return r.selectHandler(in.NodeId).Fsync(c, in)
}

func (r *snapshotRouter) OpenDir(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return r.selectHandler(in.NodeId).OpenDir(c, in, out)
}

func (r *snapshotRouter) ReadDir(c cancellation, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return r.selectHandler(in.NodeId).ReadDir(c, in, out)
}

func (r *snapshotRouter) ReadDirPlus(c cancellation, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return r.selectHandler(in.NodeId).ReadDirPlus(c, in, out)
}

func (r *snapshotRouter) FsyncDir(c cancellation, in *fuse.FsyncIn) fuse.Status {
	return r.selectHandler(in.NodeId).FsyncDir(c, in)
}
