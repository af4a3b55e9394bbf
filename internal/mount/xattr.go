package mount

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// userNamespace is the only supported namespace. EOPNOTSUPP for the others stops ls from asking for each file's ACL.
const userNamespace = "user."

// GetXAttr implements fuse.RawFileSystem.
func (h *attributeHandler) GetXAttr(
	_ <-chan struct{}, header *fuse.InHeader, name string, buffer []byte,
) (uint32, fuse.Status) {
	return copyExtendedAttribute(buffer, h.getSubject(header.NodeId).getInfo(), name)
}

func copyExtendedAttribute(buffer []byte, info cowstore.FileInfo, name string) (uint32, fuse.Status) {
	value, ok := info.ExtendedAttributes[name]
	if !ok {
		return 0, fuse.ENOATTR
	}
	return copyReply(buffer, value)
}

// ListXAttr implements fuse.RawFileSystem.
func (h *attributeHandler) ListXAttr(_ <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	return copyAttributeNames(buffer, h.getSubject(header.NodeId).getInfo())
}

func copyAttributeNames(buffer []byte, info cowstore.FileInfo) (uint32, fuse.Status) {
	var names []byte
	for _, name := range slices.Sorted(maps.Keys(info.ExtendedAttributes)) {
		if strings.HasPrefix(name, userNamespace) {
			names = append(append(names, name...), 0)
		}
	}
	return copyReply(buffer, names)
}

func copyReply(buffer, reply []byte) (uint32, fuse.Status) {
	if copy(buffer, reply) < len(reply) {
		return uint32(len(reply)), fuse.ERANGE
	}
	return uint32(len(reply)), fuse.OK
}

// SetXAttr implements fuse.RawFileSystem.
func (h *attributeHandler) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	value, flags := bytes.Clone(value), in.Flags // The edit outlives the request's buffers.
	return h.editExtendedAttributes(&in.InHeader, name, cowstore.WithExtendedAttribute(name, value),
		func(attributes map[string][]byte) error {
			_, exists := attributes[name]
			attributes[name] = value
			switch {
			case exists && flags&unix.XATTR_CREATE != 0:
				return syscall.EEXIST
			case !exists && flags&unix.XATTR_REPLACE != 0:
				return syscall.ENODATA
			}
			return checkExtendedAttributes(attributes)
		})
}

// checkExtendedAttributes anticipates the catalog's checks, whose failure at close would cost the file's content.
func checkExtendedAttributes(attributes map[string][]byte) error {
	totalSize := 0
	for name, value := range attributes {
		if !utf8.ValidString(name) {
			return syscall.EINVAL
		}
		totalSize += len(name) + len(value)
	}
	if totalSize > limits.MaxExtendedAttributesSize {
		return syscall.ENOSPC
	}
	return nil
}

// RemoveXAttr implements fuse.RawFileSystem.
func (h *attributeHandler) RemoveXAttr(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return h.editExtendedAttributes(header, name, cowstore.WithoutExtendedAttribute(name),
		func(attributes map[string][]byte) error {
			if _, exists := attributes[name]; !exists {
				return syscall.ENODATA
			}
			delete(attributes, name)
			return nil
		})
}

// editExtendedAttributes passes edit a copy of the inode's attributes, because readers use the map without the mutex.
func (h *attributeHandler) editExtendedAttributes(
	header *fuse.InHeader, name string, change cowstore.OperationOption, edit func(map[string][]byte) error,
) fuse.Status {
	n := h.getSubject(header.NodeId)
	return h.convertError(h.changeAttribute(header.Unique, n, func(info *cowstore.FileInfo) error {
		attributes := map[string][]byte{}
		maps.Copy(attributes, info.ExtendedAttributes)
		info.ExtendedAttributes = attributes
		return edit(attributes)
	}, change))
}
