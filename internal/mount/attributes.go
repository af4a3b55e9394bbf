package mount

import (
	"cmp"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

const (
	// attributeTimeout can be long, because GETATTR has no newer information than the kernel: it is LOOKUP that refreshes
	// a node.
	attributeTimeout = time.Second
	// sectorSize is the unit of st_blocks.
	sectorSize = 512
)

var typeBits = map[cowstore.FileType]uint32{
	cowstore.TypeFile: syscall.S_IFREG, cowstore.TypeDirectory: syscall.S_IFDIR, cowstore.TypeSymlink: syscall.S_IFLNK,
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = fs.encodeAttributes(fs.nodes.getNode(in.NodeId))
	out.SetTimeout(attributeTimeout)
	return fuse.OK
}

// encodeAttributes counts holes in st_blocks, because cp reads a file that looks sparse instead of cloning it.
func (fs *fileSystem) encodeAttributes(n *node) fuse.Attr {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	size := uint64(n.info.Size) + uint64(len(n.info.SymlinkTarget))
	attributes := fuse.Attr{
		Ino: n.inodeNumber, Size: size, Blocks: (size + sectorSize - 1) / sectorSize, Blksize: maxRequestSize,
		Mode: typeBits[n.fileType] | filemode.Encode(n.info.Mode), Owner: fs.owner,
	}
	if !n.isUnlinked {
		attributes.Nlink = 1
	}
	attributes.SetTimes(&n.info.ModifiedTime, &n.info.ModifiedTime, &n.info.ModifiedTime)
	return attributes
}

// SetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if err := fs.setAttributes(in); err != nil {
		return fs.convertError(err)
	}
	return fs.GetAttr(cancel, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
}

func (fs *fileSystem) setAttributes(in *fuse.SetAttrIn) error {
	if in.Valid&fuse.FATTR_UID != 0 && in.Uid != fs.owner.Uid || in.Valid&fuse.FATTR_GID != 0 && in.Gid != fs.owner.Gid {
		return syscall.EPERM
	}
	// Each system call sets one of the size, the mode and the times. A truncation updates the time by itself.
	n := fs.nodes.getNode(in.NodeId)
	if size, ok := in.GetSize(); ok {
		return fs.setSize(in, int64(size))
	}
	if bits, ok := in.GetMode(); ok {
		mode := filemode.Decode(bits)
		return fs.changeAttribute(n, cowstore.WithMode(mode), func(info *cowstore.FileInfo) error {
			info.Mode = mode
			return nil
		})
	}
	if modified, ok := in.GetMTime(); ok {
		return fs.changeAttribute(n, cowstore.WithModifiedTime(modified), func(info *cowstore.FileInfo) error {
			info.ModifiedTime = modified
			return nil
		})
	}
	return nil
}

// setSize treats truncate(2), which has no descriptor, as an open, an ftruncate and a close.
func (fs *fileSystem) setSize(in *fuse.SetAttrIn, size int64) error {
	if id, ok := in.GetFh(); ok {
		return fs.truncateFile(fs.files.getHandle(id), size)
	}
	handle, err := fs.openNode(&in.InHeader, syscall.O_WRONLY)
	if err != nil {
		return err
	}
	return cmp.Or(fs.truncateFile(handle, size), fs.releaseHandle(handle))
}

// changeAttribute commits change, or adds it to n's draft. apply makes the same change to the node's own attributes.
func (fs *fileSystem) changeAttribute(
	n *node, change cowstore.OperationOption, apply func(*cowstore.FileInfo) error,
) error {
	if n.kind != kindEntry {
		return syscall.EROFS
	}
	defer fs.lockPathAndNode(n)()
	info := n.info
	if err := cmp.Or(n.failure, apply(&info)); err != nil {
		return err
	}
	if n.draft != nil {
		n.draft.attributeChanges = append(n.draft.attributeChanges, change)
	} else if !n.isUnlinked {
		_, err := fs.commitOperations(func(transaction *cowstore.Transaction) error {
			return transaction.SetAttributes(fs.nodes.getPath(n), change, cowstore.IfVersion(info.Version))
		})
		if err != nil {
			return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
		}
		n.commitCount++
	}
	n.info = info
	return nil
}

// listAttributeChanges returns the options that replace the mode and the extended attributes of old with those of info.
func listAttributeChanges(old, info cowstore.FileInfo) []cowstore.OperationOption {
	changes := []cowstore.OperationOption{cowstore.WithMode(info.Mode)}
	for name := range old.ExtendedAttributes {
		changes = append(changes, cowstore.WithoutExtendedAttribute(name))
	}
	for name, value := range info.ExtendedAttributes {
		changes = append(changes, cowstore.WithExtendedAttribute(name, value))
	}
	return changes
}
