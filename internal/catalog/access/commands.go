package access

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const initialAdminCredentialID = 0

var (
	users       = state.NewTable[protocol.User](140)           // name
	revocations = state.NewTable[protocol.RevocationList](141) // revocationsKey

	revocationsKey = state.NewKey(0)

	addUserCommand    = state.NewCommand[protocol.User, protocol.Empty](140, "AddUser")
	revokeUserCommand = state.NewIdempotentCommand[protocol.RevokeUserRequest, protocol.Empty](141, "RevokeUser")
	setGrantCommand   = state.NewIdempotentCommand[protocol.SetGrantRequest, protocol.Empty](142, "SetGrant")
)

// RegisterCommands adds the package's commands to machine.
func RegisterCommands(machine *state.Machine) {
	addUserCommand.Register(machine, applyAddUser)
	revokeUserCommand.Register(machine, applyRevokeUser)
	setGrantCommand.Register(machine, applySetGrant)
	recordCertificateCommand.Register(machine, applyRecordCertificate)
}

// ReplayRevocations returns the revocations after those of commands that add or revoke a user. tx must be simulated.
func ReplayRevocations(tx *state.Tx, commands [][]byte) *protocol.RevocationList {
	for _, command := range commands {
		addUserCommand.Replay(tx, command, applyAddUser)
		revokeUserCommand.Replay(tx, command, applyRevokeUser)
	}
	return loadRevocations(tx)
}

func newUserKey(name string) state.Key { return state.Key(name) }

func loadUser(reader state.Reader, name string) (*protocol.User, error) {
	user := users.Get(reader, newUserKey(name))
	if user == nil {
		return nil, errcode.NotFound.Errorf("user %q does not exist or is revoked: `cowstore user ls` lists the users", name)
	}
	return user, nil
}

func listUsers(reader state.Reader) (list []*protocol.User) {
	for _, user := range users.Scan(reader, nil, nil) {
		list = append(list, user)
	}
	return list
}

func applyAddUser(tx *state.Tx, user *protocol.User) (*protocol.Empty, error) {
	if loadRevocations(tx).IsRevoked(user.CredentialId) {
		return nil, errcode.Conflict.Errorf("credential_id=%d of user %q is revoked", user.CredentialId, user.Name)
	}
	key := newUserKey(user.Name)
	if existing := users.Get(tx, key); existing == nil {
		user.Grants = nil
		users.Put(tx, key, user)
		extendRevocations(tx, &protocol.RevocationList{ValidCredentialIds: []uint64{user.CredentialId}})
	} else if existing.CredentialId != user.CredentialId || existing.Admin != user.Admin {
		return nil, errcode.Conflict.Errorf("user %q already exists: to replace the credentials, revoke the user first",
			user.Name)
	}
	return &protocol.Empty{}, nil
}

// listUsersWithInitialAdmin returns everyone who has access. The initial administrator has no row.
func listUsersWithInitialAdmin(reader state.Reader) []*protocol.User {
	if loadRevocations(reader).IsRevoked(initialAdminCredentialID) {
		return listUsers(reader)
	}
	return slices.Insert(listUsers(reader), 0, &protocol.User{Name: InitialAdminName, Admin: true})
}

func applyRevokeUser(tx *state.Tx, request *protocol.RevokeUserRequest) (*protocol.Empty, error) {
	user, err := loadUser(tx, request.Name)
	if request.Name == InitialAdminName {
		user = &protocol.User{CredentialId: initialAdminCredentialID}
	} else if err != nil {
		return nil, err
	}
	users.Delete(tx, newUserKey(request.Name))
	extendRevocations(tx, &protocol.RevocationList{CredentialIds: []uint64{user.CredentialId}})
	if !slices.ContainsFunc(listUsersWithInitialAdmin(tx), (*protocol.User).GetAdmin) {
		return nil, errcode.Conflict.Errorf("user %q is the last administrator: run `cowstore user add --admin` first",
			request.Name)
	}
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
	if isRestriction(user.Grants, request.Grant) {
		extendRevocations(tx, newRestrictionList(tx, user))
	}
	user.Grants = replaceGrants(user.Grants, request.Grant)
	users.Put(tx, newUserKey(user.Name), user)
	return &protocol.Empty{}, limits.Check("number of grants of one user", len(user.Grants), limits.MaxGrantsPerUser)
}
