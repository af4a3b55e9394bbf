package namespace

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ExclusiveLocks is written by package locks. Its key is the lease and the file's identity. A row of a lease that has
// ended grants nothing.
var ExclusiveLocks = state.NewTable[protocol.LockSet](190)

// GetLiveLease returns nil unless the lease is live.
func GetLiveLease(reader state.Reader, lease uint64) *catalogpb.Lease {
	return liveLeases.Get(reader, state.NewKey(lease))
}

// GetLeaseHost returns the host name that a lease's client has reported.
func GetLeaseHost(reader state.Reader, lease uint64) string {
	return leaseClients.Get(reader, state.NewKey(lease)).GetHost()
}

// GetLastID returns a number that no existing inode or version exceeds, and that every later one does.
func GetLastID(reader state.Reader) uint64 { return lastID.Get(reader) }

// FindLockedFile returns the last path of set's file, which must be readable, and its current version, which is nil if
// the file has been removed or replaced.
func FindLockedFile(
	reader state.Reader, permissions access.Permissions, set *protocol.LockSet,
) (path string, file *protocol.FileInfo, err error) {
	if lockrange.GetName(set) != "" {
		response, err := LookUpLockedName(reader, permissions, set)
		return response.GetFile().GetPath(), nil, err
	}
	path, _ = findInodePath(reader, findSuccessor(reader, set.Inode))
	if resolved, err := resolvePath(reader, path); err == nil && resolved.file.ResolveIdentity() == set.Identity {
		resolved.file.Path = path
		return path, resolved.file, checkLockGrant(permissions, path, set)
	}
	if path != "" && set.Identity >= lockrange.MinPrivateIdentity {
		return path, nil, checkLockGrant(permissions, path, set)
	}
	path, isKnown := findInodePath(reader, set.Identity)
	if !isKnown {
		// The file could have been anywhere, but a pin shows that the client has opened it.
		if err = permissions.CheckTree(readLevel, "/"); err != nil && isLockedFilePinned(reader, set) {
			err = nil
		}
		return "", nil, err
	}
	return path, nil, checkLockGrant(permissions, path, set)
}

// isLockedFilePinned also accepts a file's inode, and the version with which it was restored, because versions that
// ended below feature level 3 record no identity.
func isLockedFilePinned(reader state.Reader, set *protocol.LockSet) bool {
	return slices.ContainsFunc(pins.Get(reader, state.NewKey(set.Lease)).GetVersions(), func(version uint64) bool {
		row := versions.Get(reader, state.NewKey(version))
		return version == set.Identity || row.GetInode() == set.Identity || row.GetIdentity() == set.Identity
	})
}

// LookUpLockedName describes the name that set locks, which must be writable and need not exist.
func LookUpLockedName(
	reader state.Reader, permissions access.Permissions, set *protocol.LockSet,
) (*protocol.LookupResponse, error) {
	path, err := resolveCallerPath(reader, permissions, limits.JoinInodePath(set.Inode, lockrange.GetName(set)))
	if err == nil {
		err = permissions.CheckPath(writeLevel, path.String())
	}
	if err != nil {
		return nil, err
	}
	file := summarizeFile(path.String(), cmp.Or(proto.CloneOf(path.file), &protocol.FileInfo{}))
	file.WriteAccess = findWriteAccess(reader, permissions, path)
	if path.file == nil && checkNewEntry(reader, GetLiveLease(reader, set.Lease).GetUser(), path) != nil {
		file.WriteAccess = cmp.Or(file.WriteAccess, &protocol.WriteAccess{})
		file.WriteAccess.RefusesNewEntry = true
	}
	return &protocol.LookupResponse{File: file, LatestVersion: lastID.Get(reader), Revision: reader.Revision()}, nil
}

// checkNewEntry requires that the limits on metadata admit an entry of user at path.
func checkNewEntry(reader state.Reader, user string, path *resolvedPath) error {
	err := checkUserMetadata(reader, user, getUserUsage(reader, user).MetadataBytes+entryOverhead)
	if err != nil || quotaCount.Get(reader) == 0 {
		return err
	}
	return checkAddition(reader, path.names, usage{metadataBytes: entryOverhead})
}

// checkLockGrant keeps path out of its error, because the caller has supplied only a number.
func checkLockGrant(permissions access.Permissions, path string, set *protocol.LockSet) error {
	if !permissions.Allows(readLevel, path) {
		return errcode.PermissionDenied.Errorf("no read grant covers inode %d", set.Inode)
	}
	return nil
}

// checkLocks requires that the exclusive locks which attempt names are still held.
func checkLocks(reader state.Reader, attempt *protocol.Attempt) error {
	if len(attempt.GetLocks()) == 0 || state.GetLevel(reader) < feature.Level2 {
		return nil
	}
	rangeCount := 0
	for _, required := range attempt.Locks {
		rangeCount += max(len(required.Ranges), 1)
		if err := limits.Check("number of locks that a commit requires", rangeCount, limits.MaxLocksPerFile); err != nil {
			return err
		}
		held := ExclusiveLocks.Get(reader, state.NewKey(required.Lease, required.Identity)).GetRanges()
		isLost := GetLiveLease(reader, required.Lease) == nil ||
			slices.ContainsFunc(required.Ranges, func(r *lockrange.Range) bool { return !lockrange.Covers(held, r) })
		if isLost {
			return errcode.LockLost.Errorf("lease %d no longer holds its lock on inode %d", required.Lease, required.Inode)
		}
	}
	return nil
}
