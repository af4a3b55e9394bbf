package protocol

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods of the catalog leader for users, quotas and the audit log.
var (
	// AddUser is idempotent for one credential ID.
	AddUser    = rpc.NewMethod[User, KeyPair](140, "AddUser", rpc.RoleAdmin)
	ListUsers  = rpc.NewMethod[Empty, UserList](141, "ListUsers", rpc.RoleAdmin)
	RevokeUser = rpc.NewMethod[RevokeUserRequest, AccessChange](142, "RevokeUser", rpc.RoleAdmin)
	SetGrant   = rpc.NewMethod[SetGrantRequest, AccessChange](143, "SetGrant", rpc.RoleAdmin)
	// RenewCertificate issues a new key and certificate with the caller's own identity.
	RenewCertificate = rpc.NewMethod[Empty, KeyPair](144,
		"RenewCertificate", rpc.RoleUser, rpc.KindCatalog, rpc.KindBlockServer, rpc.KindProxy)
	ListRevocations = rpc.NewMethod[ListRevocationsRequest, RevocationList](145,
		"ListRevocations", rpc.RoleServer, rpc.KindBlockServer, rpc.KindProxy, rpc.KindRemoved, rpc.KindUnlisted)
	// AuthorizeUpload returns errcode.PermissionDenied unless the user has a write grant.
	AuthorizeUpload = rpc.NewMethod[User, Empty](146,
		"AuthorizeUpload", rpc.RoleServer, rpc.KindBlockServer, rpc.KindRemoved)
	// AuthorizeDownload returns errcode.PermissionDenied unless the user may read some path.
	AuthorizeDownload = rpc.NewMethod[User, Empty](490,
		"AuthorizeDownload", rpc.RoleServer, rpc.KindBlockServer, rpc.KindRemoved, rpc.KindProxy)

	SetQuota = rpc.NewMethod[Quota, Empty](150, "SetQuota", rpc.RoleAdmin)
	// ListQuotas returns the quotas on the paths that the caller may read.
	ListQuotas = rpc.NewMethod[Empty, QuotaList](151, "ListQuotas", rpc.RoleUser)

	ListAuditRecords = rpc.NewMethod[ListAuditRecordsRequest, AuditPage](155, "ListAuditRecords", rpc.RoleAdmin)
	// ForwardAuditRecord appends the record of a call that a replica served without a leader.
	ForwardAuditRecord = rpc.NewMethod[AuditRecord, Empty](156, "ForwardAuditRecord", rpc.RoleServer, rpc.KindCatalog)
	// FlushAuditQueue asks any replica to forward such records now.
	FlushAuditQueue = rpc.NewMethod[Empty, Empty](157, "FlushAuditQueue", rpc.RoleServer, rpc.KindCatalog)
	// ReadAuditArchive reads the files of any replica.
	ReadAuditArchive = rpc.NewMethod[ReadAuditArchiveRequest, AuditArchivePage](
		511, "ReadAuditArchive", rpc.RoleServer, rpc.KindCatalog)
)

// ComputeFingerprint returns 0 for an empty list. Credential IDs are random, so a polynomial hash suffices.
func (l *RevocationList) ComputeFingerprint() (fingerprint uint64) {
	for _, ids := range [][]uint64{l.CredentialIds, l.ValidCredentialIds} {
		for _, id := range ids {
			fingerprint = 31*fingerprint + id
		}
		fingerprint = 31*fingerprint + uint64(len(ids))
	}
	for _, restriction := range l.Restrictions {
		fingerprint = 31*fingerprint + restriction.CredentialId + restriction.Revision
	}
	return fingerprint
}

// IsRevoked reports whether the list revokes credentialID.
func (l *RevocationList) IsRevoked(credentialID uint64) bool {
	_, isRevoked := slices.BinarySearch(l.GetCredentialIds(), credentialID)
	return isRevoked
}

// CheckPeer refuses a peer whose credentials the list revokes.
func (l *RevocationList) CheckPeer(peer rpc.Peer) error {
	if peer.IsRevocable() && l.IsRevoked(peer.CredentialID) {
		return errcode.PermissionDenied.Errorf("the credentials of user %q are revoked", peer.Name)
	}
	return nil
}
