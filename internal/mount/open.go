package mount

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

// Open implements fuse.RawFileSystem.
func (fs *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&syscall.O_TRUNC != 0 {
		fs.divertInterruptedDraft(fs.nodes.getNode(in.NodeId))
	}
	handle, err := fs.openNode(&in.InHeader, in.Flags)
	if err != nil {
		return fs.convertError(err)
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		if err := fs.truncateFile(handle, 0); err != nil {
			return fs.convertError(errors.Join(err, fs.releaseHandle(handle)))
		}
	}
	fs.fillOpen(handle, in.Flags, out)
	return fuse.OK
}

// Create implements fuse.RawFileSystem. The file exists only on this mount until its first commit.
func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	handle, err := fs.createFile(in, name)
	if err != nil {
		return fs.convertError(err)
	}
	fs.fillEntry(handle.node, &out.EntryOut)
	fs.fillOpen(handle, in.Flags, &out.OpenOut)
	return fuse.OK
}

func (fs *fileSystem) fillOpen(handle *fileHandle, flags uint32, out *fuse.OpenOut) {
	// Kernels with DIRECT_IO_ALLOW_MMAP write back the pages of other handles' mappings before a direct write.
	handle.isDirect = flags&syscall.O_ACCMODE == syscall.O_WRONLY &&
		fs.server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
	out.Fh, out.OpenFlags = fs.files.addHandle(handle), fuse.FOPEN_KEEP_CACHE
	if handle.isDirect {
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
	if !handle.isWriter {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
}

func (fs *fileSystem) createFile(in *fuse.CreateIn, name string) (*fileHandle, error) {
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	parent := fs.nodes.getNode(in.NodeId)
	if getChildKind(parent, name) != kindEntry {
		return nil, syscall.EROFS
	}
	opener, err := identifyOpener(int(in.Pid), in.Flags)
	if err != nil {
		return nil, err
	}
	created := newNode(kindEntry, cowstore.FileInfo{
		Type: cowstore.TypeFile, Mode: filemode.Decode(in.Mode), ModifiedTime: time.Now(),
	})
	if created.provenance.startVersion, err = fs.client.GetLatestVersion(fs.ctx, fs.nodes.getPath(parent)); err != nil {
		return nil, err
	}
	if created.draft, err = fs.newDraft(created); err != nil {
		return nil, err
	}
	created.mutex.Lock()
	defer created.mutex.Unlock()
	if !fs.nodes.insertChild(parent, name, nil, created) {
		// A concurrent lookup has found another machine's file. The kernel repeats the open.
		return nil, syscall.ESTALE
	}
	handle := fs.attachHandle(created, true)
	handle.opener, handle.isDirty = opener, true
	return handle, nil
}

// openNode opens the node of a request. If the open belongs on another node, it reserves a handle there and returns
// ESTALE (retry.go).
func (fs *fileSystem) openNode(header *fuse.InHeader, flags uint32) (*fileHandle, error) {
	if flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == syscall.O_RDONLY {
		return fs.acquireHandle(header, false)
	}
	if fs.nodes.getNode(header.NodeId).kind != kindEntry {
		return nil, syscall.EROFS
	}
	opener, err := identifyOpener(int(header.Pid), flags)
	if err != nil {
		return nil, err
	}
	handle, err := fs.acquireHandle(header, true)
	if err != nil {
		return nil, err
	}
	handle.node.mutex.Lock()
	defer handle.node.mutex.Unlock()
	handle.opener = opener
	return handle, nil
}

func (fs *fileSystem) acquireHandle(header *fuse.InHeader, isWriter bool) (*fileHandle, error) {
	requested := fs.nodes.getNode(header.NodeId)
	if pending := fs.retries.takeRetry(header.Pid, nil); pending != nil {
		if handle := pending.handle; handle != nil && handle.node == requested && handle.isWriter == isWriter {
			return handle, nil
		}
		fs.cancelRetry(pending)
		if pending.staleNode == requested {
			return fs.reopenNode(requested, isWriter)
		}
	}
	handle, err := fs.openCurrentNode(requested, isWriter)
	isAbsent := errors.Is(err, os.ErrNotExist) || errors.Is(err, cowstore.ErrIsDirectory) || errors.Is(err, os.ErrInvalid)
	if isAbsent || err == nil && handle.node != requested {
		fs.expectRetry(header.Pid, &retry{staleNode: requested, handle: handle})
		return nil, syscall.ESTALE
	}
	return handle, err
}

// reopenNode serves an open that reaches a detached node without a lookup, as one of /proc/self/fd/N does.
func (fs *fileSystem) reopenNode(n *node, isWriter bool) (*fileHandle, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.handles) == 0 || isWriter && n.hasOnlyReaders() {
		return nil, syscall.ESTALE
	}
	return fs.attachHandle(n, isWriter), nil
}

// openCurrentNode opens the current version of the file that has the name of requested.
func (fs *fileSystem) openCurrentNode(requested *node, isWriter bool) (handle *fileHandle, err error) {
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	// reader is the latest result of the catalog, until a node takes it.
	var reader *cowstore.Reader
	closeReader := func() {
		if reader != nil {
			reader.Close()
		}
	}
	defer closeReader()
	for handle == nil {
		parent, name := fs.nodes.getLocation(requested)
		current, err := fs.resolveChild(parent, name, func() (info cowstore.FileInfo, err error) {
			closeReader()
			reader, info, err = fs.openEntry(parent, name)
			return info, err
		})
		if err != nil {
			return nil, err
		}
		handle = fs.joinNode(current, &reader, isWriter)
		fs.nodes.releaseNode(current, 1)
	}
	return handle, nil
}

func (fs *fileSystem) openEntry(parent *node, name string) (*cowstore.Reader, cowstore.FileInfo, error) {
	if parent.kind == kindHistory {
		return fs.openVersionEntry(parent, name)
	}
	reader, err := fs.client.Open(fs.ctx, fs.nodes.getChildPath(parent, name))
	if err != nil {
		return nil, cowstore.FileInfo{}, err
	}
	return reader, reader.Info(), nil
}

// joinNode adds a handle to n or, for a writer that would disturb n's readers, to a successor. It takes *reader if that
// node has no content yet. It returns nil if a concurrent change requires another attempt.
func (fs *fileSystem) joinNode(n *node, reader **cowstore.Reader, isWriter bool) *fileHandle {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	parent, name := fs.nodes.getLocation(n)
	needsSuccessor := isWriter && n.hasOnlyReaders()
	switch {
	case fs.nodes.getChild(parent, name) != n:
		return nil
	case !needsSuccessor && (n.reader != nil || n.draft != nil):
		return fs.attachHandle(n, isWriter)
	case *reader == nil || (*reader).Info().Version != n.info.Version:
		return nil
	case needsSuccessor:
		successor := newNode(kindEntry, n.info)
		successor.inodeNumber, successor.provenance = n.inodeNumber, n.provenance
		successor.mutex.Lock()
		defer successor.mutex.Unlock()
		if !fs.nodes.insertChild(parent, name, n, successor) {
			return nil
		}
		defer fs.nodes.releaseNode(successor, 1)
		n = successor
	}
	n.setReader(*reader)
	*reader = nil
	return fs.attachHandle(n, isWriter)
}

// attachHandle requires n's mutex.
func (fs *fileSystem) attachHandle(n *node, isWriter bool) *fileHandle {
	handle := &fileHandle{node: n, isWriter: isWriter}
	n.handles, n.provenance.openedAt = append(n.handles, handle), time.Now()
	fs.nodes.addReference(n)
	fs.nodes.countHandle(handle, 1)
	return handle
}
