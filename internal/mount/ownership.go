package mount

import (
	"cmp"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

// On a shared mount the kernel checks each call against the owners and modes that the mount reports
// (default_permissions). This file has what it leaves to the file system.

// getOwner returns st_uid and st_gid. An ID that is not stored is that of the user who mounted.
func (v *volume) getOwner(ownership cowstore.Ownership) fuse.Owner {
	if !v.isShared {
		return v.owner
	}
	return fuse.Owner{Uid: *cmp.Or(ownership.UserID, &v.owner.Uid), Gid: *cmp.Or(ownership.GroupID, &v.owner.Gid)}
}

// hasSamePermissions reports whether the kernel admits the same users to both entries.
func (v *volume) hasSamePermissions(first, second cowstore.FileInfo) bool {
	return !v.isShared || first.Mode == second.Mode && v.getOwner(first.Ownership) == v.getOwner(second.Ownership)
}

// describeNewEntry returns the mode and the ownership of what the request creates in its directory. bits may include
// the type.
func (v *volume) describeNewEntry(header *fuse.InHeader, bits uint32) (os.FileMode, cowstore.Ownership) {
	mode, owner := filemode.Decode(bits), header.Owner
	if !v.isShared {
		return mode, cowstore.Ownership{}
	}
	// The kernel has just read these attributes for its permission check.
	if parent := v.inodes.getInode(header.NodeId).getInfo(); parent.Mode&os.ModeSetgid != 0 {
		owner.Gid = v.getOwner(parent.Ownership).Gid
		if bits&syscall.S_IFMT == syscall.S_IFDIR {
			mode |= os.ModeSetgid
		}
	}
	return mode, cowstore.Ownership{UserID: &owner.Uid, GroupID: &owner.Gid}
}

// changeOwner serves chown on a shared mount.
func (h *attributeHandler) changeOwner(in *fuse.SetAttrIn, n *kernelInode) error {
	var change cowstore.Ownership
	if id, ok := in.GetUID(); ok {
		change.UserID = &id
	}
	if id, ok := in.GetGID(); ok {
		change.GroupID = &id
	}
	mode := n.getInfo().Mode
	options := []cowstore.OperationOption{cowstore.WithOwnership(change)}
	changesMode := !n.isDirectory() && mode != dropPrivilegeBits(mode)
	if changesMode {
		options = append(options, cowstore.WithMode(dropPrivilegeBits(mode)))
	}
	return h.changeAttribute(in.Unique, n, func(info *cowstore.FileInfo) error {
		info.UserID, info.GroupID = cmp.Or(change.UserID, info.UserID), cmp.Or(change.GroupID, info.GroupID)
		if changesMode {
			info.Mode = dropPrivilegeBits(mode)
		}
		return nil
	}, options...)
}

// dropPrivilegeBits returns the mode of a file after a write or a chown, which HANDLE_KILLPRIV_V2 leaves to the file
// system. Without group execute permission, the set-group-ID bit grants nothing.
func dropPrivilegeBits(mode os.FileMode) os.FileMode {
	if mode&unix.S_IXGRP != 0 {
		mode &^= os.ModeSetgid
	}
	return mode &^ os.ModeSetuid
}
