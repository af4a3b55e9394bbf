package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The methods of this file implement fuse.RawFileSystem.

// cancellation is closed when the kernel sends INTERRUPT for a request.
type cancellation = <-chan struct{}

func (s *supervisor) Lookup(c cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Lookup(c, in, name, out) }
	status := s.serveName(in, handle, func() { s.Forget(out.NodeId, 1) })
	if !status.Ok() {
		s.volume.retries.abandonRetry(in.Pid)
	}
	return status
}

func (s *supervisor) Mkdir(c cancellation, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Mkdir(c, in, name, out) }
	return s.serveName(&in.InHeader, handle, func() { s.Forget(out.NodeId, 1) })
}

func (s *supervisor) Mknod(c cancellation, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Mknod(c, in, name, out) }
	return s.serveName(&in.InHeader, handle, func() { s.Forget(out.NodeId, 1) })
}

func (s *supervisor) Symlink(c cancellation, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Symlink(c, in, target, name, out) }
	return s.serveName(in, handle, func() { s.Forget(out.NodeId, 1) })
}

func (s *supervisor) Unlink(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return s.serveName(in, func() fuse.Status { return s.RawFileSystem.Unlink(c, in, name) }, nil)
}

func (s *supervisor) Rmdir(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return s.serveName(in, func() fuse.Status { return s.RawFileSystem.Rmdir(c, in, name) }, nil)
}

func (s *supervisor) RemoveXAttr(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return s.serveName(in, func() fuse.Status { return s.RawFileSystem.RemoveXAttr(c, in, name) }, nil)
}

func (s *supervisor) Rename(c cancellation, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	defer s.volume.inodes.holdInode(in.Newdir)()
	return s.serveName(&in.InHeader, func() fuse.Status { return s.RawFileSystem.Rename(c, in, oldName, newName) }, nil)
}

func (s *supervisor) Access(c cancellation, in *fuse.AccessIn) fuse.Status {
	return s.serveName(&in.InHeader, func() fuse.Status { return s.RawFileSystem.Access(c, in) }, nil)
}

// GetAttr bypasses the circuit breaker, because a mount point must answer during an outage. Without a LOOKUP before it,
// a GETATTR of a file comes from fstat.
func (s *supervisor) GetAttr(c cancellation, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer s.volume.inodes.holdInode(in.NodeId)()
	timeout := s.fileTimeout
	if s.volume.inodes.getInode(in.NodeId).isDirectory() {
		timeout = s.timeout
	}
	status, _ := s.watchdog.runHandler(&in.InHeader, timeout,
		func() fuse.Status { return s.RawFileSystem.GetAttr(c, in, out) },
		func(syscall.Errno) syscall.Errno { return syscall.EIO })
	return status
}

func (s *supervisor) SetAttr(c cancellation, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.SetAttr(c, in, out) }
	if handleID, ok := in.GetFh(); ok {
		return s.serveFile(&in.InHeader, handleID, writeRequest, handle)
	}
	return s.serveName(&in.InHeader, handle, nil)
}

func (s *supervisor) GetXAttr(
	c cancellation, in *fuse.InHeader, name string, buffer []byte,
) (size uint32, status fuse.Status) {
	handle := func() fuse.Status {
		size, status = s.RawFileSystem.GetXAttr(c, in, name, buffer)
		return status
	}
	status = s.serveName(in, handle, nil)
	return size, status
}

func (s *supervisor) ListXAttr(c cancellation, in *fuse.InHeader, buffer []byte) (size uint32, status fuse.Status) {
	handle := func() fuse.Status {
		size, status = s.RawFileSystem.ListXAttr(c, in, buffer)
		return status
	}
	status = s.serveName(in, handle, nil)
	return size, status
}

func (s *supervisor) SetXAttr(c cancellation, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return s.serveName(&in.InHeader, func() fuse.Status { return s.RawFileSystem.SetXAttr(c, in, name, value) }, nil)
}

func (s *supervisor) StatFs(c cancellation, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return s.serveName(in, func() fuse.Status { return s.RawFileSystem.StatFs(c, in, out) }, nil)
}

func (s *supervisor) OpenDir(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.OpenDir(c, in, out) }
	return s.serveName(&in.InHeader, handle, func() { s.ReleaseDir(&fuse.ReleaseIn{Fh: out.Fh}) })
}

func (s *supervisor) ReadDir(c cancellation, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return s.serveName(&in.InHeader, func() fuse.Status { return s.RawFileSystem.ReadDir(c, in, out) }, nil)
}

func (s *supervisor) Open(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Open(c, in, out) }
	return s.serveName(&in.InHeader, handle, func() { s.undoOpen(out.Fh, in.Flags) })
}

func (s *supervisor) Create(c cancellation, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Create(c, in, name, out) }
	return s.serveName(&in.InHeader, handle, func() {
		s.undoOpen(out.Fh, in.Flags)
		s.Forget(out.NodeId, 1)
	})
}

func (s *supervisor) Read(c cancellation, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	s.volume.probes.recordRequest(int(in.Pid), s.volume.files.getHandle(in.Fh))
	handle := func() fuse.Status {
		result, status = s.RawFileSystem.Read(c, in, buffer)
		return status
	}
	status = s.serveFile(&in.InHeader, in.Fh, repeatableRequest, handle)
	return result, status
}

func (s *supervisor) Lseek(c cancellation, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Lseek(c, in, out) }
	return s.serveFile(&in.InHeader, in.Fh, repeatableRequest, handle)
}

func (s *supervisor) Fsync(c cancellation, in *fuse.FsyncIn) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Fsync(c, in) }
	return s.serveFile(&in.InHeader, in.Fh, repeatableRequest, handle)
}

func (s *supervisor) Write(c cancellation, in *fuse.WriteIn, data []byte) (count uint32, status fuse.Status) {
	handle := func() fuse.Status {
		count, status = s.RawFileSystem.Write(c, in, data)
		return status
	}
	kind := writeRequest
	if in.WriteFlags&fuse.WRITE_CACHE != 0 {
		kind = writebackRequest
	}
	status = s.serveFile(&in.InHeader, in.Fh, kind, handle)
	return count, status
}

func (s *supervisor) Fallocate(c cancellation, in *fuse.FallocateIn) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.Fallocate(c, in) }
	return s.serveFile(&in.InHeader, in.Fh, writeRequest, handle)
}

func (s *supervisor) CopyFileRange(c cancellation, in *fuse.CopyFileRangeIn) (count uint32, status fuse.Status) {
	handle := func() fuse.Status {
		count, status = s.RawFileSystem.CopyFileRange(c, in)
		return status
	}
	status = s.serveFile(&in.InHeader, in.FhOut, writeRequest, handle)
	return count, status
}

func (s *supervisor) Flush(c cancellation, in *fuse.FlushIn) fuse.Status {
	if s.volume.probes.recordRequest(int(in.Pid), s.volume.files.getHandle(in.Fh)) {
		return fuse.OK
	}
	return s.serveFile(&in.InHeader, in.Fh, closeRequest, func() fuse.Status { return s.RawFileSystem.Flush(c, in) })
}

// Release keeps the handle for the handlers that still use it, although the kernel has the answers to their requests.
func (s *supervisor) Release(c cancellation, in *fuse.ReleaseIn) {
	s.waitForLateHandlers(nil, &in.InHeader)
	s.RawFileSystem.Release(c, in)
}

func (s *supervisor) GetLk(c cancellation, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	handle := func() fuse.Status { return s.RawFileSystem.GetLk(c, in, out) }
	return s.serveFile(&in.InHeader, in.Fh, repeatableRequest, handle)
}

func (s *supervisor) SetLk(c cancellation, in *fuse.LkIn) fuse.Status {
	kind := repeatableRequest
	if in.Lk.Typ == syscall.F_UNLCK {
		kind = unlockRequest
	} else if in.Lk.Typ == syscall.F_RDLCK &&
		s.volume.locks.hasExclusiveLock(s.volume.files.getHandle(in.Fh).inode, in.Owner) {
		kind = downgradeRequest
	}
	return s.serveFile(&in.InHeader, in.Fh, kind, func() fuse.Status {
		// A late unlock would release this lock.
		if kind != unlockRequest && !s.waitForLateHandlers(c, &in.InHeader) {
			return fuse.EINTR
		}
		return s.RawFileSystem.SetLk(c, in)
	})
}

// SetLkw may wait for another holder without a limit, unless it unlocks.
func (s *supervisor) SetLkw(c cancellation, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_UNLCK {
		return s.SetLk(c, in)
	}
	if !s.waitForLateHandlers(c, &in.InHeader) {
		return fuse.EINTR
	}
	return s.RawFileSystem.SetLkw(c, in)
}
