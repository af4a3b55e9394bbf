package namespace

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// One unreadable tree node stops the reclamation of its whole family (R9), and a read grant suffices to add a version
// to a family. So the leader reads the new nodes of a foreign write: one by a user who may not write the file that has
// the family's oldest version.

const (
	// maxCachedOriginCount takes about 40 MiB. Each miss opens a Pebble iterator on a commit's critical path.
	maxCachedOriginCount = 1 << 20
	// verificationWaitTimeout bounds one AwaitVerification request.
	verificationWaitTimeout = time.Second
)

// originCache maps a family to the inode of its oldest version. Finding that skips the rows of all purged versions.
type originCache struct {
	mutex  sync.Mutex
	inodes map[uint64]uint64
}

func (c *originCache) findInode(reader state.Reader, family uint64) uint64 {
	c.mutex.Lock()
	inode, ok := c.inodes[family]
	c.mutex.Unlock()
	if ok {
		return inode
	}
	for key := range versionRoots.ScanPrefix(reader, state.NewKey(family)) {
		if inode = versions.Get(reader, state.NewKey(key.Uint64(1))).GetInode(); inode != 0 {
			break
		}
	}
	if inode == 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.inodes == nil || len(c.inodes) >= maxCachedOriginCount {
		c.inodes = map[uint64]uint64{}
	}
	c.inodes[family] = inode
	return inode
}

func (c *originCache) forgetFamily(family uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.inodes, family)
}

// verifyForeignTrees returns a refusal if a foreign write has a missing or malformed tree node.
func (s *Service) verifyForeignTrees(ctx context.Context, command *catalogpb.Commit) (*protocol.CommitResult, error) {
	if command.Caller.Admin || s.options.VerifyTree == nil {
		return nil, nil
	}
	bases, err := s.findForeignBases(command)
	if err != nil {
		return nil, err
	}
	for index, base := range bases {
		if base == nil {
			continue
		}
		operation := command.Request.Operations[index]
		switch err := s.options.VerifyTree(ctx, base, operation.GetWrite().Root); {
		case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.UnsupportedVersion):
			refusal := newRefusal(errcode.Corrupt.Errorf("the new tree of %q is unreadable: %s", operation.Path, err.Error()))
			refusal.FailedOperation = uint32(index)
			return refusal, nil
		case err != nil:
			return nil, err
		}
	}
	return nil, nil
}

// AwaitVerification serves protocol.AwaitVerification. It leaves the report of a failed verification to the commit.
func (s *Service) AwaitVerification(
	ctx context.Context, write *protocol.WriteFile,
) (*protocol.VerificationStatus, error) {
	caller, status := s.newCaller(ctx), &protocol.VerificationStatus{}
	if err := validateRoot(write.Root); err != nil || caller.Admin || s.options.VerifyTree == nil {
		return status, err
	}
	var base *protocol.Root
	// A replica that does not lead may lack the base.
	err := s.options.Database.Read(ctx, func(reader state.Reader) error {
		if permissions := loadCallerPermissions(reader, caller); permissions.CheckTree(writeLevel, "/") != nil {
			base = s.findForeignBase(reader, permissions, write)
		}
		return nil
	})
	if err != nil || base == nil {
		return status, err
	}
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, verificationWaitTimeout)
	defer cancel()
	if err := s.options.VerifyTree(ctx, base, write.Root); errors.Is(err, errcode.NotLeader) {
		return nil, err
	} else if err != nil {
		status.IsRunning = ctx.Err() != nil
	}
	return status, nil
}

// findForeignBases returns, by operation, the base of each foreign write of an undecided attempt.
func (s *Service) findForeignBases(command *catalogpb.Commit) (bases []*protocol.Root, err error) {
	operations := command.Request.Operations
	if !slices.ContainsFunc(operations, func(o *protocol.Operation) bool { return mayDamageFamily(o.GetWrite()) }) {
		return nil, nil
	}
	err = s.readLocal(func(reader state.Reader) {
		permissions := addStagingGrant(loadCallerPermissions(reader, command.Caller), command.Request.Mirror.GetPath())
		if permissions.CheckTree(writeLevel, "/") == nil {
			return
		}
		for index, operation := range operations {
			if base := s.findForeignBase(reader, permissions, operation.GetWrite()); base != nil {
				if bases == nil {
					bases = make([]*protocol.Root, len(operations))
				}
				bases[index] = base
			}
		}
		if bases != nil && !GetOutcome(reader, command.Caller.User, command.Request.Attempt).isUndecided() {
			bases = nil
		}
	})
	return bases, err
}

// mayDamageFamily reports whether write, which may be nil, adds a malformed root or one with nodes to a family.
func mayDamageFamily(write *protocol.WriteFile) bool {
	if write.GetBaseVersion() == 0 {
		return false
	}
	root, err := tree.DecodeRoot(write.Root)
	return err != nil || root.Height() > 0 && !root.Pointer.IsHole()
}

// findForeignBase takes the family from the new root, so that a usual write reads no row of its base. checkBase refuses
// a root whose base has another family.
func (s *Service) findForeignBase(
	reader state.Reader, permissions access.Permissions, write *protocol.WriteFile,
) *protocol.Root {
	if !mayDamageFamily(write) {
		return nil
	}
	path, ok := findInodePath(reader, s.origins.findInode(reader, write.Root.Family))
	if !ok {
		// The cached origin is purged, so a later version is the oldest.
		s.origins.forgetFamily(write.Root.Family)
		path, ok = findInodePath(reader, s.origins.findInode(reader, write.Root.Family))
	}
	if ok && permissions.Allows(writeLevel, path) {
		return nil
	}
	return GetVersionRoot(reader, write.BaseVersion)
}
