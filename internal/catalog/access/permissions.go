package access

import (
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Permissions are the grants of one caller at one revision. Its methods take canonical paths.
type Permissions struct {
	user string
	// grants are sorted by path, so each follows those above it.
	grants  []*protocol.Grant
	isAdmin bool
	// reservesStaging is set from feature level 3 on: see findPathLevel.
	reservesStaging bool
	stagingPath     string
}

var sharedUsers = state.SharedRows[protocol.User]{Table: users}

// LoadPermissions returns what peer may do. A user who is not registered with peer's credential ID has no grants.
func LoadPermissions(reader state.Reader, peer rpc.Peer) Permissions {
	if peer.Role >= rpc.RoleAdmin && !peer.IsRegistered() {
		return Permissions{user: peer.Name, isAdmin: true}
	}
	user := sharedUsers.Get(reader, newUserKey(peer.Name))
	if user == nil || user.CredentialId != peer.CredentialID {
		return Permissions{user: peer.Name}
	}
	return Permissions{
		user: peer.Name, grants: user.Grants, isAdmin: user.Admin,
		reservesStaging: state.GetLevel(reader) >= feature.Level3,
	}
}

// IsAdmin reports whether every path is writable without a grant.
func (p Permissions) IsAdmin() bool { return p.isAdmin }

// Allows reports whether the caller has level at path.
func (p Permissions) Allows(level protocol.Grant_Level, path string) bool {
	return p.isAdmin || p.findPathLevel(path) >= level
}

// IsVisible reports whether path is readable, or is an ancestor of a readable path.
func (p Permissions) IsVisible(path string) bool {
	return p.Allows(protocol.Grant_READ, path) || slices.ContainsFunc(p.grants, func(grant *protocol.Grant) bool {
		return grant.Level >= protocol.Grant_READ && limits.ContainsPath(path, grant.Path)
	})
}

// IsListable reports whether the entry at path is readable, or is a directory above a readable path.
func (p Permissions) IsListable(path string, isDirectory bool) bool {
	return p.Allows(protocol.Grant_READ, path) || isDirectory && p.IsVisible(path)
}

// CheckPath requires level at path. The error does not reveal whether path exists.
func (p Permissions) CheckPath(level protocol.Grant_Level, path string) error {
	if p.Allows(level, path) {
		return nil
	}
	return errcode.PermissionDenied.Errorf("user %q has no %s grant for %q", p.user, FormatLevel(level), path)
}

// CheckTree requires level at path and everywhere below it.
func (p Permissions) CheckTree(level protocol.Grant_Level, path string) error {
	for _, grant := range p.grants {
		if grant.Level < level && limits.ContainsPath(path, grant.Path) {
			return p.CheckPath(level, grant.Path)
		}
	}
	return p.CheckPath(level, path)
}

// FormatLevel returns "none", "read" or "write".
func FormatLevel(level protocol.Grant_Level) string { return strings.ToLower(level.String()) }

func findLevel(grants []*protocol.Grant, path string) protocol.Grant_Level {
	for _, grant := range slices.Backward(grants) {
		if limits.ContainsPath(grant.Path, path) {
			return grant.Level
		}
	}
	return protocol.Grant_NONE
}

// isRestriction reports whether added lowers the level of any path.
func isRestriction(grants []*protocol.Grant, added *protocol.Grant) bool {
	return findLevel(grants, added.Path) > added.Level || slices.ContainsFunc(grants, func(grant *protocol.Grant) bool {
		return grant.Level > added.Level && limits.ContainsPath(added.Path, grant.Path)
	})
}

// replaceGrants gives the whole subtree of added its level. It stores no grant that repeats the inherited level.
func replaceGrants(grants []*protocol.Grant, added *protocol.Grant) []*protocol.Grant {
	grants = slices.DeleteFunc(grants, func(grant *protocol.Grant) bool {
		return limits.ContainsPath(added.Path, grant.Path)
	})
	if findLevel(grants, added.Path) != added.Level {
		grants = append(grants, added)
	}
	slices.SortFunc(grants, func(left, right *protocol.Grant) int { return strings.Compare(left.Path, right.Path) })
	return grants
}
