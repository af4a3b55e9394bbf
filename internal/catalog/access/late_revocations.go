package access

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// AdoptRevocations has the effect of RestoreRevocations on a running catalog, for a list that the restore lacked. It
// proposes only commands that every release applies.
func AdoptRevocations(ctx context.Context, database *state.Database, saved *protocol.RevocationList) error {
	var current *protocol.RevocationList
	names := map[uint64]string{}
	err := database.Read(ctx, func(reader state.Reader) error {
		current = loadRevocations(reader)
		for _, user := range listUsersWithInitialAdmin(reader) {
			names[user.CredentialId] = user.Name
		}
		return nil
	})
	for _, id := range slices.Concat(saved.GetCredentialIds(), saved.GetValidCredentialIds()) {
		if err == nil && !current.IsRevoked(id) && (saved.IsRevoked(id) || names[id] == "") {
			err = revokeCredential(ctx, database, id, names[id])
			delete(names, id)
		}
	}
	revisions := map[uint64]uint64{}
	for _, restriction := range current.GetRestrictions() {
		revisions[restriction.CredentialId] = restriction.Revision
	}
	for _, restriction := range saved.GetRestrictions() {
		if id := restriction.CredentialId; err == nil && names[id] != "" && restriction.Revision > revisions[id] {
			err = removeGrants(ctx, database, names[id])
		}
	}
	return err
}

// revokeCredential takes an empty name for a credential that is not registered.
func revokeCredential(ctx context.Context, database *state.Database, id uint64, name string) error {
	if name == "" {
		name = fmt.Sprintf("unregistered-%x", id)
		if _, err := addUserCommand.Propose(ctx, database, &protocol.User{Name: name, CredentialId: id}); err != nil {
			return err
		}
	}
	request := &protocol.RevokeUserRequest{Name: name}
	_, err := revokeUserCommand.Propose(ctx, database, request)
	if isLastAdmin := errors.Is(err, errcode.Conflict); !isLastAdmin {
		return err
	}
	successor := &protocol.User{Name: fmt.Sprintf("keyless-%x", id), CredentialId: ^id, Admin: true}
	if _, err = addUserCommand.Propose(ctx, database, successor); err == nil {
		_, err = revokeUserCommand.Propose(ctx, database, request)
	}
	return err
}

// removeGrants first adds a grant for an unused path, because only the loss of a grant records a restriction.
func removeGrants(ctx context.Context, database *state.Database, name string) error {
	for _, grant := range []*protocol.Grant{{Path: "/.restricted-" + name, Level: protocol.Grant_READ}, {Path: "/"}} {
		if _, err := setGrantCommand.Propose(ctx, database, &protocol.SetGrantRequest{Name: name, Grant: grant}); err != nil {
			return err
		}
	}
	return nil
}
