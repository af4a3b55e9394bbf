package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// serveChange refuses a change that the thread may have directed through an outdated "..". The kernel then releases the
// directory's lock and resolves the path once more. The other methods of this file implement fuse.RawFileSystem.
func (f *parentFilter) serveChange(header *fuse.InHeader, handle func() fuse.Status, otherIDs ...uint64) fuse.Status {
	r := f.relocator
	if relocation := r.getBlockedRelocation(header); relocation != nil {
		select {
		case <-relocation.succeeded:
			r.blockedRelocations.Delete(header.Pid)
			r.recordRetry(header.Pid)
		default:
		}
		return staleStatus
	}
	if departures := r.listDepartures(header.Pid, append(otherIDs, header.NodeId)...); len(departures) > 0 {
		return r.requestRetry(header.Pid, departures)
	}
	return handle()
}

func (f *parentFilter) Create(c cancellation, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.serveChange(&in.InHeader, func() fuse.Status { return f.RawFileSystem.Create(c, in, name, out) })
}

func (f *parentFilter) Open(c cancellation, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serveChange(&in.InHeader, func() fuse.Status { return f.RawFileSystem.Open(c, in, out) })
}

func (f *parentFilter) Mkdir(c cancellation, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(&in.InHeader, func() fuse.Status { return f.RawFileSystem.Mkdir(c, in, name, out) })
}

func (f *parentFilter) Mknod(c cancellation, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(&in.InHeader, func() fuse.Status { return f.RawFileSystem.Mknod(c, in, name, out) })
}

func (f *parentFilter) Symlink(c cancellation, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveChange(in, func() fuse.Status { return f.RawFileSystem.Symlink(c, in, target, name, out) })
}

func (f *parentFilter) Unlink(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveChange(in, func() fuse.Status { return f.RawFileSystem.Unlink(c, in, name) })
}

func (f *parentFilter) Rmdir(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveChange(in, func() fuse.Status { return f.RawFileSystem.Rmdir(c, in, name) })
}

func (f *parentFilter) Rename(c cancellation, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	return f.serveChange(&in.InHeader,
		func() fuse.Status { return f.RawFileSystem.Rename(c, in, oldName, newName) }, in.Newdir)
}

func (f *parentFilter) SetAttr(c cancellation, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if in.Valid&fuse.FATTR_FH != 0 {
		return f.RawFileSystem.SetAttr(c, in, out)
	}
	return f.serveIfCurrent(&in.InHeader, func() fuse.Status { return f.RawFileSystem.SetAttr(c, in, out) })
}

func (f *parentFilter) SetXAttr(c cancellation, in *fuse.SetXAttrIn, name string, data []byte) fuse.Status {
	return f.serveIfCurrent(&in.InHeader, func() fuse.Status { return f.RawFileSystem.SetXAttr(c, in, name, data) })
}

func (f *parentFilter) RemoveXAttr(c cancellation, in *fuse.InHeader, name string) fuse.Status {
	return f.serveIfCurrent(in, func() fuse.Status { return f.RawFileSystem.RemoveXAttr(c, in, name) })
}
