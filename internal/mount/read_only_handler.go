package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// readOnlyHandler refuses changes, and grants every lock, since there is no writer to exclude. The ENOSYS of the
// embedded handler would disable such a request for the live files too. Its methods implement fuse.RawFileSystem.
type readOnlyHandler struct{ fuse.RawFileSystem }

func (readOnlyHandler) GetLk(_ cancellation, _ *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	out.Lk.Typ = syscall.F_UNLCK
	return fuse.OK
}

func (readOnlyHandler) SetAttr(cancellation, *fuse.SetAttrIn, *fuse.AttrOut) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) Mknod(cancellation, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) Mkdir(cancellation, *fuse.MkdirIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) Unlink(cancellation, *fuse.InHeader, string) fuse.Status { return fuse.EROFS }

func (readOnlyHandler) Symlink(cancellation, *fuse.InHeader, string, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) Create(cancellation, *fuse.CreateIn, string, *fuse.CreateOut) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) SetXAttr(cancellation, *fuse.SetXAttrIn, string, []byte) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) RemoveXAttr(cancellation, *fuse.InHeader, string) fuse.Status {
	return fuse.EROFS
}

func (readOnlyHandler) SetLk(cancellation, *fuse.LkIn) fuse.Status { return fuse.OK }

func (readOnlyHandler) SetLkw(cancellation, *fuse.LkIn) fuse.Status { return fuse.OK }

func (readOnlyHandler) Fsync(cancellation, *fuse.FsyncIn) fuse.Status { return fuse.OK }

func (readOnlyHandler) FsyncDir(cancellation, *fuse.FsyncIn) fuse.Status { return fuse.OK }
