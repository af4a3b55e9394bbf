package access

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"google.golang.org/protobuf/proto"
)

func loadRevocations(reader state.Reader) *protocol.RevocationList {
	return cmp.Or(revocations.Get(reader, revocationsKey), &protocol.RevocationList{})
}

var sharedRevocations = state.SharedRows[protocol.RevocationList]{Table: revocations}

// CheckCredentials refuses a peer whose credentials reader lists as revoked.
func CheckCredentials(reader state.Reader, peer rpc.Peer) error {
	return sharedRevocations.Get(reader, revocationsKey).CheckPeer(peer)
}

func extendRevocations(tx *state.Tx, added *protocol.RevocationList) {
	revocations.Put(tx, revocationsKey, MergeRevocations(loadRevocations(tx), added))
}

func newRestrictionList(tx *state.Tx, user *protocol.User) *protocol.RevocationList {
	return &protocol.RevocationList{
		Restrictions: []*protocol.Restriction{{CredentialId: user.CredentialId, Revision: tx.Revision()}},
	}
}

// MergeRevocations returns the sorted union of two lists, which may be nil. A revoked credential is not valid, and a
// credential keeps only its newest restriction.
func MergeRevocations(first, second *protocol.RevocationList) *protocol.RevocationList {
	union := &protocol.RevocationList{CredentialIds: mergeIDs(first.GetCredentialIds(), second.GetCredentialIds())}
	union.ValidCredentialIds = slices.DeleteFunc(
		mergeIDs(first.GetValidCredentialIds(), second.GetValidCredentialIds()), union.IsRevoked)
	restrictions := slices.Concat(first.GetRestrictions(), second.GetRestrictions())
	slices.SortFunc(restrictions, func(left, right *protocol.Restriction) int {
		return cmp.Or(cmp.Compare(left.CredentialId, right.CredentialId),
			cmp.Compare(getMarkedRevision(right), getMarkedRevision(left)))
	})
	union.Restrictions = slices.CompactFunc(restrictions, func(left, right *protocol.Restriction) bool {
		return left.CredentialId == right.CredentialId
	})
	return union
}

func mergeIDs(first, second []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// level2RestoreMarker is a bit of Restriction.Revision, in place of IsRevokedByRestore.
const level2RestoreMarker = 1 << 63

func newRestoreRestriction(level feature.Level, credentialID, revision uint64) *protocol.Restriction {
	if level < feature.Level3 {
		return &protocol.Restriction{CredentialId: credentialID, Revision: level2RestoreMarker | revision}
	}
	return &protocol.Restriction{CredentialId: credentialID, Revision: revision, IsRevokedByRestore: true}
}

// getMarkedRevision is at least level2RestoreMarker if only a restore has revoked the credential, at any level.
func getMarkedRevision(restriction *protocol.Restriction) uint64 {
	if restriction.IsRevokedByRestore {
		return level2RestoreMarker | restriction.Revision
	}
	return restriction.Revision
}

// OmitRestoreRevocations returns list, which may be nil, as if no restore had revoked a credential. It must precede
// MergeRevocations, so that an administrator's revocation in any list prevails.
func OmitRestoreRevocations(list *protocol.RevocationList) *protocol.RevocationList {
	list = proto.CloneOf(list)
	for _, restriction := range list.GetRestrictions() {
		if id := restriction.CredentialId; getMarkedRevision(restriction) >= level2RestoreMarker {
			restriction.Revision, restriction.IsRevokedByRestore = restriction.Revision&^level2RestoreMarker, false
			list.CredentialIds = slices.DeleteFunc(list.CredentialIds, func(other uint64) bool { return other == id })
			list.ValidCredentialIds = append(list.ValidCredentialIds, id)
		}
	}
	return list
}

// RestoreRevocations applies a list that may be newer than the restored state of backupRevision, so that nobody regains
// access. It also revokes the users who were added after the backup, because `user revoke` could not name them.
// A later restore from a backup that has such a user undoes that, if saved is a result of OmitRestoreRevocations.
func RestoreRevocations(tx *state.Tx, backupRevision uint64, saved *protocol.RevocationList) {
	saved = MergeRevocations(saved, OmitRestoreRevocations(loadRevocations(tx)))
	isRegistered, restrictionRevisions := map[uint64]bool{}, map[uint64]uint64{}
	for _, restriction := range saved.Restrictions {
		restrictionRevisions[restriction.CredentialId] = restriction.Revision
	}
	for _, user := range listUsers(tx) {
		switch isRegistered[user.CredentialId] = true; {
		case saved.IsRevoked(user.CredentialId):
			users.Delete(tx, newUserKey(user.Name))
		case restrictionRevisions[user.CredentialId] > backupRevision:
			user.Grants = nil
			users.Put(tx, newUserKey(user.Name), user)
		}
	}
	unregistered := &protocol.RevocationList{}
	for _, id := range saved.ValidCredentialIds {
		if !isRegistered[id] {
			unregistered.CredentialIds = append(unregistered.CredentialIds, id)
			unregistered.Restrictions = append(unregistered.Restrictions,
				newRestoreRestriction(state.GetLevel(tx), id, restrictionRevisions[id]))
		}
	}
	revocations.Put(tx, revocationsKey, MergeRevocations(saved, unregistered))
}
