package mount

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sort"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// maxCopyLength fits the 32-bit count in the reply to COPY_FILE_RANGE.
const maxCopyLength = 1 << 31

// Read implements fuse.RawFileSystem.
func (fs *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	n := fs.files.getHandle(in.Fh).node
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if n.failure != nil {
		return nil, fs.convertError(n.failure)
	}
	var content io.ReaderAt = n.reader
	if n.draft != nil {
		content = n.draft
	}
	// The kernel takes a short read for the end of the file, so an error discards the bytes before it.
	count, err := content.ReadAt(buffer[:in.Size], int64(in.Offset))
	if err != nil && err != io.EOF {
		return nil, fs.convertError(err)
	}
	return fuse.ReadResultData(buffer[:count]), fuse.OK
}

// Write implements fuse.RawFileSystem.
func (fs *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	handle := fs.files.getHandle(in.Fh)
	err := fs.modifyFile(handle, func(d *draft) error {
		if in.WriteFlags&fuse.WRITE_CACHE != 0 {
			handle.node.recordWriteback()
		} else {
			handle.recordWriter(int(in.Pid))
		}
		return d.writeAt(data, int64(in.Offset))
	})
	if handle.isDirect {
		// The kernel drops the range's pages before the write, but a concurrent read may have cached them again.
		fs.server.InodeNotify(in.NodeId, int64(in.Offset), int64(in.Size))
	}
	return in.Size, fs.convertError(err)
}

// Fallocate implements fuse.RawFileSystem. It reserves no space, because every write goes to new blocks.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(zeroingModes|unix.FALLOC_FL_KEEP_SIZE) != 0 {
		return fuse.ENOTSUP
	}
	start, end := int64(in.Offset), int64(in.Offset+in.Length)
	return fs.convertError(fs.modifyFile(fs.files.getHandle(in.Fh), func(d *draft) (err error) {
		oldSize := d.size
		if in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > oldSize {
			err = d.truncate(end)
		}
		if err == nil && in.Mode&zeroingModes != 0 {
			err = d.zeroRange(start, min(end, oldSize))
		}
		return err
	}))
}

// CopyFileRange implements fuse.RawFileSystem. A copy from the start of a committed version into an empty file is a
// clone. For any other, EOPNOTSUPP makes the kernel copy the bytes.
func (fs *fileSystem) CopyFileRange(_ <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	source, handle := fs.files.getHandle(in.FhIn).node, fs.files.getHandle(in.FhOut)
	target, offset := handle.node, int64(in.OffIn)
	defer lockNodes(source, target)()
	isAppend := in.OffOut == in.OffIn && offset == target.info.Size
	if !isAppend || source.draft != nil || source.failure != nil ||
		offset > 0 && (target.draft == nil || target.draft.clonedVersion != source.reader.Info().Version) {
		return 0, fuse.ENOTSUP
	}
	length := min(in.Len, uint64(source.info.Size-offset), maxCopyLength)
	return uint32(length), fs.convertError(fs.modifyDraft(handle, func(d *draft) error {
		handle.recordWriter(int(in.Pid))
		return d.clonePrefix(source.reader, offset+int64(length))
	}))
}

// Lseek implements fuse.RawFileSystem, for SEEK_DATA and SEEK_HOLE.
func (fs *fileSystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	n, offset := fs.files.getHandle(in.Fh).node, int64(in.Offset)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	extents, err := n.listExtents()
	if err != nil {
		return fs.convertError(err)
	}
	extents = extents[sort.Search(len(extents), func(i int) bool { return extents[i].Offset+extents[i].Length > offset }):]
	switch {
	case in.Offset >= uint64(n.info.Size) || in.Whence == unix.SEEK_DATA && len(extents) == 0:
		return fuse.Status(syscall.ENXIO)
	case in.Whence == unix.SEEK_DATA:
		offset = max(offset, extents[0].Offset)
	case len(extents) > 0 && extents[0].Offset <= offset:
		offset = extents[0].Offset + extents[0].Length
	}
	out.Offset = uint64(offset)
	return fuse.OK
}

// listExtents reports a draft as all data, which lseek(2) permits. It requires the mutex.
func (n *node) listExtents() (extents []cowstore.Range, err error) {
	if n.draft != nil || n.failure != nil {
		return []cowstore.Range{{Length: n.info.Size}}, n.failure
	}
	if n.extents == nil {
		n.extents, err = n.reader.ListExtents()
	}
	return n.extents, err
}

func (fs *fileSystem) truncateFile(handle *fileHandle, size int64) error {
	return fs.modifyFile(handle, func(d *draft) error { return d.truncate(size) })
}

func (fs *fileSystem) modifyFile(handle *fileHandle, modify func(*draft) error) error {
	handle.node.mutex.Lock()
	defer handle.node.mutex.Unlock()
	return fs.modifyDraft(handle, modify)
}

// modifyDraft runs modify on the draft of the handle's node, whose mutex it requires. A failure diverts or discards the
// draft, so that a program which ignores the error cannot publish a file with a gap.
func (fs *fileSystem) modifyDraft(handle *fileHandle, modify func(*draft) error) (err error) {
	n := handle.node
	if n.draft == nil && n.failure == nil {
		n.draft, err = fs.newDraft(n)
	}
	if err = cmp.Or(n.failure, err); err == nil {
		handle.isDirty, handle.isClosed = true, false
		err = modify(n.draft)
	}
	switch {
	case errors.Is(err, syscall.EFBIG):
		// The draft has refused the change as a whole.
	case n.draft != nil && isTransient(err):
		fs.divertNode(n, recoveryLabel, err)
	case err != nil:
		fs.failNode(n, err)
	default:
		n.info.Size, n.info.ModifiedTime = n.draft.size, time.Now()
		n.clearPrivilegeBits()
	}
	return err
}

// clearPrivilegeBits does for a modified file what HANDLE_KILLPRIV_V2 leaves to the file system. Without group execute
// permission, the set-group-ID bit grants nothing. It requires the mutex and a draft.
func (n *node) clearPrivilegeBits() {
	mode := n.info.Mode &^ os.ModeSetuid
	if mode&unix.S_IXGRP != 0 {
		mode &^= os.ModeSetgid
	}
	if mode != n.info.Mode {
		n.info.Mode, n.draft.attributeChanges = mode, append(n.draft.attributeChanges, cowstore.WithMode(mode))
	}
}
