// Package access keeps the users, their grants and the revoked credentials in the catalog's replicated state.
// Package namespace enforces the grants, and package node the revocations.
package access

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// InitialAdminName is the administrator that is created with the cluster, and is not a registered user.
const InitialAdminName = "admin"

// Service answers the RPCs that manage users.
type Service struct {
	// WaitForAuthorizedWork returns once the entries that were authorized outside the log before the call are applied.
	WaitForAuthorizedWork func(context.Context)
	// WaitUntilSaved returns nil once list would outlast a restore, or after a timeout the witnesses that lack it.
	WaitUntilSaved func(ctx context.Context, list *protocol.RevocationList) []string

	database  *state.Database
	authority auth.KeyPair
	// identities is nil until SetIdentities is called.
	identities atomic.Pointer[protocol.IdentityList]
}

// NewService returns the service of one catalog replica. authority is zero in an insecure cluster.
func NewService(database *state.Database, authority auth.KeyPair) *Service {
	return &Service{
		database: database, authority: authority, WaitForAuthorizedWork: func(context.Context) {},
		WaitUntilSaved: func(context.Context, *protocol.RevocationList) []string { return nil },
	}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.AddUser, s.AddUser)
	rpc.Handle(mux, protocol.ListUsers, s.listUsers)
	rpc.Handle(mux, protocol.RevokeUser, s.revokeUser)
	rpc.Handle(mux, protocol.SetGrant, s.SetGrant)
	rpc.Handle(mux, protocol.RenewCertificate, s.renewCertificate)
	rpc.Handle(mux, protocol.ListRevocations, s.listRevocations)
	rpc.Handle(mux, protocol.GetRestrictionMark, s.getRestrictionMark)
	rpc.Handle(mux, protocol.AuthorizeUpload, s.authorizeUpload)
	rpc.Handle(mux, protocol.AuthorizeDownload, s.authorizeDownload)
}

// NewPeer returns the identity in user's certificates.
func NewPeer(user *protocol.User) rpc.Peer {
	peer := rpc.Peer{Name: user.Name, CredentialID: user.CredentialId}
	if user.Admin {
		peer.Role = rpc.RoleAdmin
	}
	return peer
}

// AddUser registers a user without grants, and returns the user's credentials.
func (s *Service) AddUser(ctx context.Context, user *protocol.User) (*protocol.KeyPair, error) {
	peer := NewPeer(user)
	switch err := config.ValidateName(user.Name); {
	case err != nil:
		return nil, errcode.InvalidArgument.Errorf("%w", err)
	case user.Name == InitialAdminName:
		return nil, errcode.Conflict.Errorf("name %q is reserved for the initial administrator", user.Name)
	case !peer.IsRegistered():
		return nil, errcode.InvalidArgument.Errorf("user %q has no credential_id", user.Name)
	}
	issued, err := s.issueCertificate(ctx, peer)
	if err == nil {
		_, err = addUserCommand.Propose(ctx, s.database, user)
	}
	return issued, err
}

func (s *Service) renewCertificate(ctx context.Context, _ *protocol.Empty) (*protocol.KeyPair, error) {
	// The credential ID is kept, so a revocation covers every certificate that the user has ever obtained.
	return s.issueCertificate(ctx, rpc.GetPeer(ctx))
}

func (s *Service) listUsers(ctx context.Context, _ *protocol.Empty) (*protocol.UserList, error) {
	list := &protocol.UserList{}
	return list, s.database.Read(ctx, func(reader state.Reader) error {
		list.Users = listUsersWithInitialAdmin(reader)
		return nil
	})
}

func (s *Service) revokeUser(ctx context.Context, request *protocol.RevokeUserRequest) (*protocol.AccessChange, error) {
	_, err := revokeUserCommand.Propose(ctx, s.database, request)
	return s.finishChange(ctx, err, func(reader state.Reader) *protocol.RevocationList {
		return &protocol.RevocationList{CredentialIds: OmitRestoreRevocations(loadRevocations(reader)).CredentialIds}
	})
}

// finishChange follows a command that returned err, and may have added the result of loadLosses to the revocations.
func (s *Service) finishChange(
	ctx context.Context, err error, loadLosses func(state.Reader) *protocol.RevocationList,
) (*protocol.AccessChange, error) {
	if s.WaitForAuthorizedWork(ctx); err != nil {
		return nil, err
	}
	var losses *protocol.RevocationList
	err = s.database.ReadLocal(func(reader state.Reader) error {
		losses = loadLosses(reader)
		return nil
	})
	if err != nil {
		return nil, errcode.OutcomeUnknown.Errorf("read the revocations after the change: %s", err.Error())
	}
	if proto.Size(losses) == 0 {
		return &protocol.AccessChange{}, nil
	}
	return &protocol.AccessChange{UnsavedWitnesses: s.WaitUntilSaved(ctx, losses)}, nil
}

// SetGrant sets a user's level for a whole subtree.
func (s *Service) SetGrant(ctx context.Context, request *protocol.SetGrantRequest) (*protocol.AccessChange, error) {
	path, err := limits.CleanPath(request.Grant.GetPath())
	if err != nil {
		return nil, err
	}
	if level := request.Grant.Level; level < protocol.Grant_NONE || level > protocol.Grant_WRITE {
		return nil, errcode.InvalidArgument.Errorf("grant has the unknown level=%d", level)
	}
	request.Grant.Path = path
	_, err = setGrantCommand.Propose(ctx, s.database, request)
	return s.finishChange(ctx, err, func(reader state.Reader) *protocol.RevocationList {
		credentialID := users.Get(reader, newUserKey(request.Name)).GetCredentialId()
		isUnaffected := func(restriction *protocol.Restriction) bool {
			return restriction.CredentialId != credentialID || request.Grant.Level == protocol.Grant_WRITE
		}
		restrictions := OmitRestoreRevocations(loadRevocations(reader)).Restrictions
		return &protocol.RevocationList{Restrictions: slices.DeleteFunc(restrictions, isUnaffected)}
	})
}

// listRevocations answers after a read barrier, so that a block server never keeps polling a partitioned replica.
func (s *Service) listRevocations(
	ctx context.Context, request *protocol.ListRevocationsRequest,
) (*protocol.RevocationList, error) {
	if err := s.database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return s.ListLocalRevocations(ctx, request)
}

// SetIdentities takes ownership of list, and adds it to the following answers to ListRevocations.
func (s *Service) SetIdentities(list *protocol.IdentityList) {
	list.Fingerprint = hashIdentities(list, list.KeptBytesByWriter)
	s.identities.Store(list)
}

// ListLocalRevocations answers ListRevocations from this replica's state, which may be stale.
func (s *Service) ListLocalRevocations(
	_ context.Context, request *protocol.ListRevocationsRequest,
) (*protocol.RevocationList, error) {
	list := &protocol.RevocationList{SupportsIdentities: request.IdentitiesFingerprint != nil}
	identities := s.identities.Load()
	if known := request.IdentitiesFingerprint; known != nil && *known != identities.GetFingerprint() {
		list.Identities = identities
	}
	return list, s.database.ReadLocal(func(reader state.Reader) error {
		if current := loadRevocations(reader); current.ComputeFingerprint() != request.Fingerprint {
			proto.Merge(list, current)
		}
		return nil
	})
}
