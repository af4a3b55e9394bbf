package mount

import (
	"context"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

const (
	// changeEntries is the access that adding a name to a directory or removing one requires.
	changeEntries = unix.W_OK | unix.X_OK
	// executeFlag is __FMODE_EXEC, which marks the OPEN of an execve.
	executeFlag = 0x20
)

// permissionFilter enforces the owner's mode bits on a mount that admits no other user. A shared mount leaves that to
// default_permissions, with which the kernel answers access(2) itself, without regard to grants.
type permissionFilter struct{ *fileSystem }

// checkPermission returns EACCES unless the request's thread has the access in mask to an inode.
func (f permissionFilter) checkPermission(header *fuse.InHeader, inodeID uint64, mask uint32) error {
	if f.isShared {
		return nil
	}
	n := f.inodes.getInode(inodeID)
	// A call can reach a directory without a LOOKUP, so its known mode may be outdated.
	if n.isDirectory() && !f.processes.CanOverrideMode(int(header.Pid)) {
		ctx, cancel := f.newAccessContext(inodeID, mask)
		defer cancel()
		// The handler reports any other error.
		if err := f.refreshDirectory(ctx, n); isTransient(err) && ctx.Err() == nil {
			return err
		}
	}
	mode := uint32(n.getInfo().Mode.Perm())
	isOverridable := mask&unix.X_OK == 0 || n.isDirectory() || mode&0o111 != 0
	if mask&^(mode>>6) == 0 || isOverridable && f.processes.CanOverrideMode(int(header.Pid)) {
		return nil
	}
	return syscall.EACCES
}

// newAccessContext bounds the check of a read or a search of the mount point, which must answer during an outage.
func (v *volume) newAccessContext(inodeID uint64, mask uint32) (context.Context, context.CancelFunc) {
	if inodeID == fuse.FUSE_ROOT_ID && mask&unix.W_OK == 0 {
		return context.WithTimeout(v.ctx, refreshTimeout)
	}
	return context.WithCancel(v.ctx)
}

// serveIfPermitted runs handle if the thread has the access in mask to the request's inode.
func (f permissionFilter) serveIfPermitted(header *fuse.InHeader, mask uint32, handle func() fuse.Status) fuse.Status {
	if err := f.checkPermission(header, header.NodeId, mask); err != nil {
		return f.convertError(err)
	}
	return handle()
}

// checkAttributeAccess is checkPermission for the extended attribute name. An unsupported one is so at any mode.
func (f permissionFilter) checkAttributeAccess(header *fuse.InHeader, name string, mask uint32) error {
	if !strings.HasPrefix(name, userNamespace) {
		return syscall.EOPNOTSUPP
	}
	return f.checkPermission(header, header.NodeId, mask)
}

// The remaining methods implement fuse.RawFileSystem.

func (f permissionFilter) Access(_ cancellation, in *fuse.AccessIn) fuse.Status {
	return f.serveIfPermitted(&in.InHeader, in.Mask, func() fuse.Status {
		switch n := f.inodes.getInode(in.NodeId); {
		case in.Mask&unix.W_OK == 0:
			return fuse.OK
		case n.kind != kindEntry:
			return fuse.EROFS
		default:
			return f.convertError(f.checkGrant(f.inodes.getCatalogPath(n), &cowstore.WriteAccess{IsDenied: true}))
		}
	})
}

func (f permissionFilter) Open(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	mask := [...]uint32{unix.R_OK, unix.W_OK, unix.R_OK | unix.W_OK, unix.R_OK | unix.W_OK}[in.Flags&syscall.O_ACCMODE]
	if in.Flags&executeFlag != 0 {
		mask = unix.X_OK
	} else if in.Flags&syscall.O_TRUNC != 0 {
		mask |= unix.W_OK
	}
	return f.serveIfPermitted(&in.InHeader, mask, func() fuse.Status { return f.fileSystem.Open(c, in, out) })
}

func (f permissionFilter) Rename(c cancellation, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Newdir != in.NodeId {
		if err := f.checkPermission(&in.InHeader, in.Newdir, changeEntries); err != nil {
			return f.convertError(err)
		}
	}
	return f.serveIfPermitted(&in.InHeader, changeEntries, func() fuse.Status {
		return f.fileSystem.Rename(c, in, oldName, newName)
	})
}

// SetAttr checks truncate(2). The check of ftruncate was that of its descriptor's open.
func (f permissionFilter) SetAttr(c cancellation, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	handle := func() fuse.Status { return f.fileSystem.SetAttr(c, in, out) }
	if in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_FH) == fuse.FATTR_SIZE {
		return f.serveIfPermitted(&in.InHeader, unix.W_OK, handle)
	}
	return handle()
}

func (f permissionFilter) Mknod(c cancellation, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveIfPermitted(&in.InHeader, changeEntries, func() fuse.Status {
		return f.fileSystem.Mknod(c, in, name, out)
	})
}

func (f permissionFilter) GetXAttr(
	c cancellation, in *fuse.InHeader, name string, buffer []byte,
) (uint32, fuse.Status) {
	if err := f.checkAttributeAccess(in, name, unix.R_OK); err != nil {
		return 0, f.convertError(err)
	}
	return f.fileSystem.GetXAttr(c, in, name, buffer)
}

func (f permissionFilter) Lookup(c cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveIfPermitted(in, unix.X_OK, func() fuse.Status { return f.fileSystem.Lookup(c, in, name, out) })
}

func (f permissionFilter) OpenDir(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serveIfPermitted(&in.InHeader, unix.R_OK, func() fuse.Status { return f.fileSystem.OpenDir(c, in, out) })
}

func (f permissionFilter) Create(c cancellation, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serveIfPermitted(&in.InHeader, changeEntries, func() fuse.Status {
		return f.fileSystem.Create(c, in, name, out)
	})
}

func (f permissionFilter) Mkdir(c cancellation, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveIfPermitted(&in.InHeader, changeEntries, func() fuse.Status {
		return f.fileSystem.Mkdir(c, in, name, out)
	})
}

func (f permissionFilter) Symlink(
	c cancellation, in *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	return f.serveIfPermitted(in, changeEntries, func() fuse.Status {
		return f.fileSystem.Symlink(c, in, target, name, out)
	})
}

func (f permissionFilter) Unlink(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveIfPermitted(in, changeEntries, func() fuse.Status { return f.fileSystem.Unlink(c, in, name) })
}

func (f permissionFilter) Rmdir(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveIfPermitted(in, changeEntries, func() fuse.Status { return f.fileSystem.Rmdir(c, in, name) })
}

func (f permissionFilter) SetXAttr(c cancellation, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if err := f.checkAttributeAccess(&in.InHeader, name, unix.W_OK); err != nil {
		return f.convertError(err)
	}
	return f.fileSystem.SetXAttr(c, in, name, value)
}

func (f permissionFilter) RemoveXAttr(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	if err := f.checkAttributeAccess(in, name, unix.W_OK); err != nil {
		return f.convertError(err)
	}
	return f.fileSystem.RemoveXAttr(c, in, name)
}
