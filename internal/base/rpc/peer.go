package rpc

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Role is the class of an identity. An administrator may call a user's methods. What a server may call depends on
// its NodeKind.
type Role uint8

// The roles.
const (
	RoleUser Role = iota
	RoleAdmin
	RoleServer
)

var roleNames = []string{"user", "admin", "server"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index < 0 {
		return 0, errcode.InvalidArgument.Errorf("role %q is not one of %v", name, roleNames)
	}
	return Role(index), nil
}

// NodeKind is what an identity with RoleServer is to the cluster.
type NodeKind string

// The kinds of node.
const (
	// KindCatalog is a member of the catalog.
	KindCatalog     NodeKind = "catalog replica"
	KindBlockServer NodeKind = "block server"
	// KindProxy forwards the requests of clients and block servers. It has no CA key, and no rights of its own to files.
	KindProxy NodeKind = "proxy"
	// KindRemoved is a removed block server, which may still hold the last copy of a block.
	KindRemoved NodeKind = "removed block server"
	// KindUnlisted is any other: a catalog replica that joins or was removed, or a command that uses authority.toml.
	KindUnlisted NodeKind = "node outside the membership"
)

// AllKinds lists every NodeKind.
var AllKinds = []NodeKind{KindCatalog, KindBlockServer, KindProxy, KindRemoved, KindUnlisted}

// UnremovedKinds is AllKinds without KindRemoved.
var UnremovedKinds = []NodeKind{KindCatalog, KindBlockServer, KindProxy, KindUnlisted}

// Peer is the identity of a caller. With TLS, Name is its certificate's common name and Role the organizational unit.
type Peer struct {
	Name string
	Role Role
	// CredentialID is the serial number in the certificate's subject. It is 0 for nodes and the initial administrator.
	CredentialID uint64
	// Kind is KindCatalog, KindBlockServer or KindProxy in a node's certificate, unless v0.1.0 issued it.
	Kind       NodeKind
	Delegation Delegation
}

// IsProxy reports whether the identity is that of a standalone proxy.
func (p Peer) IsProxy() bool { return p.Role == RoleServer && p.Kind == KindProxy }

// IsRegistered reports whether the identity was issued to a registered user.
func (p Peer) IsRegistered() bool { return p.CredentialID != 0 }

// IsRevocable reports whether the identity is a registered user's or the initial administrator's.
func (p Peer) IsRevocable() bool { return p.IsRegistered() || p.Role == RoleAdmin }

// GetPrincipal returns the name under which the caller owns leases.
// A server's has a character that no user name may have.
func (p Peer) GetPrincipal() string {
	if p.Role == RoleServer {
		return "server:" + p.Name
	}
	return p.Name
}

type peerKey struct{}

// WithPeer attaches the caller's identity to the context of a request.
func WithPeer(ctx context.Context, peer Peer) context.Context {
	return context.WithValue(ctx, peerKey{}, peer)
}

// GetPeer returns the identity that WithPeer attached, or a nameless user.
func GetPeer(ctx context.Context) Peer {
	peer, _ := ctx.Value(peerKey{}).(Peer)
	return peer
}
