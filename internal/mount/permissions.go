package mount

import (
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

// permissionFilter enforces the owner's mode bits; the kernel admits no other user. The option default_permissions
// would do that too, but the kernel would then answer access(2) itself, without regard to grants.
type permissionFilter struct{ *fileSystem }

// isPermitted reports whether the request's thread has the access in mask to an inode.
func (f permissionFilter) isPermitted(header *fuse.InHeader, inodeID uint64, mask uint32) bool {
	n := f.inodes.getInode(inodeID)
	mode := uint32(n.getInfo().Mode.Perm())
	if mask&^(mode>>6) == 0 {
		return true
	}
	if mask&unix.X_OK != 0 && !n.isDirectory() && mode&0o111 == 0 {
		return false
	}
	var capabilities [2]unix.CapUserData
	thread := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(header.Pid)}
	return unix.Capget(&thread, &capabilities[0]) == nil && capabilities[0].Effective&(1<<unix.CAP_DAC_OVERRIDE) != 0
}

// serveIfPermitted runs handle if the thread has the access in mask to the request's inode.
func (f permissionFilter) serveIfPermitted(header *fuse.InHeader, mask uint32, handle func() fuse.Status) fuse.Status {
	if !f.isPermitted(header, header.NodeId, mask) {
		return fuse.EACCES
	}
	return handle()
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
	if !f.isPermitted(&in.InHeader, in.NodeId, changeEntries) || !f.isPermitted(&in.InHeader, in.Newdir, changeEntries) {
		return fuse.EACCES
	}
	return f.fileSystem.Rename(c, in, oldName, newName)
}

func (f permissionFilter) GetXAttr(
	c cancellation, in *fuse.InHeader, name string, buffer []byte,
) (uint32, fuse.Status) {
	if strings.HasPrefix(name, userNamespace) && !f.isPermitted(in, in.NodeId, unix.R_OK) {
		return 0, fuse.EACCES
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
	return f.serveIfPermitted(&in.InHeader, unix.W_OK, func() fuse.Status {
		return f.fileSystem.SetXAttr(c, in, name, value)
	})
}

func (f permissionFilter) RemoveXAttr(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveIfPermitted(in, unix.W_OK, func() fuse.Status { return f.fileSystem.RemoveXAttr(c, in, name) })
}
