package namespace

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Authorization precedes every other check of a path, so that a refusal reveals nothing about an unreadable entry.

const (
	readLevel  = protocol.Grant_READ
	writeLevel = protocol.Grant_WRITE
)

func loadCallerPermissions(reader state.Reader, caller *catalogpb.Caller) access.Permissions {
	peer := rpc.Peer{Name: caller.User, CredentialID: caller.CredentialId}
	if caller.Admin {
		peer.Role = rpc.RoleAdmin
	}
	return access.LoadPermissions(reader, peer)
}

// cleanPath returns the canonical form of a path that validatePaths has accepted.
func cleanPath(path string) string {
	cleaned, _ := limits.CleanPath(path)
	return cleaned
}

// authorizeOperation requires the grants for operation, whose path is target.
func (e *editor) authorizeOperation(target *resolvedPath, operation *protocol.Operation) error {
	permissions := e.permissions
	if permissions.IsAdmin() {
		return nil
	}
	path := target.String()
	if err := permissions.CheckPath(writeLevel, path); err != nil {
		return err
	}
	switch kind := operation.Kind.(type) {
	case *protocol.Operation_Write:
		if base := kind.Write.BaseVersion; base != 0 && base != target.file.GetVersion() {
			return authorizeBase(e.tx, permissions, e.transactions[0], base)
		}
	case *protocol.Operation_Clone:
		return permissions.CheckPath(readLevel, cleanPath(kind.Clone.SourcePath))
	case *protocol.Operation_Rename:
		return cmp.Or(permissions.CheckTree(writeLevel, cleanPath(kind.Rename.SourcePath)),
			permissions.CheckTree(writeLevel, path))
	case *protocol.Operation_Remove, *protocol.Operation_Restore:
		return permissions.CheckTree(writeLevel, path)
	}
	return nil
}

// AuthorizeMerge requires the grants for a merge-mode patch whose path is valid.
func AuthorizeMerge(reader state.Reader, peer rpc.Peer, request *protocol.MergeRequest) error {
	permissions := access.LoadPermissions(reader, peer)
	return cmp.Or(
		authorizeWrite(reader, permissions, request.Path),
		authorizeBase(reader, permissions, request.Attempt.Transaction, request.BaseVersion),
	)
}

// NewWriteAuthorizer returns a function that requires that ctx's peer may write path.
func NewWriteAuthorizer(database *state.Database) func(ctx context.Context, path string) error {
	return func(ctx context.Context, path string) error {
		checkGrant := func(reader state.Reader) error {
			return authorizeWrite(reader, access.LoadPermissions(reader, rpc.GetPeer(ctx)), path)
		}
		if database.ReadLocal(checkGrant) == nil {
			return nil
		}
		// The local state may lack a recent grant.
		return database.Read(ctx, checkGrant)
	}
}

func authorizeWrite(reader state.Reader, permissions access.Permissions, path string) error {
	path, err := expandPath(reader, permissions, path)
	return cmp.Or(err, permissions.CheckPath(writeLevel, path))
}

// authorizeDirectoryClone requires the grants for request, and returns it with absolute paths.
func authorizeDirectoryClone(
	reader state.Reader, caller *catalogpb.Caller, request *protocol.CloneDirectoryRequest,
) (*protocol.CloneDirectoryRequest, error) {
	permissions := loadCallerPermissions(reader, caller)
	expanded := proto.CloneOf(request)
	var sourceError, pathError, readError error
	// loadPastSource checks the grants of a view's entries.
	if request.View == nil {
		expanded.SourcePath, sourceError = expandPath(reader, permissions, request.SourcePath)
		readError = permissions.CheckTree(readLevel, expanded.SourcePath)
	}
	expanded.Path, pathError = expandPath(reader, permissions, request.Path)
	return expanded, cmp.Or(sourceError, pathError, readError, permissions.CheckTree(writeLevel, expanded.Path))
}

// authorizeRestoredTree requires a read grant for all of a deleted entry, at the path at which it was deleted.
func authorizeRestoredTree(permissions access.Permissions, entry *storedEntry) error {
	if _, path := entry.findDeletion(); path != "" {
		return permissions.CheckTree(readLevel, path)
	}
	return nil
}

// authorizeBase accepts a base that is readable, or that transaction's lease pinned while it was.
func authorizeBase(reader state.Reader, permissions access.Permissions, transaction, base uint64) error {
	if isVersionForbidden(reader, permissions, base) {
		leaseKey := state.NewKey(uint64(block.TransactionID(transaction).Lease()))
		if _, isPinned := slices.BinarySearch(pins.Get(reader, leaseKey).GetVersions(), base); !isPinned {
			return errcode.PermissionDenied.Errorf("no read grant covers base version %d", base)
		}
	}
	return nil
}

// isVersionForbidden reports whether version exists and no read grant covers its file's last path.
func isVersionForbidden(reader state.Reader, permissions access.Permissions, version uint64) bool {
	if readsTree(permissions, "/") {
		return false
	}
	row := versions.Get(reader, state.NewKey(version))
	if row == nil {
		return false
	}
	if path, ok := findInodePath(reader, row.Inode); ok {
		return !permissions.Allows(readLevel, path)
	}
	// Only pins keep the version, and its file could have been anywhere.
	return true
}

func readsTree(permissions access.Permissions, path string) bool {
	return permissions.Allows(readLevel, path) && permissions.CheckTree(readLevel, path) == nil
}

// resolveVisiblePath is resolveCallerPath for a caller who may read path, or for whom it is a directory above a
// readable path.
func resolveVisiblePath(reader state.Reader, permissions access.Permissions, path string) (*resolvedPath, error) {
	resolved, err := resolveCallerPath(reader, permissions, path)
	if err != nil || permissions.IsAdmin() ||
		resolved.file.GetType() == directoryType && permissions.IsVisible(resolved.String()) {
		return resolved, err
	}
	return resolved, permissions.CheckPath(readLevel, resolved.String())
}
