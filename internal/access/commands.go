package access

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/limits"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

var (
	users       = state.NewTable[protocol.User](140)           // name
	revocations = state.NewTable[protocol.RevocationList](141) // revocationsKey

	revocationsKey = state.NewKey(0)

	addUserCommand    = state.NewCommand[protocol.User, protocol.Empty](140, "AddUser")
	revokeUserCommand = state.NewCommand[protocol.RevokeUserRequest, protocol.Empty](141, "RevokeUser")
	setGrantCommand   = state.NewCommand[protocol.SetGrantRequest, protocol.Empty](142, "SetGrant")
)

// RegisterCommands adds the package's commands to machine.
func RegisterCommands(machine *state.Machine) {
	addUserCommand.Register(machine, applyAddUser)
	revokeUserCommand.Register(machine, applyRevokeUser)
	setGrantCommand.Register(machine, applySetGrant)
}

func newUserKey(name string) state.Key { return state.NewKey().AppendText(name) }

func loadUser(reader state.Reader, name string) (*protocol.User, error) {
	user := users.Get(reader, newUserKey(name))
	if user == nil {
		return nil, errcode.NotFound.Errorf("user %q does not exist or is revoked: `cowstore user ls` lists the users", name)
	}
	return user, nil
}

func loadRevocations(reader state.Reader) *protocol.RevocationList {
	return cmp.Or(revocations.Get(reader, revocationsKey), &protocol.RevocationList{})
}

// UniteCredentials returns the sorted union of two lists of credential IDs.
func UniteCredentials(first, second []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func revokeCredentials(tx *state.Tx, credentialIDs ...uint64) *protocol.RevocationList {
	list := loadRevocations(tx)
	list.CredentialIds = UniteCredentials(list.CredentialIds, credentialIDs)
	list.ValidCredentialIds = slices.DeleteFunc(list.ValidCredentialIds, list.IsRevoked)
	revocations.Put(tx, revocationsKey, list)
	return list
}

// RestoreRevocations applies a list that may be newer than the restored state. It repeats the later revocations, and
// revokes the users who were added later, because `user revoke` could not name them.
func RestoreRevocations(tx *state.Tx, saved *protocol.RevocationList) {
	list, isRegistered := revokeCredentials(tx, saved.CredentialIds...), map[uint64]bool{}
	var revokedNames []string
	for _, user := range users.Scan(tx, nil, nil) {
		if isRegistered[user.CredentialId] = true; list.IsRevoked(user.CredentialId) {
			revokedNames = append(revokedNames, user.Name)
		}
	}
	for _, name := range revokedNames {
		users.Delete(tx, newUserKey(name))
	}
	revokeCredentials(tx, slices.DeleteFunc(slices.Clone(saved.ValidCredentialIds), func(id uint64) bool { return isRegistered[id] })...)
}

func applyAddUser(tx *state.Tx, user *protocol.User) (*protocol.Empty, error) {
	list := loadRevocations(tx)
	if list.IsRevoked(user.CredentialId) {
		return nil, errcode.Conflict.Errorf("credential_id=%d of user %q is revoked", user.CredentialId, user.Name)
	}
	key := newUserKey(user.Name)
	if existing := users.Get(tx, key); existing == nil {
		user.Grants = nil
		users.Put(tx, key, user)
		list.ValidCredentialIds = append(list.ValidCredentialIds, user.CredentialId)
		revocations.Put(tx, revocationsKey, list)
	} else if existing.CredentialId != user.CredentialId || existing.Admin != user.Admin {
		return nil, errcode.Conflict.Errorf("user %q already exists: to replace the credentials, revoke the user first", user.Name)
	}
	return &protocol.Empty{}, nil
}

func applyRevokeUser(tx *state.Tx, request *protocol.RevokeUserRequest) (*protocol.Empty, error) {
	user, err := loadUser(tx, request.Name)
	if err != nil {
		return nil, err
	}
	users.Delete(tx, newUserKey(user.Name))
	revokeCredentials(tx, user.CredentialId)
	return &protocol.Empty{}, nil
}

func applySetGrant(tx *state.Tx, request *protocol.SetGrantRequest) (*protocol.Empty, error) {
	user, err := loadUser(tx, request.Name)
	if err != nil {
		return nil, err
	}
	if user.Admin {
		return nil, errcode.InvalidArgument.Errorf("user %q is an administrator, to whom grants do not apply", user.Name)
	}
	user.Grants = replaceGrants(user.Grants, request.Grant)
	users.Put(tx, newUserKey(user.Name), user)
	return &protocol.Empty{}, limits.Check("number of grants of one user", len(user.Grants), limits.MaxGrantsPerUser)
}
