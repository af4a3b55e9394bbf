package rpc

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Role is a level of privilege. Each role includes the lower ones.
type Role uint8

// The roles, from lowest to highest.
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

// Peer is the identity of a caller. With TLS, Name is its certificate's common name and Role the organizational unit.
type Peer struct {
	Name string
	Role Role
	// CredentialID is the serial number in the certificate's subject. It is 0 for nodes and the initial administrator.
	CredentialID uint64
}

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
