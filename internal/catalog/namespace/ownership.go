package namespace

import (
	"bytes"
	"cmp"
	"math"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Rows share their Ownership messages, so none is changed in place.

// createEntry links a new inode like template at target. It gets the ownership of its directory, because most clients
// set none, and the directory's owner could otherwise not change their files on a shared mount.
func (e *editor) createEntry(target *resolvedPath, template *protocol.FileInfo) error {
	file := e.newInode(template)
	err := e.replaceEntry(target, file)
	file.Ownership = e.parentOwnership
	return err
}

// touchOwningDirectory is touchDirectory that returns the directory's ownership, without reading its row again.
func (e *editor) touchOwningDirectory(key state.Key) *protocol.Ownership {
	if e.touchDirectory(key); bytes.Equal(key, e.touchedKeys[0]) {
		return e.touchedOwnerships[0]
	}
	return e.touchedOwnerships[1]
}

// changeOwnership accepts nil for change.
func (e *editor) changeOwnership(file *protocol.FileInfo, change *protocol.Ownership) {
	if change == nil || e.level < feature.Level3 {
		return
	}
	if e.mirror != nil {
		if file.Ownership = nil; change.UserId == nil && change.GroupId == nil {
			return
		}
	}
	current := cmp.Or(file.Ownership, &protocol.Ownership{})
	file.Ownership = &protocol.Ownership{
		UserId: cmp.Or(change.UserId, current.UserId), GroupId: cmp.Or(change.GroupId, current.GroupId),
	}
}

func validateOwnership(ownership *protocol.Ownership) error {
	if max(ownership.GetUserId(), ownership.GetGroupId()) == math.MaxUint32 {
		return errcode.InvalidArgument.Errorf("%d is not a valid uid or gid", uint32(math.MaxUint32))
	}
	return nil
}
