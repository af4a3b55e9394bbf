package access

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func loadRevocations(reader state.Reader) *protocol.RevocationList {
	return cmp.Or(revocations.Get(reader, revocationsKey), &protocol.RevocationList{})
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
		return cmp.Or(cmp.Compare(left.CredentialId, right.CredentialId), cmp.Compare(right.Revision, left.Revision))
	})
	union.Restrictions = slices.CompactFunc(restrictions, func(left, right *protocol.Restriction) bool {
		return left.CredentialId == right.CredentialId
	})
	return union
}

func mergeIDs(first, second []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// RestoreRevocations applies a list that may be newer than the restored state of backupRevision, so that nobody regains
// access. It also revokes the users who were added after the backup, because `user revoke` could not name them.
func RestoreRevocations(tx *state.Tx, backupRevision uint64, saved *protocol.RevocationList) {
	isRegistered, isRestricted := map[uint64]bool{}, map[uint64]bool{}
	for _, restriction := range saved.GetRestrictions() {
		isRestricted[restriction.CredentialId] = restriction.Revision > backupRevision
	}
	for _, user := range listUsers(tx) {
		switch isRegistered[user.CredentialId] = true; {
		case saved.IsRevoked(user.CredentialId):
			users.Delete(tx, newUserKey(user.Name))
		case isRestricted[user.CredentialId]:
			user.Grants = nil
			users.Put(tx, newUserKey(user.Name), user)
		}
	}
	unregisteredIDs := slices.DeleteFunc(slices.Clone(saved.GetValidCredentialIds()), func(id uint64) bool {
		return isRegistered[id]
	})
	extendRevocations(tx, MergeRevocations(saved, &protocol.RevocationList{CredentialIds: unregisteredIDs}))
}
